package hushcount.server.ledger.leader;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Picks out listeners who send more in a second than any person does, and enough to crowd others out. A replay of past events may
 * well hold hours of each listener in one second. It counts them in a sketch of two rows.
 */
final class FloodGuard {
    static final int MOST_PER_SECOND = 200;

    /** Beyond that, a listener may have one in so many of the second's events. */
    private static final int LARGEST_SHARE_DIVISOR = 32;

    private static final int ROW_BITS = 14;
    private static final int ROW_MASK = (1 << ROW_BITS) - 1;

    private final char[] counts = new char[2 << ROW_BITS];
    private long second;
    private int admitted;

    void advance(long nowNanos) {
        if (TimeUnit.NANOSECONDS.toSeconds(nowNanos) != second) {
            second = TimeUnit.NANOSECONDS.toSeconds(nowNanos);
            Arrays.fill(counts, (char) 0);
            admitted = 0;
        }
    }

    /** The hash's low bits serve, as its high ones are alike within a shard. */
    boolean admit(long listenerHash) {
        int first = (int) listenerHash & ROW_MASK;
        int other = ((int) listenerHash >>> ROW_BITS & ROW_MASK) | 1 << ROW_BITS;
        int count = Math.min(counts[first], counts[other]) + 1;
        if (count > Math.min(Character.MAX_VALUE, MOST_PER_SECOND + admitted / LARGEST_SHARE_DIVISOR)) {
            return false;
        }
        admitted++;
        counts[first] = (char) Math.max(counts[first], count);
        counts[other] = (char) Math.max(counts[other], count);
        return true;
    }
}
