package hushcount.privacy;

import java.util.function.DoublePredicate;

/** The standard normal distribution's upper tail, to nearly full relative precision however far out. */
public final class Normal {
    private static final double SERIES_LIMIT = 1.5;
    private static final int TERMS = 250;

    private Normal() {}

    /** P(N > x). */
    public static double tail(double x) {
        return x < 0 ? 1 - tail(-x) : density(x) * millsRatio(x);
    }

    /** The least x whose tail is at most the probability. */
    public static double inverseTail(double probability) {
        return least(-40, 40, x -> tail(x) <= probability);
    }

    static double density(double x) {
        return StrictMath.exp(-x * x / 2) / Math.sqrt(2 * Math.PI);
    }

    /** tail(x) / density(x) for x ≥ 0, which stays in range where both underflow. */
    static double millsRatio(double x) {
        double nested = 0;
        if (x < SERIES_LIMIT) {
            for (int term = 30; term >= 1; term--) {
                nested = (1 + nested) * x * x / (2 * term + 1);
            }
            return 0.5 / density(x) - x * (1 + nested);
        }
        for (int term = TERMS; term >= 1; term--) {
            nested = term / (x + nested);
        }
        return 1 / (x + nested);
    }

    /** Bisects a monotone condition that holds at {@code high}. The answer always satisfies it. */
    public static double least(double low, double high, DoublePredicate holds) {
        for (int step = 0; step < 100; step++) {
            double middle = (low + high) / 2;
            if (holds.test(middle)) {
                high = middle;
            } else {
                low = middle;
            }
        }
        return high;
    }
}
