package hushcount.server.raft.run;

import hushcount.server.raft.Tuning;
import java.time.Duration;

/**
 * The size and the time-out of a follower's next batch of entries. A batch that outlasts its time-out is sent again behind its own
 * first copy, and so would never count. Batches therefore shrink on a slow link, and since one entry can be large, the time-out grows.
 */
final class BatchLimits {
    private static final int MOST_BYTES = 1 << 20;
    private static final int LEAST_BYTES = 64 << 10;
    private static final int LONGEST_STRETCH = 32;

    private final long promptNanos;
    private final long leastTimeoutNanos;
    private volatile int bytes = MOST_BYTES;
    private long timeoutNanos;

    BatchLimits(Tuning tuning) {
        promptNanos = tuning.electionTimeout().toNanos();
        leastTimeoutNanos = tuning.patience().toNanos();
        timeoutNanos = leastTimeoutNanos;
    }

    /** With the time until the last batch was answered, or failed. */
    void fitTo(Duration took) {
        long tookNanos = took.toNanos();
        if (tookNanos < promptNanos) {
            bytes = Math.min(2 * bytes, MOST_BYTES);
        } else if (tookNanos > 2 * promptNanos) {
            bytes = Math.clamp(bytes * promptNanos / tookNanos, LEAST_BYTES, MOST_BYTES);
        }
        timeoutNanos = Math.clamp(3 * tookNanos, leastTimeoutNanos, LONGEST_STRETCH * leastTimeoutNanos);
    }

    int bytes() {
        return bytes;
    }

    Duration timeout() {
        return Duration.ofNanos(timeoutNanos);
    }
}
