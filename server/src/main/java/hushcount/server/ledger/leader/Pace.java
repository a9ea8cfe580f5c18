package hushcount.server.ledger.leader;

import hushcount.env.Beat;
import java.util.concurrent.TimeUnit;

/**
 * Spaces a shard's entries, since each costs Raft as much as thousands of events. A burst goes out at once; a steady
 * stream waits, so that its parts merge. Its entries then leave on the {@link Beat}, just before which the senders
 * send. Each sender has one batch under way at most, so the entry goes as soon as the usual number of parts has come.
 *
 * <p>Times are the wall clock's. If it jumps, one entry goes early. Only one thread may call {@link #sent}.
 */
final class Pace {
    /** An entry leaves this long before its beat at the earliest, and waits this long after it for late senders. */
    static final long SLACK_MILLIS = 25;

    static final int BURST = 30;

    /** A sender that is late once is still expected the next time. */
    private static final double MEMORY_OF_PARTS = 0.97;

    private long nextBeat;
    private volatile double usualParts = 1;

    /** The part that makes so many is the last that an entry waits for. */
    int usualParts() {
        return (int) Math.ceil(usualParts);
    }

    long nanosUntilNext(long nowMillis, int waitingParts) {
        if (nextBeat > beatAt(nowMillis) + 1) {
            return 0;
        }
        long dueMillis = nextBeat * Beat.GAP_MILLIS + (waitingParts >= usualParts() ? -SLACK_MILLIS : SLACK_MILLIS);
        return TimeUnit.MILLISECONDS.toNanos(Math.max(0, dueMillis - nowMillis));
    }

    /** A part that waited and still went alone comes from a caller who sends one at a time, so waiting is of no use. */
    void sent(long nowMillis, int parts, long waitedNanos) {
        long beat = beatAt(nowMillis);
        boolean inVain = parts == 1 && TimeUnit.NANOSECONDS.toMillis(waitedNanos) > Beat.GAP_MILLIS / 2;
        nextBeat = inVain ? beat - BURST : Math.clamp(nextBeat, beat - BURST, beat) + 1;
        usualParts = inVain ? 1 : Math.max(parts, usualParts * MEMORY_OF_PARTS);
    }

    /** The last beat for which an entry may have left by then. */
    private static long beatAt(long millis) {
        return Math.floorDiv(millis + SLACK_MILLIS, Beat.GAP_MILLIS);
    }
}
