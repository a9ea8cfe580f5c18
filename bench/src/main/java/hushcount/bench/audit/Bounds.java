package hushcount.bench.audit;

import hushcount.privacy.Normal;
import java.util.Arrays;

/**
 * Lower confidence bounds from an attack's scores. Both hold together with a chance of at least 99%: each rests on
 * Clopper-Pearson bounds for tests whose thresholds are fixed before the trials, with the 1% split among them all.
 *
 * @param epsilon no mechanism with these scores has a smaller epsilon at the given delta; it assumes nothing of the noise
 * @param shift no Gaussian mechanism with a smaller shift, in standard deviations, gives these scores
 */
record Bounds(double epsilon, double shift) {
    private static final double[] THRESHOLDS = {0.25, 0.75, 1.25, 1.75, 2.25, 2.75, 3.25, 8};
    private static final double RISK_OF_EACH = 0.01 / (4 * THRESHOLDS.length);

    /** Tests for presence at each threshold above 0, and for absence at each as far below the expected shift. */
    static Bounds of(double[] absent, double[] present, double expectedShift, double delta) {
        Bounds best = new Bounds(0, 0);
        for (double threshold : THRESHOLDS) {
            double mirrored = expectedShift - threshold;
            best = best.orBetter(above(present, threshold), above(absent, threshold), present.length, delta)
                    .orBetter(
                            absent.length - above(absent, mirrored),
                            present.length - above(present, mirrored),
                            present.length,
                            delta);
        }
        return best;
    }

    private Bounds orBetter(int right, int wrong, int trials, double delta) {
        double power = leastRate(right, trials, RISK_OF_EACH);
        double falseAlarms = 1 - leastRate(trials - wrong, trials, RISK_OF_EACH);
        return power <= falseAlarms
                ? this
                : new Bounds(
                        Math.max(epsilon, Math.log(Math.max(0, power - delta) / falseAlarms)),
                        Math.max(shift, Normal.inverseTail(falseAlarms) - Normal.inverseTail(power)));
    }

    private static int above(double[] scores, double threshold) {
        return (int) Arrays.stream(scores).filter(score -> score > threshold).count();
    }

    /** The rate at which at least this many hits have a chance of {@code risk}. */
    static double leastRate(int hits, int trials, double risk) {
        double logWays = 0;
        for (int i = 1; i <= hits; i++) {
            logWays += Math.log((double) (trials - hits + i) / i);
        }
        double low = 0;
        double high = (double) hits / trials;
        while (high - low > 1e-10) {
            double rate = (low + high) / 2;
            double term = Math.exp(logWays + hits * Math.log(rate) + (trials - hits) * Math.log1p(-rate));
            double tail = 0;
            for (int k = hits; k <= trials && term > 0; k++) {
                tail += term;
                term *= rate / (1 - rate) * (trials - k) / (k + 1);
            }
            if (tail > risk) {
                high = rate;
            } else {
                low = rate;
            }
        }
        return low;
    }
}
