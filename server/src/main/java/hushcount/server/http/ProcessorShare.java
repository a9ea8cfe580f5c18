package hushcount.server.http;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** An account of half of a node's processor time, or of an eighth while its verdicts wait. Work waits while the charges are ahead of the clock. Thread-safe. */
final class ProcessorShare {
    private static final int SHARE_DIVISOR = 2;
    private static final int YIELDING_DIVISOR = 8;

    private final int cores;
    private final BooleanSupplier verdictsWait;
    private final long burstNanos;
    private long paidUntilNanos;

    /** @param burst how much time in which nothing came may be used up later */
    ProcessorShare(int cores, Duration burst, long nowNanos, BooleanSupplier verdictsWait) {
        this.verdictsWait = verdictsWait;
        this.cores = cores;
        burstNanos = burst.toNanos();
        paidUntilNanos = nowNanos - burstNanos;
    }

    /** How long work that comes now must wait. It is charged so much at once. */
    synchronized Duration reserve(long processorNanos, long nowNanos) {
        long waitNanos = Math.max(paidUntilNanos - nowNanos, -burstNanos);
        paidUntilNanos = nowNanos + waitNanos;
        charge(processorNanos);
        return Duration.ofNanos(Math.max(0, waitNanos));
    }

    synchronized void charge(long processorNanos) {
        paidUntilNanos += processorNanos * (verdictsWait.getAsBoolean() ? YIELDING_DIVISOR : SHARE_DIVISOR) / cores;
    }
}
