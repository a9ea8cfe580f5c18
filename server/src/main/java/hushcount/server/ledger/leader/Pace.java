package hushcount.server.ledger.leader;

import java.util.concurrent.TimeUnit;

/**
 * Spaces a shard's entries, since each costs Raft as much as thousands of events. It earns entries at a steady rate, and saves up a
 * few. So a burst goes out at once, and a steady stream waits, so that its parts merge.
 *
 * <p>Busy clients all send at about the same moments, and have one batch under way at most. So an entry waits briefly for the usual
 * number of parts. Only {@link #usualParts} is thread-safe.
 */
final class Pace {
    /** Well under the gap between those moments. Otherwise late senders would use up what is saved, and then always wait. */
    static final long GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(105);

    static final long GATHERING_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    static final int BURST = 30;

    /** A sender that is late once is still expected the next time. */
    private static final double MEMORY_OF_PARTS = 0.97;

    private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(640);

    private long earnedNanos;
    private long lastNanos;
    private int lastParts;
    private volatile double usualParts = 1;

    Pace(long nowNanos) {
        earnedNanos = nowNanos - BURST * GAP_NANOS;
        lastNanos = earnedNanos;
    }

    /** The part that makes so many is the last that an entry waits for. */
    int usualParts() {
        return (int) Math.ceil(usualParts);
    }

    /** @param arrivalNanos of the oldest part */
    long nanosUntilNext(long nowNanos, int waitingParts, long arrivalNanos) {
        boolean gathers = waitingParts < usualParts() && !wasIdleAt(arrivalNanos);
        return Math.max(0, Math.max(earnedNanos - nowNanos, gathers ? arrivalNanos + GATHERING_NANOS - nowNanos : 0));
    }

    /**
     * A part that waits and still goes alone comes from a caller who sends one at a time, so waiting is of no use. But a crowd's late
     * sender may be alone too, so the usual number of parts is forgotten only after two.
     */
    void sent(long nowNanos, int parts, long arrivalNanos) {
        long rested = nowNanos - BURST * GAP_NANOS;
        long waitedNanos = nowNanos - arrivalNanos;
        boolean pacedInVain = parts == 1 && waitedNanos > GAP_NANOS / 2;
        boolean gatheredInVain = parts == 1 && lastParts == 1 && waitedNanos >= GATHERING_NANOS;
        earnedNanos = pacedInVain ? rested : Math.clamp(earnedNanos, rested, nowNanos) + GAP_NANOS;
        usualParts = gatheredInVain || wasIdleAt(arrivalNanos) ? parts : Math.max(parts, usualParts * MEMORY_OF_PARTS);
        lastNanos = nowNanos;
        lastParts = parts;
    }

    private boolean wasIdleAt(long nanos) {
        return nanos - lastNanos >= IDLE_NANOS;
    }
}
