package hushcount.generator;

import java.time.Duration;

/**
 * What happens to events on their way to the service.
 *
 * @param lateShare the share of events whose time is between a minute and {@code longestDelay} before they are sent
 * @param resentShare the share of events that are exact copies of a recent one
 * @param hotShare the share of events moved to one single key, {@link Traffic#hotTrack} in the largest region
 */
public record Quirks(double lateShare, Duration longestDelay, double resentShare, double hotShare) {
    /** Inside the hour that a cluster accepts by default also across midnight, with room for a backlog. */
    private static final Duration USUAL_DELAY = Duration.ofMinutes(50);

    public static final Quirks NONE = new Quirks(0, USUAL_DELAY, 0, 0);
    public static final Quirks USUAL = new Quirks(0.02, USUAL_DELAY, 0.005, 0);

    public Quirks {
        requireShare("late", lateShare, 1);
        requireShare("resent", resentShare, 0.9);
        requireShare("hot", hotShare, 1);
        if (longestDelay.toMinutes() < 1) {
            throw new IllegalArgumentException("the longest delay must be at least a minute");
        }
    }

    private static void requireShare(String name, double share, double most) {
        if (!(share >= 0 && share <= most)) {
            throw new IllegalArgumentException("the " + name + " share must be from 0 to " + most + ", not " + share);
        }
    }
}
