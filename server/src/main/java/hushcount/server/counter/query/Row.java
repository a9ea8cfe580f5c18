package hushcount.server.counter.query;

import hushcount.privacy.estimate.Waypoints;
import java.util.Arrays;
import java.util.Comparator;

/**
 * A listed key and its published count.
 *
 * @param earlier among risers, its published count at the earlier minute; otherwise 0
 * @param hiddenEarlier it was not listed at the earlier minute and only listed keys may be read, so {@code earlier} is 0
 * @param waypoints none on a day without estimates
 */
@SuppressWarnings("ArrayRecordComponent") // Rows are passed on, never compared for equality.
public record Row(byte[] key, long count, long earlier, boolean hiddenEarlier, Waypoints waypoints) {
    public static final Comparator<Row> BY_KEY = (first, second) -> Arrays.compareUnsigned(first.key, second.key);
    public static final Comparator<Row> LARGEST_FIRST =
            Comparator.comparingLong(Row::rise).reversed().thenComparing(BY_KEY);

    public Row(byte[] key, long count, long earlier) {
        this(key, count, earlier, false, Waypoints.NONE);
    }

    public long rise() {
        return count - earlier;
    }
}
