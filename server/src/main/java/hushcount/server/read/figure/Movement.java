package hushcount.server.read.figure;

import hushcount.privacy.Interval;
import hushcount.privacy.Normal;
import hushcount.privacy.estimate.Estimate;

/**
 * The events of one period less those of an earlier one: raw events if both have estimates, else counted ones.
 *
 * @param stddev of noise and bias together; infinite if an estimate is saturated
 * @param withheld whether an estimate is, and so this too
 */
public record Movement(long earlier, long later, double stddev, boolean withheld) {
    /**
     * The two biases are taken as independent. Much of a key's is the same in both periods, so that errs towards "not moved".
     *
     * @param correlation of the two periods' noise
     */
    public static Movement between(Figure earlier, Figure later, double correlation) {
        Estimate before = earlier.estimate();
        Estimate after = later.estimate();
        if (before == null || after == null) {
            double noise = noise(earlier.count().stddev(), later.count().stddev(), correlation);
            return new Movement(earlier.count().count(), later.count().count(), noise, false);
        }
        double noise = noise(Math.sqrt(before.variance()), Math.sqrt(after.variance()), correlation);
        double bias = after.value() > before.value()
                ? Math.hypot(after.biasDown(), before.biasUp())
                : Math.hypot(after.biasUp(), before.biasDown());
        return new Movement(
                before.value(),
                after.value(),
                before.saturated() || after.saturated()
                        ? Double.POSITIVE_INFINITY
                        : Math.hypot(noise, bias / Interval.Z_95),
                before.withheld() || after.withheld());
    }

    private static double noise(double first, double second, double correlation) {
        return Math.sqrt(first * first + second * second - 2 * correlation * first * second);
    }

    public boolean saturated() {
        return Double.isInfinite(stddev);
    }

    public long size() {
        return later - earlier;
    }

    /** The two-sided chance of so large a movement at a steady rate, which also varies the events by chance. */
    public double pValue() {
        double chance = Math.sqrt(Math.max(1, (double) (earlier + later)));
        return 2 * Normal.tail(Math.abs((double) size()) / Math.hypot(stddev, chance));
    }
}
