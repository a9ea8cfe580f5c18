package hushcount.privacy;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Marks caps that set themselves from day to day, and holds what the operator has said about them.
 *
 * @param perKey stays as it is given; if null, it follows the points
 * @param expectedEvents a listener's mean events a day, which stands in for a measured day until there is one
 * @param expectedListeners the listeners of such a day, by which its caps are kept within the cluster's memory
 * @param prefersKnownKeys whether its day may have {@link PreferredKeys}. Only stored format 3 says so, and no new day takes it over.
 * @param allowsPrices whether days may have {@link Prices}. Stored formats 2 and 3 do not say, and allow them.
 * @param fitting null in settings, and in the plans of stored formats 2 and 3, whose days are paced and never rise
 */
public record SelfSetting(
        @Nullable Integer perKey,
        @Nullable Integer expectedEvents,
        @Nullable Integer expectedListeners,
        boolean prefersKnownKeys,
        Boolean allowsPrices,
        @Nullable Fitting fitting) {
    public static final SelfSetting WITHOUT_HINTS = new SelfSetting(null, null, null, true);

    /**
     * One key can then take about an eighth of a listener's points. Ledgers work out the caps after a {@link Rise} from it,
     * so a change needs a new version of the cap rule.
     */
    private static final double POINTS_PER_SQUARED_PLAY = 7.5;

    /** Exact charges make a heavy listener's favourites affordable, so the cap grows faster: from 6 at 240 points to 75 at 16,000. */
    private static final double EXACT_POINTS_FOR_ONE_PLAY = 12;

    private static final double EXACT_GROWTH = 0.6;
    private static final int LEAST_PER_KEY = 4;

    public SelfSetting {
        allowsPrices = Objects.requireNonNullElse(allowsPrices, true);
        Require.that(
                expectedListeners == null || expectedEvents != null,
                "caps.expected_listeners needs caps.expected_events");
    }

    public SelfSetting(
            @Nullable Integer perKey,
            @Nullable Integer expectedEvents,
            @Nullable Integer expectedListeners,
            boolean allowsPrices) {
        this(perKey, expectedEvents, expectedListeners, false, allowsPrices, null);
    }

    public SelfSetting with(Fitting ofDay) {
        return new SelfSetting(perKey, expectedEvents, expectedListeners, prefersKnownKeys, allowsPrices, ofDay);
    }

    public SelfSetting withoutPreferences() {
        return new SelfSetting(perKey, expectedEvents, expectedListeners, false, allowsPrices, fitting);
    }

    /** The cap on one key that goes with so many points. */
    public int perKeyFor(int points, Repeats repeats) {
        if (perKey != null) {
            return perKey;
        }
        return repeats == Repeats.EXACT
                ? Math.clamp(
                        Math.round(StrictMath.pow(points / EXACT_POINTS_FOR_ONE_PLAY, EXACT_GROWTH)),
                        LEAST_PER_KEY,
                        Caps.MAX_PER_KEY_EXACT)
                : Math.clamp(
                        Math.round(Math.sqrt(points / POINTS_PER_SQUARED_PLAY)),
                        LEAST_PER_KEY,
                        Caps.MAX_PER_KEY_SPACED);
    }
}
