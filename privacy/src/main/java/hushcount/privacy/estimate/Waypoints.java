package hushcount.privacy.estimate;

import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A key's published values at the earlier minutes that the estimate of a running total reads. Each is null if the key was
 * hidden then.
 *
 * @param earlierHalfway what {@code halfway} was an anchor earlier
 * @param halfway about halfway through the day so far, which tells when the key was played
 * @param anchor at the last minute with little noise
 */
public record Waypoints(
        @Nullable Long earlierHalfway,
        @Nullable Long halfway,
        @Nullable Long anchor) {
    public static final Waypoints NONE = new Waypoints(null, null, null);

    /** Their minutes of the day, for a total at this one. */
    public static IntStream minutes(int minute) {
        return IntStream.of(Estimator.earlierHalfway(minute), Estimator.halfway(minute), Estimator.anchor(minute));
    }

    /** For a day that began at its minute {@code first}. Nothing was counted before, and nothing is carried from there. */
    public Waypoints from(int first, int minute) {
        return new Waypoints(
                Estimator.earlierHalfway(minute) < first ? Long.valueOf(0) : earlierHalfway,
                Estimator.halfway(minute) < first ? Long.valueOf(0) : halfway,
                Estimator.anchor(minute) < first ? null : anchor);
    }

    /** From a key's published values by minute of the day. */
    public static Waypoints of(int minute, IntFunction<@Nullable Long> published) {
        return new Waypoints(
                published.apply(Estimator.earlierHalfway(minute)),
                published.apply(Estimator.halfway(minute)),
                published.apply(Estimator.anchor(minute)));
    }
}
