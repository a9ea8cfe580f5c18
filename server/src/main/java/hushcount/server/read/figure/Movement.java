package hushcount.server.read.figure;

import hushcount.privacy.Interval;
import hushcount.privacy.Normal;
import hushcount.privacy.estimate.Estimate;
import java.util.Objects;

/**
 * The events of one period less those of an earlier one, with a 95% interval.
 *
 * @param pValue the two-sided chance of so large a movement at a steady rate; 1 if the interval holds zero
 */
public record Movement(long earlier, long later, long low, long high, double pValue) {
    /**
     * Of counts after the caps.
     *
     * @param correlation of the two periods' noise
     */
    public static Movement ofCounts(Interval earlier, Interval later, double correlation) {
        double noise = noise(earlier.stddev(), later.stddev(), correlation);
        return of(earlier.count(), later.count(), noise, 0, 0, noise);
    }

    /**
     * Of raw events. Neither estimate may be saturated.
     *
     * <p>The movement is lowest if the later period lies at its low end and the earlier at its high end, and highest the other way
     * round. Nothing keeps the two biases from meeting so, since a key's audience can change. So they add up whole, and only the
     * noises partly cancel.
     */
    public static Movement ofEstimates(Figure earlier, Figure later, double correlation) {
        Estimate before = Objects.requireNonNull(earlier.estimate());
        Estimate after = Objects.requireNonNull(later.estimate());
        double noise = noise(Math.sqrt(before.variance()), Math.sqrt(after.variance()), correlation);
        double biasAwayFromZero = after.value() > before.value()
                ? Math.hypot(after.biasDown(), before.biasUp())
                : Math.hypot(after.biasUp(), before.biasDown());
        return of(
                before.value(),
                after.value(),
                noise,
                beyondNoise(after, after.low(later.count())) + beyondNoise(before, before.high()),
                beyondNoise(after, after.high()) + beyondNoise(before, before.low(earlier.count())),
                Math.hypot(noise, biasAwayFromZero / Interval.Z_95));
    }

    /** How much further an end of the estimate's interval lies than noise alone would put it. */
    private static long beyondNoise(Estimate estimate, long end) {
        return Math.max(
                0, Math.abs(end - estimate.value()) - Math.round(Interval.Z_95 * Math.sqrt(estimate.variance())));
    }

    private static Movement of(long earlier, long later, double noise, long down, long up, double testedStddev) {
        Interval ofNoise = Interval.ofRow(later - earlier, noise);
        long low = ofNoise.low() - down;
        long high = ofNoise.high() + up;
        // A steady rate also varies the events by chance.
        double chance = Math.sqrt(Math.max(1, (double) (earlier + later)));
        double pValue = 2 * Normal.tail(Math.abs((double) ofNoise.count()) / Math.hypot(testedStddev, chance));
        return new Movement(earlier, later, low, high, low <= 0 && high >= 0 ? 1 : pValue);
    }

    private static double noise(double first, double second, double correlation) {
        return Math.sqrt(first * first + second * second - 2 * correlation * first * second);
    }

    public long size() {
        return later - earlier;
    }
}
