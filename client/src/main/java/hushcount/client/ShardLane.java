package hushcount.client;

import hushcount.wire.EventBatch;
import hushcount.wire.RouteTable.Node;
import hushcount.wire.RouteTable.Shard;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events waiting for one shard, and the guess at its leader. At most one batch is in flight, which keeps a
 * listener's events in order and lets batches grow with the load.
 */
final class ShardLane {
    private static final long FIRST_PAUSE_MILLIS = 10;
    private static final long LONGEST_PAUSE_MILLIS = 200;
    /** Leaves room for the batch's header and for one more event of the largest size. */
    private static final int FULL_BATCH_BYTES = EventBatch.MAX_BYTES - 96 * 1024;

    private static final int USUAL_EVENT_BYTES = 52;

    /** A batch in flight. An answer counts only while its attempt is the lane's current one. */
    static final class Attempt {
        final ShardLane lane;
        final Node node;
        final long sentMillis;
        private final EventQueue events;
        long probedMillis;

        private Attempt(ShardLane lane, EventQueue events, long now) {
            this.lane = lane;
            this.node = lane.leader;
            this.events = events;
            sentMillis = now;
            probedMillis = now;
        }

        int size() {
            return events.size();
        }

        @SuppressWarnings("ReferenceEquality")
        boolean isCurrent() {
            return lane.attempt == this;
        }
    }

    private Shard shard;
    private Node leader;
    private int rotation;
    private EventQueue waiting = new EventQueue(0);
    private @Nullable Attempt attempt;
    private int failures;
    private long notBeforeMillis;

    ShardLane(Shard shard) {
        this.shard = shard;
        leader = shard.replicas().getFirst();
    }

    Shard shard() {
        return shard;
    }

    Node leader() {
        return leader;
    }

    @Nullable
    Attempt attempt() {
        return attempt;
    }

    /** Attempts that failed since the last verdict. */
    int failures() {
        return failures;
    }

    int waitingEvents() {
        return waiting.size();
    }

    /** When the first waiting event was handed to the client. */
    long waitingSinceMillis() {
        return waiting.owner(0).sentMillis;
    }

    boolean isReady(long now) {
        return attempt == null && waiting.size() > 0 && now >= notBeforeMillis;
    }

    void add(Submission owner, int index) {
        waiting.add(owner, index);
    }

    /** Takes a shard's new replicas; its range is the same. */
    void update(Shard newer) {
        shard = newer;
        if (!newer.replicas().contains(leader)) {
            leader = newer.replicas().getFirst();
            takeBackAttempt();
        }
    }

    /** Moves waiting events into the batch. Returns null, and stays idle, if none needs sending. */
    @Nullable
    Attempt begin(List<String> fields, EventBatch.Writer batch, long now) {
        EventQueue sent = new EventQueue(expectedBytes() / USUAL_EVENT_BYTES);
        int taken = 0;
        for (; taken < waiting.size() && batch.size() < FULL_BATCH_BYTES; taken++) {
            if (waiting.owner(taken).append(waiting.index(taken), fields, batch)) {
                sent.add(waiting.owner(taken), waiting.index(taken));
            }
        }
        waiting.removeFirst(taken);
        attempt = sent.size() == 0 ? null : new Attempt(this, sent, now);
        return attempt;
    }

    int expectedBytes() {
        return (int) Math.min(EventBatch.MAX_BYTES, (waiting.size() + 1L) * USUAL_EVENT_BYTES);
    }

    /** Hands out the verdicts. Events marked {@code retry} go first in the next batch. */
    void finish(Attempt finished, Verdicts verdicts, long now) {
        EventQueue sent = finished.events;
        EventQueue again = new EventQueue(0);
        for (int i = 0; i < sent.size(); i++) {
            if (verdicts.verdict(i) == Verdict.RETRY) {
                again.add(sent.owner(i), sent.index(i));
            } else {
                sent.owner(i).judge(sent.index(i), verdicts, i);
            }
        }
        attempt = null;
        if (again.size() == sent.size()) {
            pause(now);
        } else {
            failures = 0;
        }
        if (again.size() > 0) {
            waiting = again.addLive(waiting);
        }
    }

    /** Sends the batch again after a pause that grows with each failure. */
    void retryAt(Node node, long now) {
        takeBackAttempt();
        leader = node;
        pause(now);
    }

    private void pause(long now) {
        long pauseMillis = failures == 0 ? 0 : FIRST_PAUSE_MILLIS << Math.min(failures, 10);
        notBeforeMillis = now + Math.min(pauseMillis, LONGEST_PAUSE_MILLIS);
        failures++;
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

    /** Empties the lane, and returns its events in order. */
    EventQueue drain() {
        takeBackAttempt();
        EventQueue all = waiting;
        waiting = new EventQueue(0);
        return all;
    }

    void dropGivenUp() {
        if (waiting.size() > 0) {
            waiting = new EventQueue(0).addLive(waiting);
        }
    }

    private void takeBackAttempt() {
        if (attempt != null) {
            waiting = new EventQueue(attempt.size() + waiting.size())
                    .addLive(attempt.events)
                    .addLive(waiting);
            attempt = null;
        }
    }
}
