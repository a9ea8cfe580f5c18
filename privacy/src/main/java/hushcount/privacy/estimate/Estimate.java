package hushcount.privacy.estimate;

import hushcount.privacy.Interval;

/**
 * An estimate of raw, uncapped events, with a 95% interval that allows for noise and for bias.
 *
 * @param variance of the errors that are independent from key to key and from day to day
 * @param biasDown how much lower the raw figure may be because the share of refused events is misjudged. Keys may share
 *     such an error, so it adds up whole. It has the value's sign, so it cancels over keys that are only noise.
 * @param biasUp how much higher
 * @param upperEnd those errors if the share of refused events is as high as is not ruled out. Comparisons of periods
 *     leave it out, since such a share would scale both.
 * @param timingBias what the hours of play may add to those errors
 * @param refusedShare of the events of the key's group in the same period
 * @param weight that share's weight in a sum
 * @param unbounded too few events were counted, or followed, to bound the raw figure from above
 * @param holdsGuess it may be several times off, or is a sum with a part that may
 * @param withholdsGuess whether its estimator shows no value that may be several times off
 * @param noted what the refused listeners of its keys show
 */
public record Estimate(
        long value,
        double variance,
        double biasDown,
        double biasUp,
        UpperEnd upperEnd,
        TimingBias timingBias,
        double refusedShare,
        double weight,
        boolean unbounded,
        boolean holdsGuess,
        boolean withholdsGuess,
        NotedRefusals noted) {
    /** An estimate that may be this many times the raw figure is a guess. A key of the night does reach the lower end. */
    private static final double MOST_TIMES_TOO_HIGH = 2;

    /** The same the other way. The upper end has a long tail, which few keys come near. */
    private static final double MOST_TIMES_TOO_LOW = 3;

    /** In standard deviations. */
    private static final double CLEAR_OF_NOISE = 4;

    public record UpperEnd(double variance, double bias) {
        private UpperEnd plus(UpperEnd other) {
            return new UpperEnd(variance + other.variance, bias + other.bias);
        }
    }

    /** Before its key's notes have been read. */
    public Estimate(
            long value,
            double variance,
            double biasDown,
            double biasUp,
            UpperEnd upperEnd,
            TimingBias timingBias,
            double refusedShare,
            double weight,
            boolean unbounded,
            boolean holdsGuess,
            boolean withholdsGuess) {
        this(
                value,
                variance,
                biasDown,
                biasUp,
                upperEnd,
                timingBias,
                refusedShare,
                weight,
                unbounded,
                holdsGuess,
                withholdsGuess,
                NotedRefusals.NONE);
    }

    /** The sum of no estimates. */
    public static final Estimate ZERO =
            new Estimate(0, 0, 0, 0, new UpperEnd(0, 0), TimingBias.NONE, 0, 0, false, false, false);

    /** For another key, or another day. */
    public Estimate plus(Estimate other) {
        double both = weight + other.weight;
        return new Estimate(
                value + other.value,
                variance + other.variance,
                biasDown + other.biasDown,
                biasUp + other.biasUp,
                upperEnd.plus(other.upperEnd),
                timingBias.plus(other.timingBias),
                both == 0 ? 0 : (weight * refusedShare + other.weight * other.refusedShare) / both,
                both,
                unbounded || other.unbounded,
                holdsGuess || other.holdsGuess,
                withholdsGuess || other.withholdsGuess,
                noted.plus(other.noted));
    }

    /** With room above for so many events of which none was counted. */
    public Estimate withUnseen(double events) {
        return events <= 0
                ? this
                : new Estimate(
                        value,
                        variance,
                        biasDown,
                        Math.abs(biasUp) + events,
                        new UpperEnd(upperEnd.variance, Math.abs(upperEnd.bias) + events),
                        timingBias,
                        refusedShare,
                        weight,
                        unbounded,
                        holdsGuess,
                        withholdsGuess,
                        noted);
    }

    /**
     * With its key's notes.
     *
     * @param refuted whether they leave it no upper end, nor any sum that it is in
     */
    Estimate with(NotedRefusals notes, boolean refuted) {
        return new Estimate(
                value,
                variance,
                biasDown,
                biasUp,
                upperEnd,
                timingBias,
                refusedShare,
                weight,
                unbounded || refuted,
                holdsGuess,
                withholdsGuess,
                notes);
    }

    /** Whether the value is a guess. A sum is judged as a whole, so a few small keys do not spoil it. */
    public boolean saturated() {
        return hasNoBound() || (holdsGuess && mayBeFarOff(value, variance, mostDown(), upperEnd));
    }

    /** Whether it is {@link #unbounded}, or a sum whose notes together show a crowd. */
    public boolean hasNoBound() {
        return unbounded || noted.refute(this);
    }

    private double addedBack() {
        return refusedShare * Math.abs((double) value);
    }

    private double mostDown() {
        return timingBias.mostDown(Math.abs(biasDown), addedBack(), variance);
    }

    /** Noise is no reason, unless the value is lost in it and it may hide several times as many events as it seems to. */
    public static boolean mayBeFarOff(long value, double variance, double biasDown, UpperEnd upperEnd) {
        double size = Math.max(1, Math.abs((double) value));
        return Math.abs(biasDown) > (1 - 1 / MOST_TIMES_TOO_HIGH) * size
                || Math.abs(upperEnd.bias) > (MOST_TIMES_TOO_LOW - 1) * size
                || (size < CLEAR_OF_NOISE * Math.sqrt(variance)
                        && upperEnd.variance > Belief.square(MOST_TIMES_TOO_LOW) * variance);
    }

    /** Whether readers get null in place of the value and the refused share. */
    public boolean withheld() {
        return withholdsGuess && saturated();
    }

    /** Takes the same events after the caps, which are all that is sure of a saturated estimate. */
    public long low(Interval capped) {
        if (withheld()) {
            return capped.low();
        }
        double reach = Math.sqrt(Belief.square(Interval.Z_95) * (variance + coinciding()) + Belief.square(mostDown()));
        return unbounded ? Math.min(value, capped.low()) : value - Math.round(reach);
    }

    /**
     * A bias seldom reaches its end, so it is added to noise as an independent error. But a key of the early hours has
     * lost nothing, and lies right there. The nearer the bias comes to all that was added back, the more both add up whole.
     */
    private double coinciding() {
        if (!withholdsGuess || addedBack() == 0) {
            return 0;
        }
        double part = Math.min(1, mostDown() / addedBack());
        return 2 * Belief.square(part) * mostDown() * Math.sqrt(variance) / Interval.Z_95;
    }

    /** It has no meaning if the estimate is saturated. */
    public long high() {
        return value + Math.round(timingBias.reachUp(upperEnd.variance, Math.abs(upperEnd.bias)));
    }

    public long refusedPercent() {
        return Math.round(100 * refusedShare);
    }
}
