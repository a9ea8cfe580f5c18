package hushcount.privacy;

import org.jspecify.annotations.Nullable;

/**
 * Marks caps that set themselves from day to day, and holds what the operator has said about them.
 *
 * @param perKey stays as it is given; if null, it follows the points
 * @param expectedEvents a listener's mean events a day, which stands in for a measured day until there is one
 * @param expectedListeners the listeners of such a day, by which its caps are kept within the cluster's memory
 * @param prefersKnownKeys whether days have {@link PreferredKeys}. That about doubles the useful share of counts and adds a
 *     little to that of estimates. It is off because a hit that nobody announced is listed later, so turn it on where the
 *     catalogue names new releases. See journal/prices-by-key.md.
 * @param fitting null in settings, and in the plans of stored formats 2 and 3, whose days are paced and never rise
 */
public record SelfSetting(
        @Nullable Integer perKey,
        @Nullable Integer expectedEvents,
        @Nullable Integer expectedListeners,
        boolean prefersKnownKeys,
        @Nullable Fitting fitting) {
    public static final SelfSetting WITHOUT_HINTS = new SelfSetting(null, null, null, false);

    /**
     * One key can then take about an eighth of a listener's points. Ledgers work out the caps after a {@link Rise} from it,
     * so a change needs a new version of the cap rule.
     */
    private static final double POINTS_PER_SQUARED_PLAY = 7.5;

    private static final int LEAST_PER_KEY = 4;

    public SelfSetting {
        Require.that(
                expectedListeners == null || expectedEvents != null,
                "caps.expected_listeners needs caps.expected_events");
    }

    public SelfSetting(
            @Nullable Integer perKey,
            @Nullable Integer expectedEvents,
            @Nullable Integer expectedListeners,
            boolean prefersKnownKeys) {
        this(perKey, expectedEvents, expectedListeners, prefersKnownKeys, null);
    }

    public SelfSetting with(Fitting ofDay) {
        return new SelfSetting(perKey, expectedEvents, expectedListeners, prefersKnownKeys, ofDay);
    }

    /** The cap on one key that goes with so many points. */
    int perKeyFor(int points) {
        return perKey != null
                ? perKey
                : Math.clamp(
                        Math.round(Math.sqrt(points / POINTS_PER_SQUARED_PLAY)),
                        LEAST_PER_KEY,
                        Caps.MAX_PER_KEY_SPACED);
    }
}
