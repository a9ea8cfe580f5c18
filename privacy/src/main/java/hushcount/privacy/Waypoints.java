package hushcount.privacy;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A key's published values at the earlier minutes that the estimate of a running total reads. Each is null if the key was
 * hidden then.
 *
 * @param beforeHalfway about half an hour before {@code halfway}
 * @param halfway about halfway through the day so far, which tells when the key was played
 * @param anchor at the last minute with little noise
 */
public record Waypoints(
        @Nullable Long beforeHalfway,
        @Nullable Long halfway,
        @Nullable Long anchor) {
    public static final Waypoints NONE = new Waypoints(null, null, null);

    /** Where landmarks lie before the day's {@code first} minute, nothing was counted, and nothing is carried from there. */
    public Waypoints from(Landmarks landmarks, int first, int minute) {
        return new Waypoints(
                landmarks.beforeHalfway(minute) < first ? Long.valueOf(0) : beforeHalfway,
                landmarks.halfway(minute) < first ? Long.valueOf(0) : halfway,
                landmarks.anchor(minute) < first ? null : anchor);
    }

    /** What {@code halfway} was an anchor earlier. */
    @Nullable
    Long earlierHalfway(Landmarks landmarks, int minute) {
        return landmarks.earlierHalfway(minute) == landmarks.halfway(minute) ? halfway : beforeHalfway;
    }

    /** From a key's published values by minute of the day. */
    public static Waypoints of(Landmarks landmarks, int minute, IntFunction<@Nullable Long> published) {
        return new Waypoints(
                published.apply(landmarks.beforeHalfway(minute)),
                published.apply(landmarks.halfway(minute)),
                published.apply(landmarks.anchor(minute)));
    }
}
