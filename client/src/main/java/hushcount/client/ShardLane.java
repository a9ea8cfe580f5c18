package hushcount.client;

import hushcount.wire.RouteTable.Node;
import hushcount.wire.RouteTable.Shard;
import hushcount.wire.Stamp;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The events waiting for one shard, and the guess at its leader. At most one batch is in flight, which keeps a
 * listener's events in order and lets batches grow with the load.
 */
final class ShardLane {
    private static final int LARGE_TRY_EVENTS = 4_096;
    private static final long STUCK_WAIT_MILLIS = 50;

    /** A batch in flight. An answer counts only while its attempt is the lane's current one. */
    static final class Attempt {
        final ShardLane lane;
        final Node node;
        final long sentMillis;
        final Batch batch;
        final Stamp stamp;
        private final long limitMillis;
        private final boolean isFull;
        /** Whether the answer proved that this try was not logged, and never will be. */
        boolean turnedAway;

        private Attempt(ShardLane lane, Batch batch, long now) {
            this.lane = lane;
            this.node = lane.leader;
            this.batch = batch;
            stamp = lane.stamper.stamp();
            sentMillis = now;
            limitMillis = lane.limitMillis;
            isFull = lane.hasEventsToSend();
        }

        @SuppressWarnings("ReferenceEquality")
        boolean isCurrent() {
            return lane.attempt == this;
        }
    }

    private final List<String> fields;
    private final Stamper stamper;
    private final RunQueue waiting = new RunQueue();
    private final Window window = new Window();
    private final Backoff backoff = new Backoff();
    private final StallWatch stall = new StallWatch();
    private final Headway headway = new Headway();
    private long limitMillis = Headway.NO_LIMIT;
    private Shard shard;
    private Node leader;
    private int rotation;
    private int lastBatchEvents;
    private @Nullable Attempt attempt;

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

    List<String> fields() {
        return fields;
    }

    RunQueue waiting() {
        return waiting;
    }

    Headway headway() {
        return headway;
    }

    /** Events that were handed to the client after that time wait for a slower shard. */
    void limitTo(long millis) {
        limitMillis = millis;
    }

    private boolean hasEventsToSend() {
        return !waiting.isEmpty() && waiting.sinceMillis() <= limitMillis;
    }

    boolean isReady(long now) {
        return attempt == null && hasEventsToSend() && backoff.isOver(now);
    }

    /** Whether the next try is large, and waiting would not make it any larger. */
    boolean hasBacklog() {
        return window.events() >= LARGE_TRY_EVENTS && (waiting.fillsBatch() || waiting.events() > window.events());
    }

    boolean isSilent(long now) {
        return attempt != null && now - attempt.sentMillis >= backoff.patienceMillis();
    }

    /** Each event must have the lane's fields. */
    void add(PendingRun pending) {
        waiting.addLast(pending);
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
        Batch batch = waiting.takeBatch(window.events(), limitMillis);
        lastBatchEvents = batch.count();
        attempt = new Attempt(this, batch, now);
        return attempt;
    }

    /** Events marked {@code retry} go to the back, where a listener that is being shed holds up nobody. */
    void finish(Attempt finished, Verdicts verdicts, long now) {
        attempt = null;
        finished.batch.judge(verdicts, waiting::addLast);
        if (verdicts.count(Verdict.RETRY) < verdicts.size()) {
            window.judged(finished.batch.count(), now - finished.sentMillis);
            headway.judged(finished.isFull, finished.limitMillis, waiting.isEmpty() ? now : waiting.sinceMillis(), now);
            backoff.succeeded();
            stall.noteVerdict();
        } else {
            backoff.failed(now);
        }
    }

    /** Sends the first of the events again, to a node that may lead. */
    void retryAt(Node node, long now) {
        window.lostLeader();
        headway.lostLeader();
        takeBackAttempt();
        leader = node;
        backoff.failed(now);
    }

    /** The same, for a leader that had no room. */
    void retrySmaller(long now) {
        // A leader that opens its slots holds a try for seconds. Repeating a small one at that pace costs it nothing.
        long heldMillis = attempt != null && lastBatchEvents <= Pacer.WORTHWHILE_EVENTS ? now - attempt.sentMillis : 0;
        window.overflowed(lastBatchEvents);
        takeBackAttempt();
        backoff.foundBusy(now, heldMillis);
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

    /** Retires the lane, and returns its runs in order. */
    List<PendingRun> retire() {
        takeBackAttempt();
        return waiting.takeAll();
    }

    void dropGivenUp() {
        waiting.addFirst(waiting.takeAll());
    }

    /**
     * If the shard is stuck, gives up the events that have waited a moment. Newer ones are still tried, which is how the lane
     * learns that the shard is back.
     */
    void shedIfStuck(long stuckAfterMillis, long now) {
        if ((attempt != null || !waiting.isEmpty()) && stall.exceeds(stuckAfterMillis, now)) {
            List<PendingRun> queued = waiting.takeAll();
            Stream.concat(attempt == null ? Stream.empty() : attempt.batch.runs().stream(), queued.stream())
                    .filter(pending -> now - pending.owner.sentMillis >= STUCK_WAIT_MILLIS)
                    .forEach(PendingRun::settle);
            waiting.addFirst(queued);
        }
    }

    private void takeBackAttempt() {
        if (attempt != null) {
            if (!attempt.turnedAway) {
                stamper.outrank(attempt.stamp);
                attempt.batch.runs().forEach(PendingRun::doubt);
            }
            waiting.addFirst(attempt.batch.runs());
            attempt = null;
        }
    }
}
