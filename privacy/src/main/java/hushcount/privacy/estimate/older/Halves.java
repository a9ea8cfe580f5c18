package hushcount.privacy.estimate.older;

import hushcount.privacy.estimate.Waypoints;
import org.jspecify.annotations.Nullable;

/**
 * A key's {@link Waypoints} by name. Each is null if the key was hidden then.
 *
 * @param earlierHalfway what {@code halfway} was an anchor earlier
 * @param halfway about halfway through the day so far, which tells when the key was played
 * @param anchor at the last minute with little noise
 */
record Halves(
        @Nullable Long earlierHalfway,
        @Nullable Long halfway,
        @Nullable Long anchor) {
    static Halves of(Waypoints waypoints) {
        return new Halves(fromLast(waypoints, 2), fromLast(waypoints, 1), fromLast(waypoints, 0));
    }

    private static @Nullable Long fromLast(Waypoints waypoints, int back) {
        return back < waypoints.size() ? waypoints.get(waypoints.size() - 1 - back) : null;
    }

    /** For a day that began at its minute {@code first}. Nothing was counted before, and nothing is carried from there. */
    Halves from(int first, int minute) {
        return new Halves(
                HalvesEstimator.earlierHalfway(minute) < first ? Long.valueOf(0) : earlierHalfway,
                HalvesEstimator.halfway(minute) < first ? Long.valueOf(0) : halfway,
                HalvesEstimator.anchor(minute) < first ? null : anchor);
    }
}
