package hushcount.privacy.adaptive;

import hushcount.privacy.Accountant;
import hushcount.privacy.Budget;
import hushcount.privacy.Normal;
import hushcount.privacy.Parameters;
import hushcount.privacy.SamplerError;

/**
 * A day as one Gaussian release and a small chance of giving everything away. Any number of those compose exactly. Step 8 of
 * docs/internals/privacy-proof.md shows that a real day tells no more.
 *
 * @param squaredShift of the Gaussian, in its standard deviations; infinite if the day has no such bound
 */
public record GaussianDay(double squaredShift, double failure) {
    private static final GaussianDay UNBOUNDED = new GaussianDay(Double.POSITIVE_INFINITY, 1);

    public static GaussianDay of(Parameters day) {
        return of(Guarantee.Charge.of(day), day.delta());
    }

    static GaussianDay of(Guarantee.Charge charge, double delta) {
        return ofShift(1 / charge.multiplier() + charge.samplerError().shift(), delta);
    }

    /** For a day whose listing and sampler have their usual shares of this delta. */
    public static GaussianDay ofShift(double shift, double delta) {
        double sigma = 1 / shift;
        // Beyond this epsilon the day's curve is taken to stay level, so it must have come down by then.
        boolean hasComeDown = Accountant.delta(sigma, SamplerError.largestCoveredEpsilon(delta))
                <= SamplerError.HALF_OF_SHARE * delta;
        return hasComeDown
                ? new GaussianDay(shift * shift, (1 - Budget.GAUSSIAN_DELTA) * delta / (1 - Accountant.delta(sigma, 0)))
                : UNBOUNDED;
    }

    public GaussianDay plus(GaussianDay other) {
        return new GaussianDay(squaredShift + other.squaredShift, failure + other.failure);
    }

    public GaussianDay times(int days) {
        return new GaussianDay(days * squaredShift, days * failure);
    }

    /** Infinite if this gives no guarantee with that delta. */
    public double epsilonAt(double delta) {
        if (failure >= delta || Double.isInfinite(squaredShift)) {
            return Double.POSITIVE_INFINITY;
        }
        double shift = Math.sqrt(squaredShift);
        double beyondAnyTail = squaredShift / 2 + 40 * shift;
        return Normal.least(0, beyondAnyTail, epsilon -> Accountant.delta(1 / shift, epsilon) <= delta - failure);
    }
}
