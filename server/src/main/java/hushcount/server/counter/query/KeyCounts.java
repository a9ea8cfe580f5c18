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

    /** The counts at these positions alone, given in rising order. */
    public KeyCounts select(int[] positions) {
        int unlisted = 0;
        int hidden = 0;
        for (int position : positions) {
            unlisted += listed(position) ? 0 : 1;
            hidden += hasCount(position) ? 0 : 1;
        }
        long[] selected = new long[positions.length - hidden];
        for (int index = 0; index < selected.length; index++) {
            selected[index] = count(positions[hidden + index]);
        }
        return new KeyCounts(unlisted, hidden, selected);
    }

    public long count(int position) {
        return values[position - firstValue];
    }
}
