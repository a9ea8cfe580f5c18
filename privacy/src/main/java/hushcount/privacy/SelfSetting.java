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
 */
public record SelfSetting(
        @Nullable Integer perKey,
        @Nullable Integer expectedEvents,
        @Nullable Integer expectedListeners,
        boolean prefersKnownKeys) {
    public static final SelfSetting WITHOUT_HINTS = new SelfSetting(null, null, null, false);

    public SelfSetting {
        Require.that(
                expectedListeners == null || expectedEvents != null,
                "caps.expected_listeners needs caps.expected_events");
    }
}
