package hushcount.server.counter.tally;

import hushcount.server.store.HeapShares;
import java.util.LinkedHashMap;

/**
 * The exact counts of listed keys at the ends of long spans that were read last, so that a release late in the day
 * need not go through the whole day's points. What it holds follows from the listings and from what analysts asked.
 * A second one keeps the published counts that estimates read.
 */
public final class SpanTotals {
    private static final long MOST_BYTES = new HeapShares(Runtime.getRuntime().maxMemory()).cachedSpanTotals();
    private static final long ENTRY_BYTES = 128;

    private final LinkedHashMap<Record, long[]> recent = new LinkedHashMap<>(16, 0.75f, true);
    private long bytes;

    /** The plan's fingerprint stands for the day. */
    record Name(int shard, long fingerprint, int keyIndex, int minute) {}

    /** Empty if nothing is kept under that name. Not to be changed. */
    public synchronized long[] get(Record name) {
        return recent.getOrDefault(name, new long[0]);
    }

    public synchronized void put(Record name, long[] counts) {
        long[] replaced = recent.put(name, counts);
        bytes += bytesOf(counts) - (replaced == null ? 0 : bytesOf(replaced));
        while (bytes > MOST_BYTES) {
            bytes -= bytesOf(recent.pollFirstEntry().getValue());
        }
    }

    private static long bytesOf(long[] counts) {
        return ENTRY_BYTES + (long) Long.BYTES * counts.length;
    }
}
