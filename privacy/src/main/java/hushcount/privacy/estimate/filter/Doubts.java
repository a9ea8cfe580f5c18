package hushcount.privacy.estimate.filter;

import static hushcount.privacy.estimate.Belief.square;
import static hushcount.privacy.estimate.filter.Profile.hypot;

import hushcount.privacy.Interval;
import hushcount.privacy.estimate.Belief;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.TimingBias;

/**
 * What the tallies leave open about all keys of one group in one period. It puts the interval around a key's value.
 *
 * @param lowest the group's ratio may be this many times the one in use, which is at most 1
 * @param highest its raw events may be this many times what that ratio gives
 * @param ceiling the same if the audience plays as much as is not ruled out, which a small one's tallies hardly do
 * @param unbounded too few events were counted, or followed, to bound any key from above
 * @param run refusals come in runs of about this many from one listener on one key, so their number varies more
 */
record Doubts(double lowest, double highest, double ceiling, double dayRatio, double unmeasured, RepeatLosses repeats, boolean unbounded, int run) {
    /** The least standard deviation, between a group's keys, of the logarithm of their ratios. */
    private static final double TASTE_SPREAD = 0.15;

    /** It is up to this much more while few events are refused, since those come from a few, unusual listeners. */
    private static final double RARE_REFUSALS_SPREAD = 0.3;

    /**
     * A key's estimate with its interval.
     *
     * @param direct what the value would be if no noise had been taken out. A sum shows where that was wrong for all its keys.
     * @param before the key's count at the period's start
     */
    Estimate around(Belief raw, Belief direct, Profile.Timing timing, long before, long now) {
        long value = Math.round(raw.mean());
        double ratio = timing.ratio();
        double counted = raw.mean() / (1 + ratio);
        double kept = 1 / (1 + ratio);
        double taste = StrictMath.exp(
                Interval.Z_95 * (TASTE_SPREAD + RARE_REFUSALS_SPREAD * square(kept * kept * kept)));
        double down = Math.min(
                ratio,
                hypot(
                        hypot(Math.max((1 - lowest) * ratio, timing.down()), ratio - ratio / taste),
                        ratio * repeats.shareOnOtherKeys(now)));
        double ownRepeats = repeats.ratioOfKey(before, now);
        double usualUp = hypot(Math.max((highest - 1) * (1 + ratio), timing.up()), ratio * (taste - 1))
                + ratio * repeats.leftOut();
        double up = usualUp + ownRepeats;
        double late = unmeasured * Math.min(6, square(ratio / Math.max(0.01, dayRatio)));
        double mostUp = Math.max(usualUp, Math.max((ceiling - 1) * (1 + ratio), late)) + ceiling * ownRepeats;
        double chance = run * ratio * Math.abs(raw.mean());
        double variance = raw.variance() + chance;
        var upperEnd = new Estimate.UpperEnd(square(ceiling) * raw.variance() + chance, counted * mostUp);
        double assumed = raw.mean() - direct.mean();
        double clear = new Belief(0, 0).given(new Belief(assumed, direct.variance()), 3).mean();
        return new Estimate(
                value,
                variance,
                counted * down + (clear * counted > 0 ? clear : 0),
                counted * up,
                upperEnd,
                new TimingBias(assumed, 0, -assumed, raw.mean()).rounded(),
                1 - kept,
                Math.max(1, Math.abs((double) value)),
                unbounded || repeats.mayHideOn(now),
                Estimate.mayBeFarOff(value, variance, counted * down, upperEnd),
                true);
    }
}
