package hushcount.privacy;

import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.admission.Pacing;

/**
 * What one day's self-set caps do about listeners who ask for more points than they have. {@link CapChooser} decides it.
 *
 * @param paced whether such listeners are thinned by {@link Pacing}
 * @param largestRise the largest factor of a {@link Rise}, for which the day's budget allows; 1 if the caps stay all day
 * @param meanPrice by which the points were multiplied to pay for the day's {@link Prices}; 1 if it has none
 */
public record Fitting(boolean paced, int largestRise, double meanPrice) {
    public Fitting {
        Require.that(
                largestRise == 1 || Rise.FACTORS.contains(largestRise),
                "caps cannot rise by a factor of " + largestRise);
        Require.that(!paced || largestRise == 1, "caps that may rise are not paced");
        Require.range("the mean price", meanPrice, 1, largestRise == 1 ? 2 : 1);
    }

    public Fitting(boolean paced, int largestRise) {
        this(paced, largestRise, 1);
    }
}
