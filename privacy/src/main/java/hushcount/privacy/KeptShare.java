package hushcount.privacy;

import java.util.List;

/**
 * The share of their raw events that a daily rollup's caps keep of keys of one size. It is a setting, which {@code plan} measures on a
 * sample. Nothing in the mechanism reads it.
 *
 * @param count such a key's count in a day, after the caps
 * @param stddev how much the share differs from key to key and from day to day
 */
public record KeptShare(long count, double share, double stddev) {
    public static final double LEAST_SHARE = 0.01;

    /** Every day's plan holds the table, so it must stay small. */
    private static final int MOST_SIZES = 32;

    public KeptShare {
        Require.range("kept.count", (double) count, 1, 1e15);
        Require.range("kept.share", share, LEAST_SHARE, 1);
        Require.range("kept.stddev", stddev, 0, 1);
    }

    /**
     * A rollup's shares for all sizes of key.
     *
     * @param events the raw events, of all types and keys, of the day on which they were measured
     * @param rows by rising count
     */
    public record Table(long events, List<KeptShare> rows) {
        public static final Table NONE = new Table(0, List.of());

        public Table {
            rows = List.copyOf(rows);
            Require.range("the number of sizes in kept", rows.size(), 0, MOST_SIZES);
            Require.that(
                    rows.isEmpty() || events > 0,
                    "kept needs kept_under.events, the events of the day that it describes");
            for (int row = 1; row < rows.size(); row++) {
                Require.that(
                        rows.get(row).count > rows.get(row - 1).count, "kept must list its counts in rising order");
            }
        }
    }
}
