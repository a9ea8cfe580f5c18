package hushcount.server.http;

import java.time.Duration;

/**
 * Spaces reads that come faster than a node can spare time for. A small one costs up to 1 ms and outranks ingest, so a
 * flood of them would take the whole processor.
 */
final class ReadPace {
    private static final long GAP_NANOS_ON_ONE_CORE = 4_000_000;

    /** Reads may use up this much time in which none came. */
    private static final long BURST_NANOS = 400_000_000;

    private final long gapNanos;
    private long nextNanos;

    ReadPace(int cores, long nowNanos) {
        gapNanos = GAP_NANOS_ON_ONE_CORE / cores;
        nextNanos = nowNanos - BURST_NANOS;
    }

    /** Takes the next turn, and returns how long to wait for it. */
    synchronized Duration reserve(long nowNanos) {
        long wait = Math.max(nextNanos - nowNanos, -BURST_NANOS);
        nextNanos = nowNanos + wait + gapNanos;
        return Duration.ofNanos(Math.max(0, wait));
    }
}
