package hushcount.server.http;

import java.time.Duration;

/**
 * Keeps a flood of reads to half of a node's processor time. Each read is charged the least that any costs when it comes, and the rest once its
 * thread's time is known. Reads wait while the charges are ahead of the clock.
 */
final class ReadPace {
    /** What a small read costs on other threads, where it is not measured. */
    private static final long LEAST_NANOS = 30_000;

    /** Larger reads take turns at a low priority, and must not make small ones wait. */
    private static final long MOST_NANOS = 2_000_000;

    private static final int SHARE_DIVISOR = 2;

    /** Reads may use up this much time in which none came. */
    private static final long BURST_NANOS = 400_000_000;

    /** So many small reads a second outrank ingest on each core. Those of a flood go after it. */
    private static final int URGENT_PER_SECOND = 250;

    private static final int URGENT_BURST = 100;

    private final int cores;
    private final Allowance urgent;
    private long nextNanos;

    ReadPace(int cores, long nowNanos) {
        this.cores = cores;
        urgent = new Allowance(nowNanos);
        nextNanos = nowNanos - BURST_NANOS;
    }

    /** Takes the next turn, and returns how long to wait for it. */
    synchronized Duration reserve(long nowNanos) {
        long wait = Math.max(nextNanos - nowNanos, -BURST_NANOS);
        nextNanos = nowNanos + wait + gapFor(LEAST_NANOS);
        return Duration.ofNanos(Math.max(0, wait));
    }

    /** Takes the processor time of a finished read's own thread. That thread handles published values only, so the waits tell nothing of listeners. */
    synchronized void charge(long threadNanos) {
        nextNanos += gapFor(Math.clamp(threadNanos, 0, MOST_NANOS - LEAST_NANOS));
    }

    boolean admitsUrgent(long nowNanos) {
        return urgent.take(1, (double) cores * URGENT_PER_SECOND, (double) cores * URGENT_BURST, nowNanos)
                .isZero();
    }

    private long gapFor(long processorNanos) {
        return processorNanos * SHARE_DIVISOR / cores;
    }
}
