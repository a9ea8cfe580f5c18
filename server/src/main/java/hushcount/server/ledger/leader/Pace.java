package hushcount.server.ledger.leader;

import java.util.concurrent.TimeUnit;

/**
 * Spaces a shard's entries, since each costs Raft as much as thousands of events. A burst goes out at once; a steady
 * stream waits, so that its parts merge. Its entries then leave on a beat that all of the node's shards share, so
 * that they also share wake-ups, packets and commits of the file system's journal.
 */
final class Pace {
    /** Just under the gap between heartbeats, so that a busy shard needs none. */
    static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(160);

    static final int BURST = 30;

    private long nextNanos;

    Pace(long nowNanos) {
        nextNanos = nowNanos - BURST * GAP_NANOS;
    }

    long untilNext(long nowNanos) {
        return nextNanos - nowNanos;
    }

    /** A part that waited and still went alone comes from a caller who sends one at a time, so waiting is of no use. */
    void sent(long nowNanos, int parts, long waitedNanos) {
        long rested = nowNanos - BURST * GAP_NANOS;
        boolean inVain = parts == 1 && waitedNanos > GAP_NANOS / 2;
        long lastBeat = Math.floorDiv(Math.clamp(nextNanos, rested, nowNanos), GAP_NANOS) * GAP_NANOS;
        nextNanos = inVain ? rested : lastBeat + GAP_NANOS;
    }
}
