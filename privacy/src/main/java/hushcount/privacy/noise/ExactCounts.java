package hushcount.privacy.noise;

/**
 * Counts without noise, on their way to being published. They can be taken out only through a {@link Publisher}, so code
 * that holds them cannot send, log, sort by or branch on one. It is a column, so the type costs nothing for each count.
 */
public final class ExactCounts {
    /** From this many minutes on, deriving the noise of their whole span is cheaper than deriving each, unless they are sparse. */
    private static final int SERIES_MINUTES = 8;

    /** So it is for minutes this close together, such as a minute and its anchor. */
    private static final int SERIES_SPAN = 32;

    /** And under this many salts, since each value by itself would go through them all. */
    private static final int SERIES_SALTS = 64;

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

    /** The same for a key's counts at some rising minutes, which lie one after another from the index on. */
    public long[] publish(int index, Publisher publisher, byte[] key, int[] minutes) {
        long[] published = new long[minutes.length];
        int first = minutes[0];
        int last = minutes[minutes.length - 1];
        int salts = publisher.salts().count();
        boolean sparse = minutes.length * (SERIES_SPAN + salts) < last - first;
        if ((minutes.length < SERIES_MINUTES || sparse) && last - first >= SERIES_SPAN && salts < SERIES_SALTS) {
            for (int i = 0; i < minutes.length; i++) {
                published[i] = publish(index + i, publisher, key, 0, key.length, minutes[i]);
            }
            return published;
        }
        long[] byMinute = new long[last + 1];
        for (int i = 0; i < minutes.length; i++) {
            byMinute[minutes[i]] = counts[index + i];
        }
        publisher.publishSeries(key, 0, key.length, first, last, byMinute);
        for (int i = 0; i < minutes.length; i++) {
            published[i] = byMinute[minutes[i]];
        }
        return published;
    }
}
