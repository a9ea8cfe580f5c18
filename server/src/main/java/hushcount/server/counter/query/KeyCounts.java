package hushcount.server.counter.query;

/** One key's published counts. Methods take a position in the minutes that were asked for. */
public final class KeyCounts {
    private final int firstListed;
    private final int firstValue;
    private final long[] values;

    /**
     * @param firstListed the first position at which the key is listed; the number of minutes if there is none
     * @param firstValue the position of {@code values[0]}
     */
    public KeyCounts(int firstListed, int firstValue, long[] values) {
        this.firstListed = firstListed;
        this.firstValue = firstValue;
        this.values = values;
    }

    public boolean listed(int position) {
        return position >= firstListed;
    }

    /** False only with {@code lookups = "listed"}, at minutes before the key was listed. */
    public boolean hasCount(int position) {
        return position >= firstValue;
    }

    public long count(int position) {
        return values[position - firstValue];
    }
}
