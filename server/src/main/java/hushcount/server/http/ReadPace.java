package hushcount.server.http;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Keeps a flood of reads to its {@link ProcessorShare}. Each read is charged the least that any costs when it comes, and the rest once its
 * thread's time is known.
 */
final class ReadPace {
    /** What a small read costs on other threads, where it is not measured. */
    private static final long LEAST_NANOS = 30_000;

    /** Larger reads are paced by their {@link Turns}, and must not make small ones wait. */
    private static final long MOST_NANOS = 2_000_000;

    /** A hundred readers' threads may run at once for so long. Unless it outranks them, a verdict's thread hardly runs meanwhile. */
    private static final Duration BURST = Duration.ofMillis(40);

    /** So many small reads a second outrank ingest on each core. Those of a flood go after it. */
    private static final int URGENT_PER_SECOND = 250;

    private static final int URGENT_BURST = 100;
    private static final long TICK_NANOS = 8_000_000;

    private final int cores;
    private final Allowance urgent;
    private final ProcessorShare share;
    private final AtomicInteger underWay = new AtomicInteger();

    ReadPace(int cores, long nowNanos, BooleanSupplier verdictsWait) {
        this.cores = cores;
        urgent = new Allowance(nowNanos);
        share = new ProcessorShare(cores, BURST, nowNanos, verdictsWait);
    }

    /** Begins a read, and returns how long it must wait. */
    Duration reserve(long nowNanos) {
        underWay.incrementAndGet();
        return share.reserve(LEAST_NANOS, nowNanos);
    }

    /**
     * The same for a read of a flood. Those start together, at the ticks of a slow clock, so that they share their question to the controller
     * about the latest release. Those questions outrank verdicts, here and on the controller's nodes.
     */
    Duration reserveInFlood(long nowNanos) {
        Duration wait = reserve(nowNanos);
        return underWay.get() > 1 ? wait.plusNanos(Math.floorMod(-nowNanos - wait.toNanos(), TICK_NANOS)) : wait;
    }

    /** Ends a read, with the processor time of its own thread. That thread handles published values only, so the waits tell nothing of listeners. */
    void charge(long threadNanos) {
        underWay.decrementAndGet();
        share.charge(Math.clamp(threadNanos, 0, MOST_NANOS - LEAST_NANOS));
    }

    boolean admitsUrgent(long nowNanos) {
        return urgent.take(1, (double) cores * URGENT_PER_SECOND, (double) cores * URGENT_BURST, nowNanos)
                .isZero();
    }
}
