package hushcount.privacy.noise;

import java.util.Arrays;

/**
 * Counts without noise, on their way to being published. They can be taken out only through a {@link Publisher}, so code
 * that holds them cannot send, log, sort by or branch on one. It is a column, so the type costs nothing for each count.
 */
public final class ExactCounts {
    private final long[] counts;

    /** Keeps the array. */
    public ExactCounts(long[] counts) {
        this.counts = counts;
    }

    public int size() {
        return counts.length;
    }

    /** The published count of the key whose exact count at this minute lies at the index. */
    public long publish(int index, Publisher publisher, byte[] key, int offset, int length, int minute) {
        return publisher.publish(key, offset, length, minute, counts[index]);
    }

    /** The same for a key's counts at some minutes that do not fall, which lie one after another from the index on. */
    public long[] publish(int index, Publisher publisher, byte[] key, int[] minutes) {
        long[] published = Arrays.copyOfRange(counts, index, index + minutes.length);
        publisher.publishAt(key, minutes, published);
        return published;
    }
}
