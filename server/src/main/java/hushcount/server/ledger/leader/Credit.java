package hushcount.server.ledger.leader;

import java.util.concurrent.TimeUnit;

/**
 * How many bytes of batches a shard's leader lets in: about as many as it has lately answered in a second. A slow or cold machine
 * thus turns producers away before their batches have cost it anything, and finishes the rest long before they would give up.
 *
 * <p>For example, if an entry takes 2 s with 3 MB at work, the credit falls to 1.5 MB. Only slow answers lower it, since a
 * quick one to a small entry says nothing about a large one. Thread-safe.
 */
final class Credit {
    static final int MOST_BYTES = 5376 << 10;

    /** An entry has a fixed cost too, so smaller ones would be no quicker. */
    static final int LEAST_BYTES = 768 << 10;

    static final long AIM_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A new leader may have yet to compile the code that judges. */
    private volatile int bytes = 2 * LEAST_BYTES;

    int bytes() {
        return bytes;
    }

    /**
     * Learns from one entry. It changes the credit by a factor of two at most, so that a single pause does little harm.
     *
     * @param atWorkBytes of the entry, and of the unanswered ones before it
     */
    synchronized void answered(long atWorkBytes, long tookNanos) {
        long answeredInTime = atWorkBytes * AIM_NANOS / Math.max(1, tookNanos);
        long next = tookNanos > AIM_NANOS
                ? Math.clamp(answeredInTime, bytes / 2, bytes)
                : Math.clamp(answeredInTime, bytes, 2L * bytes);
        bytes = Math.clamp(next, LEAST_BYTES, MOST_BYTES);
    }
}
