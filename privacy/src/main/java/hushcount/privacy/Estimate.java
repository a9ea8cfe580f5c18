package hushcount.privacy;

/**
 * An estimate of raw, uncapped events, with a 95% interval that allows for noise and for bias.
 *
 * @param variance of the errors that are independent from key to key and from day to day
 * @param biasDown how much lower the raw figure may be because the share of refused events is misjudged. Keys may share
 *     such an error, so it adds up whole. It has the value's sign, so it cancels over keys that are only noise.
 * @param biasUp how much higher
 * @param upperEnd those errors if the share of refused events is as high as is not ruled out. Comparisons of periods
 *     leave it out, since such a share would scale both.
 * @param refusedShare of the events of the key's group in the same period
 * @param weight that share's weight in a sum
 * @param saturated too few events were counted, or followed, to bound the raw figure from above
 */
public record Estimate(
        long value,
        double variance,
        double biasDown,
        double biasUp,
        UpperEnd upperEnd,
        double refusedShare,
        double weight,
        boolean saturated) {
    public record UpperEnd(double variance, double bias) {
        private UpperEnd plus(UpperEnd other) {
            return new UpperEnd(variance + other.variance, bias + other.bias);
        }
    }

    /** The sum of no estimates. */
    public static final Estimate ZERO = new Estimate(0, 0, 0, 0, new UpperEnd(0, 0), 0, 0, false);

    /** For another key, or another day. */
    public Estimate plus(Estimate other) {
        double both = weight + other.weight;
        return new Estimate(
                value + other.value,
                variance + other.variance,
                biasDown + other.biasDown,
                biasUp + other.biasUp,
                upperEnd.plus(other.upperEnd),
                both == 0 ? 0 : (weight * refusedShare + other.weight * other.refusedShare) / both,
                both,
                saturated || other.saturated);
    }

    /** Takes the same events after the caps, which are all that is sure of a saturated estimate. */
    public long low(Interval capped) {
        return saturated ? Math.min(value, capped.low()) : value - reach(variance, biasDown);
    }

    /** It has no meaning if the estimate is saturated. */
    public long high() {
        return value + reach(upperEnd.variance, upperEnd.bias);
    }

    public long refusedPercent() {
        return Math.round(100 * refusedShare);
    }

    private static long reach(double variance, double bias) {
        return Math.round(Math.sqrt(Belief.square(Interval.Z_95) * variance + Belief.square(bias)));
    }
}
