package hushcount.generator;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;

/** A distribution as a table of its quantiles, so that a draw costs one interpolation. */
final class Curve {
    private static final int SPANS = 2048;
    private static final int INTEGRATION_STEPS = 32 * SPANS;

    private final double[] quantiles;

    private Curve(double[] quantiles) {
        this.quantiles = quantiles;
    }

    /** The distribution over [low, high] with a positive density, which need not be normalized. */
    static Curve withDensity(DoubleUnaryOperator density, double low, double high) {
        double width = (high - low) / INTEGRATION_STEPS;
        double[] mass = new double[INTEGRATION_STEPS + 1];
        for (int step = 0; step < INTEGRATION_STEPS; step++) {
            mass[step + 1] = mass[step] + density.applyAsDouble(low + (step + 0.5) * width);
        }
        double[] quantiles = new double[SPANS + 1];
        int step = 0;
        for (int knot = 0; knot <= SPANS; knot++) {
            double wanted = mass[INTEGRATION_STEPS] * knot / SPANS;
            while (mass[step + 1] < wanted) {
                step++;
            }
            quantiles[knot] = low + (step + (wanted - mass[step]) / (mass[step + 1] - mass[step])) * width;
        }
        return new Curve(quantiles);
    }

    /** A log-normal distribution cut to [low, high]; {@code spread} is the deviation of the natural logarithm. */
    static Curve logNormal(double median, double spread, double low, double high) {
        double centre = StrictMath.log(median);
        Curve logarithm = withDensity(
                x -> StrictMath.exp(-(x - centre) * (x - centre) / (2 * spread * spread)),
                StrictMath.log(low),
                StrictMath.log(high));
        return logarithm.map(StrictMath::exp);
    }

    Curve map(DoubleUnaryOperator increasing) {
        return new Curve(Arrays.stream(quantiles).map(increasing).toArray());
    }

    /** The quantile at {@code unit}, in [0, 1). */
    double at(double unit) {
        double position = unit * SPANS;
        int knot = (int) position;
        return quantiles[knot] + (position - knot) * (quantiles[knot + 1] - quantiles[knot]);
    }

    double mean() {
        return (Arrays.stream(quantiles).sum() - (quantiles[0] + quantiles[SPANS]) / 2) / SPANS;
    }
}
