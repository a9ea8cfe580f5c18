package hushcount.privacy;

/**
 * What one day's self-set caps do about listeners who ask for more points than they have. {@link CapChooser} decides it.
 *
 * @param paced whether such listeners are thinned by {@link Pacing}
 * @param largestRise the largest factor of a {@link Rise}, for which the day's budget allows; 1 if the caps stay all day
 */
public record Fitting(boolean paced, int largestRise) {
    public Fitting {
        Require.that(
                largestRise == 1 || Rise.FACTORS.contains(largestRise),
                "caps cannot rise by a factor of " + largestRise);
        Require.that(!paced || largestRise == 1, "caps that may rise are not paced");
    }
}
