package hushcount.privacy.adaptive;

import hushcount.privacy.Normal;
import hushcount.privacy.Parameters;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.OptionalDouble;

/**
 * A guarantee for any so many days in a row, as a sum that the days share. A day takes its {@link GaussianDay}'s squared shift. Since
 * the sum is fixed beforehand, the guarantee also holds if the settings react to earlier releases.
 */
public final class Allowance {
    /** A day's plan may cost a hair more than its settings, as under a later release's rules. It must still fit. */
    private static final double FOR_SETTINGS = 0.99;

    private static final double LEAST_EPSILON = 0.01;
    private static final double LARGEST_SHIFT = 10;

    private final double dailyDelta;
    private final double dailySquaredShift;

    /** The guarantee is this epsilon, with the sum of the days' deltas. */
    public Allowance(double epsilon, int days, double dailyDelta) {
        this.dailyDelta = dailyDelta;
        // The search gives the least value that passes, so it runs over the shift's negative.
        double shift = Normal.least(
                -LARGEST_SHIFT,
                -1e-9,
                negative ->
                        GaussianDay.ofShift(-negative, dailyDelta).times(days).epsilonAt(days * dailyDelta) <= epsilon);
        dailySquaredShift = shift * shift;
    }

    /** What a day takes, where 1 is an even share. */
    public double shareOf(Parameters day) {
        return day.delta() > dailyDelta
                ? Double.POSITIVE_INFINITY
                : GaussianDay.of(day).squaredShift() / dailySquaredShift;
    }

    /** Whether every day can have the costliest of these plans. */
    public boolean sustains(PossiblePlans plans) {
        return plans.all().allMatch(plan -> shareOf(plan) <= FOR_SETTINGS);
    }

    /** The largest daily epsilon, to three digits, that it sustains with the other settings as they are. */
    public OptionalDouble largestEpsilonFor(PossiblePlans plans) {
        Parameters settings = plans.settings();
        double largest = LEAST_EPSILON;
        // Each try calibrates a whole day, so this takes no more steps than three digits need.
        for (double tooLarge = 1.001 * Parameters.MAX_PRODUCTION_EPSILON; tooLarge > 1.0005 * largest; ) {
            double middle = Math.sqrt(largest * tooLarge);
            // An epsilon that is too small for the caps is no answer either, but any answer lies above it.
            if (!settings.canHaveEpsilon(middle) || sustains(plans.withEpsilon(middle))) {
                largest = middle;
            } else {
                tooLarge = middle;
            }
        }
        double rounded = BigDecimal.valueOf(largest)
                .round(new MathContext(3, RoundingMode.DOWN))
                .doubleValue();
        return settings.canHaveEpsilon(rounded) && sustains(plans.withEpsilon(rounded))
                ? OptionalDouble.of(rounded)
                : OptionalDouble.empty();
    }
}
