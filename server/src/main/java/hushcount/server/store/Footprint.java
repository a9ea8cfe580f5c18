package hushcount.server.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Holds the memory that the system cannot take back from this process against a limit. Unlike the tables' own totals, it
 * includes the heap and the buffers, which grow in an overload. For one thread.
 */
public final class Footprint {
    private static final Duration COLLECTION_GAP = Duration.ofMinutes(1);

    private final long limit;
    private final LongSupplier usedBytes;
    private final Runnable shrinkHeap;
    private long nextCollectionNanos = System.nanoTime();

    public Footprint() {
        this(MemoryShares.THIS_MACHINE.wholeNode(), Footprint::anonymousBytes, System::gc);
    }

    Footprint(long limit, LongSupplier usedBytes, Runnable shrinkHeap) {
        this.limit = limit;
        this.usedBytes = usedBytes;
        this.shrinkHeap = shrinkHeap;
    }

    /** What is left once {@code promisedBytes} more are in use. It is negative beyond the limit. */
    public long spareBytes(long promisedBytes, long nowNanos) {
        long used = usedBytes.getAsLong();
        // The collector keeps garbage until the heap is at its largest, which is no reason to refuse events.
        if (used + promisedBytes >= limit && nowNanos - nextCollectionNanos >= 0) {
            nextCollectionNanos = nowNanos + COLLECTION_GAP.toNanos();
            shrinkHeap.run();
            used = usedBytes.getAsLong();
        }
        return limit - used - promisedBytes;
    }

    static long anonymousBytes() {
        try {
            return Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(line -> line.startsWith("RssAnon:"))
                    .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
