package hushcount.server.store;

import hushcount.env.Environment;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Holds the memory that the system cannot take back from this process against a limit. Unlike the tables' own totals, it
 * includes the heap and the buffers, which grow in an overload. For one thread.
 */
public final class Footprint {
    private static final Duration COLLECTION_GAP = Duration.ofMinutes(1);
    private static final Duration URGENT_COLLECTION_GAP = Duration.ofSeconds(15);

    private final long limit;
    private final LongSupplier usedBytes;
    private final Runnable shrinkHeap;
    private long collectedNanos;

    public Footprint(Environment env) {
        this(new MemoryShares(env.memoryBytes()).wholeNode(), env::residentBytes, env::collectGarbage, env.nanoTime());
    }

    Footprint(long limit, LongSupplier usedBytes, Runnable shrinkHeap, long nowNanos) {
        collectedNanos = nowNanos - COLLECTION_GAP.toNanos();
        this.limit = limit;
        this.usedBytes = usedBytes;
        this.shrinkHeap = shrinkHeap;
    }

    /** What is left once {@code promisedBytes} more are in use. It is negative beyond the limit. */
    public long spareBytes(long promisedBytes, long nowNanos) {
        long used = usedBytes.getAsLong();
        // The collector keeps garbage until the heap is at its largest, which is no reason to refuse events.
        if (used + promisedBytes >= limit && collect(COLLECTION_GAP, nowNanos)) {
            used = usedBytes.getAsLong();
        }
        return limit - used - promisedBytes;
    }

    /** For when service waits for memory, though the limit has not been reached. */
    public void makeRoom(long nowNanos) {
        collect(URGENT_COLLECTION_GAP, nowNanos);
    }

    private boolean collect(Duration gap, long nowNanos) {
        boolean due = nowNanos - collectedNanos >= gap.toNanos();
        if (due) {
            collectedNanos = nowNanos;
            shrinkHeap.run();
        }
        return due;
    }
}
