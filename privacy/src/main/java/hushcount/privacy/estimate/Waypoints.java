package hushcount.privacy.estimate;

import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A key's published values at the earlier minutes that its day's estimator reads. Under {@code lookups = "listed"} a key is
 * hidden until it is listed, so the earliest may be missing. Immutable.
 */
public final class Waypoints {
    public static final Waypoints NONE = new Waypoints(new long[0]);

    private final long[] shown;

    /** Keeps the array, which has the values from the earliest that is shown. */
    public Waypoints(long... shown) {
        this.shown = shown;
    }

    /** From a key's published values by minute, which are null where it is hidden. The minutes must not fall. */
    public static Waypoints of(int[] minutes, IntFunction<@Nullable Long> published) {
        long[] values = new long[minutes.length];
        int first = minutes.length;
        while (first > 0) {
            Long value = published.apply(minutes[first - 1]);
            if (value == null) {
                break;
            }
            values[--first] = value;
        }
        return new Waypoints(first == 0 ? values : Arrays.copyOfRange(values, first, values.length));
    }

    /** How many values are shown. */
    public int size() {
        return shown.length;
    }

    /** Index 0 is the earliest that is shown. */
    public long get(int index) {
        return shown[index];
    }

    /** Null if none is shown. */
    public @Nullable Long latest() {
        return shown.length == 0 ? null : shown[shown.length - 1];
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Waypoints waypoints && Arrays.equals(shown, waypoints.shown);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(shown);
    }

    @Override
    public String toString() {
        return Arrays.toString(shown);
    }
}
