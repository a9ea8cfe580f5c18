package hushcount.server.counter.query;

import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A listed key and its published count.
 *
 * @param earlier among risers, its published count at the earlier minute; otherwise 0
 * @param atAnchor on a day with estimates, its published count at the estimator's anchor minute, unless it was hidden then
 */
@SuppressWarnings("ArrayRecordComponent") // Rows are passed on, never compared for equality.
public record Row(
        byte[] key, long count, long earlier, @Nullable Long atAnchor) {
    public static final Comparator<Row> BY_KEY = (first, second) -> Arrays.compareUnsigned(first.key, second.key);
    public static final Comparator<Row> LARGEST_FIRST =
            Comparator.comparingLong(Row::rise).reversed().thenComparing(BY_KEY);

    public Row(byte[] key, long count, long earlier) {
        this(key, count, earlier, null);
    }

    public long rise() {
        return count - earlier;
    }
}
