package hushcount.server.ledger.leader;

import hushcount.env.Environment;
import java.time.Duration;

/** The share of its processors' time that this process has used, or the host has taken, in the last few seconds. Thread-safe. */
public final class ProcessorGauge {
    private static final long SPAN_NANOS = Duration.ofSeconds(2).toNanos();

    private final Environment env;
    private long sampledNanos;
    private long usedNanos;
    private volatile double busyShare;

    public ProcessorGauge(Environment env) {
        this.env = env;
        sampledNanos = env.nanoTime();
        usedNanos = env.ownBusyNanos();
    }

    /** To be called at least once a second. */
    public synchronized void sample() {
        long spanNanos = env.nanoTime() - sampledNanos;
        if (spanNanos >= SPAN_NANOS) {
            long used = env.ownBusyNanos();
            busyShare = (double) (used - usedNanos) / spanNanos;
            usedNanos = used;
            sampledNanos += spanNanos;
        }
    }

    public double busyShare() {
        return busyShare;
    }
}
