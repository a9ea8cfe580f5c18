package hushcount.server.counter.tally;

import hushcount.server.store.HeapShares;
import hushcount.server.store.LruCache;

/**
 * The exact counts of listed keys at the ends of long spans that were read last, so that a release late in the day
 * need not go through the whole day's points. What it holds follows from the listings and from what analysts asked.
 * A second one keeps the published counts that estimates read.
 */
public final class SpanTotals {
    private static final long MOST_BYTES = new HeapShares(Runtime.getRuntime().maxMemory()).cachedSpanTotals();
    private static final long ENTRY_BYTES = 128;

    private final LruCache<Record, long[]> recent = new LruCache<>(MOST_BYTES);

    /** The plan's fingerprint stands for the day. */
    record Name(int shard, long fingerprint, int keyIndex, int minute) {}

    /** Empty if nothing is kept under that name. Not to be changed. */
    public long[] get(Record name) {
        return recent.get(name).orElse(new long[0]);
    }

    public void put(Record name, long[] counts) {
        recent.put(name, counts, ENTRY_BYTES + (long) Long.BYTES * counts.length);
    }
}
