package hushcount.server.ledger.leader;

import hushcount.env.Beat;
import java.util.concurrent.TimeUnit;

/**
 * Spaces a shard's entries, since each costs Raft as much as thousands of events. It earns one entry a {@link Beat}, and saves up a
 * few. So a burst goes out at once, and a steady stream waits, so that its parts merge.
 *
 * <p>Steady senders send just before a beat, and have one batch under way at most. So the entry goes as soon as the usual number of
 * parts has come. A crowd's entry waits for that even if entries are saved up, and leaves those to the senders that came too late.
 *
 * <p>Times are the wall clock's. If it jumps, one entry goes early. Only {@link #usualParts} is thread-safe.
 */
final class Pace {
    /** An entry leaves this long before its beat at the earliest, and waits this long after it for late senders. */
    static final long SLACK_MILLIS = 25;

    static final int BURST = 30;

    /** A sender that is late once is still expected the next time. */
    private static final double MEMORY_OF_PARTS = 0.97;

    private static final int LEAST_CROWD = 4;
    private static final int BEATS_UNTIL_IDLE = 4;

    private long earnedBeat;
    private long lastBeat;
    private int lastParts;
    private volatile double usualParts = 1;

    /** The part that makes so many is the last that an entry waits for. */
    int usualParts() {
        return (int) Math.ceil(usualParts);
    }

    /** @param waitedMillis of the oldest part */
    long nanosUntilNext(long nowMillis, int waitingParts, long waitedMillis) {
        if (lastBeat > beatAt(nowMillis)) {
            return 0;
        }
        long arrivalMillis = nowMillis - waitedMillis;
        boolean isLate = arrivalMillis < lastBeat * Beat.GAP_MILLIS + Beat.GAP_MILLIS / 2;
        long beat = usualParts >= LEAST_CROWD && !isLate && !wasIdleAt(arrivalMillis)
                ? Math.max(earnedBeat, Math.ceilDiv(arrivalMillis - SLACK_MILLIS, Beat.GAP_MILLIS))
                : earnedBeat;
        long dueMillis = beat * Beat.GAP_MILLIS + (waitingParts >= usualParts() ? -SLACK_MILLIS : SLACK_MILLIS);
        return TimeUnit.MILLISECONDS.toNanos(Math.max(0, dueMillis - nowMillis));
    }

    /** Parts that wait and still go alone come from a caller who sends one at a time, so waiting is of no use. */
    void sent(long nowMillis, int parts, long waitedMillis) {
        long beat = beatAt(nowMillis);
        boolean inVain = parts == 1 && lastParts == 1 && waitedMillis > Beat.GAP_MILLIS / 2;
        earnedBeat = inVain ? beat - BURST : Math.clamp(earnedBeat, beat - BURST, beat) + 1;
        usualParts = inVain || wasIdleAt(nowMillis) ? parts : Math.max(parts, usualParts * MEMORY_OF_PARTS);
        lastBeat = beat;
        lastParts = parts;
    }

    private boolean wasIdleAt(long millis) {
        return beatAt(millis) - lastBeat >= BEATS_UNTIL_IDLE;
    }

    /** The last beat for which an entry may have left by then. */
    private static long beatAt(long millis) {
        return Math.floorDiv(millis + SLACK_MILLIS, Beat.GAP_MILLIS);
    }
}
