package hushcount.server.ledger;

import hushcount.env.Clock;

/**
 * Slows a shard's intake while a backlog is over its limit, so that overload is answered with {@code retry} and builds no debt.
 * The <em>pressure</em> is a backlog divided by its limit. From 1 to 2 the rate falls by halves, from more than any shard takes
 * to a trickle, and so settles where the backlog stops growing, on machines of any speed. It never falls to nothing: a copy
 * that is far behind may become needed at any moment, and the shard must not stop until it has caught up.
 */
final class Throttle {
    static final double HIGHEST_PRESSURE = 2;

    private static final double PRESSURE_OF_A_TRICKLE = 1.6;

    private static final double MOST_BYTES_PER_SECOND = 64 << 20;
    private static final double LEAST_BYTES_PER_SECOND = 256 << 10;
    private static final double BURST_SECONDS = 0.25;

    private final Clock clock;
    private double creditBytes;
    private long creditedNanos;

    Throttle(Clock clock) {
        this.clock = clock;
        creditedNanos = clock.nanoTime();
    }

    /** That is about 2 MiB a second or less, a fraction of what one core judges. */
    static boolean admitsOnlyATrickle(double pressure) {
        return pressure > PRESSURE_OF_A_TRICKLE;
    }

    /** Whether a batch of that size may be taken now. One that is larger than a burst leaves a debt, which later ones wait for. */
    synchronized boolean admits(int batchBytes, double pressure) {
        long now = clock.nanoTime();
        double seconds = (now - creditedNanos) / 1e9;
        creditedNanos = now;
        if (pressure <= 1) {
            creditBytes = MOST_BYTES_PER_SECOND;
            return true;
        }
        double excess = Math.min(1, (pressure - 1) / (HIGHEST_PRESSURE - 1));
        double rate = MOST_BYTES_PER_SECOND * Math.pow(LEAST_BYTES_PER_SECOND / MOST_BYTES_PER_SECOND, excess);
        double burstBytes = rate * BURST_SECONDS;
        creditBytes = Math.min(burstBytes, creditBytes + rate * seconds);
        boolean admits = creditBytes >= Math.min(batchBytes, burstBytes);
        creditBytes -= admits ? batchBytes : 0;
        return admits;
    }
}
