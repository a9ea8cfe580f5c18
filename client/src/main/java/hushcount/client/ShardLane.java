package hushcount.client;

import hushcount.wire.RouteTable.Node;
import hushcount.wire.RouteTable.Shard;
import hushcount.wire.Stamp;
import hushcount.wire.Verdicts;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events waiting for one shard, and the guess at its leader. At most one batch is in flight, which keeps a
 * listener's events in order and lets batches grow with the load.
 */
final class ShardLane {
    private static final int LARGE_TRY_EVENTS = 4_096;
    private static final int STREAM_EVENTS = 1_000;
    private static final long STREAM_GAP_MILLIS = 160;

    /** A batch in flight. An answer counts only while its attempt is the lane's current one. */
    static final class Attempt {
        final ShardLane lane;
        final Node node;
        final long sentMillis;
        final Batch batch;
        final Stamp stamp;
        /** Whether the answer proved that this try was not logged, and never will be. */
        boolean turnedAway;

        private Attempt(ShardLane lane, Batch batch, long now) {
            this.lane = lane;
            this.node = lane.leader;
            this.batch = batch;
            stamp = lane.stamper.stamp();
            sentMillis = now;
        }

        @SuppressWarnings("ReferenceEquality")
        boolean isCurrent() {
            return lane.attempt == this;
        }
    }

    private final List<String> fields;
    private final Stamper stamper;
    private final ArrayDeque<Batch> waiting = new ArrayDeque<>();
    private final Window window = new Window();
    private final Backoff backoff = new Backoff();
    private Shard shard;
    private Node leader;
    private int rotation;
    private int lastBatchEvents;
    private @Nullable Attempt attempt;
    private long gatherUntilMillis;

    ShardLane(Shard shard, List<String> fields, Stamper stamper) {
        this.fields = fields;
        this.stamper = stamper;
        this.shard = shard;
        leader = shard.replicas().get(0);
    }

    Shard shard() {
        return shard;
    }

    Node leader() {
        return leader;
    }

    Backoff backoff() {
        return backoff;
    }

    @Nullable
    Attempt attempt() {
        return attempt;
    }

    /** The batch that goes next. There must be one. */
    Batch next() {
        return waiting.getFirst();
    }

    boolean isReady(long now) {
        return attempt == null
                && !waiting.isEmpty()
                && backoff.isOver(now)
                && (now >= gatherUntilMillis || hasBacklog());
    }

    /** Whether the next try is large, and waiting would not make it any larger. There must be a batch. */
    boolean hasBacklog() {
        return window.events() >= LARGE_TRY_EVENTS
                && (waiting.size() > 1 || next().isFull() || next().count() > window.events());
    }

    boolean isSilent(long now) {
        return attempt != null && now - attempt.sentMillis >= backoff.patienceMillis();
    }

    void stopGathering() {
        gatherUntilMillis = 0;
    }

    /** Encodes at once, while the submission is read in order: gathering later would miss the cache for each event. */
    void add(Submission owner, int index) {
        Batch last = waiting.peekLast();
        if (last != null && !last.isFull()) {
            last.add(owner, index);
            return;
        }
        Batch fresh = new Batch(fields, last == null ? lastBatchEvents + lastBatchEvents / 4 : last.count());
        fresh.add(owner, index);
        if (fresh.count() > 0) {
            waiting.add(fresh);
        }
    }

    /** Whether the lane can go on under a newer route. */
    boolean suits(Shard newer, List<String> newerFields) {
        return shard.range().equals(newer.range()) && fields.equals(newerFields);
    }

    /** Takes a shard's new replicas. */
    void update(Shard newer) {
        shard = newer;
        if (!newer.replicas().contains(leader)) {
            leader = newer.replicas().get(0);
            takeBackAttempt();
        }
    }

    Attempt begin(long now) {
        Batch batch = waiting.remove();
        if (batch.count() > window.events()) {
            List<Batch> pieces = batch.cut(window.events());
            batch = pieces.remove(0);
            Collections.reverse(pieces);
            pieces.forEach(this::putFirst);
        }
        while (!waiting.isEmpty() && batch.absorb(next(), window.events())) {
            waiting.remove();
        }
        lastBatchEvents = batch.count();
        attempt = new Attempt(this, batch, now);
        return attempt;
    }

    /** Events marked {@code retry} go to the back, where a listener that is being shed holds up nobody. */
    void finish(Attempt finished, Verdicts verdicts, long now) {
        attempt = null;
        // A log entry costs the servers as much as thousands of events. So a busy lane whose caller did not wait
        // for the answer rests up to twice as long as the answer took, which makes its next batch larger.
        if (!waiting.isEmpty() && finished.batch.count() >= STREAM_EVENTS) {
            gatherUntilMillis =
                    Math.min(now + 2 * (now - finished.sentMillis), finished.sentMillis + STREAM_GAP_MILLIS);
        }
        if (finished.batch.judge(verdicts, this::add)) {
            window.judged();
            backoff.succeeded();
        } else {
            backoff.failed(now);
        }
    }

    /** Sends the first of the events again, to a node that may lead. */
    void retryAt(Node node, long now) {
        window.lostLeader();
        takeBackAttempt();
        leader = node;
        backoff.failed(now);
    }

    /** The same, for a leader that had no room. */
    void retrySmaller(long now) {
        window.overflowed(lastBatchEvents);
        takeBackAttempt();
        backoff.foundBusy(now);
    }

    /** The replicas other than the guessed leader, in turn. Hints do not move the turn, so wrong ones hide nobody. */
    Node nextReplica() {
        List<Node> replicas = shard.replicas();
        int tries = 0;
        do {
            rotation = (rotation + 1) % replicas.size();
        } while (++tries < replicas.size() && replicas.get(rotation).equals(leader));
        return replicas.get(rotation);
    }

    @Nullable
    Node replica(@Nullable String id) {
        return shard.replicas().stream()
                .filter(node -> node.id().equals(id))
                .findFirst()
                .orElse(null);
    }

    /** Retires the lane, and returns its batches in order. */
    List<Batch> retire() {
        takeBackAttempt();
        return List.copyOf(waiting);
    }

    void dropGivenUp() {
        for (int left = waiting.size(); left > 0; left--) {
            putFirst(waiting.removeLast());
        }
    }

    private void takeBackAttempt() {
        if (attempt != null) {
            if (!attempt.turnedAway) {
                stamper.outrank(attempt.stamp);
                attempt.batch.forEach(Submission::doubt);
            }
            putFirst(attempt.batch);
            attempt = null;
        }
    }

    private void putFirst(Batch batch) {
        Batch live = batch.live();
        if (live.count() > 0) {
            waiting.addFirst(live);
        }
    }
}
