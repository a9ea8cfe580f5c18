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
 * @param farthest at least the ceiling. It applies to a key's value but not to its noise, which a sum of small groups would inherit.
 * @param mostLost the most events that the caps can have refused of the whole group
 * @param unbounded too few events were counted, or followed, to bound any key from above
 */
record Doubts(
        double lowest,
        double highest,
        double ceiling,
        double farthest,
        double mostLost,
        RepeatLosses repeats,
        boolean unbounded) {
    /** The least standard deviation, between a group's keys, of the logarithm of their ratios. */
    private static final double TASTE_SPREAD = 0.15;

    /** It is up to this much more while few events are refused, since those come from a few, unusual listeners. */
    private static final double RARE_REFUSALS_SPREAD = 0.3;

    /** In standard deviations. What the filter has added beyond this was no noise of the key's. */
    private static final double CLEAR = 3;

    /**
     * A key's estimate with its interval. Biases have the value's sign, so that they cancel in a sum of keys that are mere noise.
     *
     * @param direct what the value would be if no noise had been taken out. A sum shows where that was wrong for all its keys.
     * @param latestDoubt as {@link Profile#latestDoubt}
     * @param before the key's count at the period's start
     */
    Estimate around(
            Belief raw,
            Belief direct,
            Profile.Timing timing,
            Bursts.Doubt burst,
            double latestDoubt,
            long before,
            long now) {
        double ratio = timing.ratio();
        double kept = 1 / (1 + ratio);
        double counted = kept * raw.mean();
        double taste =
                StrictMath.exp(Interval.Z_95 * (TASTE_SPREAD + RARE_REFUSALS_SPREAD * square(kept * kept * kept)));

        double usualDown = hypot(Math.max((1 - lowest) * ratio, timing.down()), ratio - ratio / taste);
        double down = Math.min(ratio, Math.max(hypot(usualDown, ratio * repeats.shareOnOtherKeys(now)), burst.down()));
        double likelyDown = Math.min(ratio, hypot(usualDown, ratio * repeats.suspectedOnOtherKeys(now)));
        double usualUp = hypot(Math.max((highest - 1) * (1 + ratio), timing.up()), ratio * (taste - 1))
                + ratio * repeats.leftOut();
        double ownRepeats = repeats.ratioOfKey(before, now);
        double mostUp = Math.max(usualUp, (farthest - 1) * (1 + ratio) + timing.up()) + ceiling * ownRepeats;
        // Those doubts all stand for the same unmeasured refusals, and no key has lost more than its whole group.
        double room = Math.max((farthest - 1) * (1 + ratio), mostLost / Math.max(1, Math.abs(counted)) - ratio);

        double added = raw.mean() - direct.mean();
        double clearlyAdded = new Belief(0, 0)
                .given(new Belief(added, direct.variance()), CLEAR)
                .mean();
        long value = Math.round(raw.mean());
        double chance = chance(ratio, Math.abs(counted));
        double variance = raw.variance() + chance;
        // Keys that show no sign of having been played must not widen a sum, unless the whole day is in doubt.
        double sign = square(Math.max(0, direct.mean()));
        double played = Math.clamp(2 * (ceiling - 1), sign == 0 ? 0 : sign / (sign + direct.variance()), 1);
        var upperEnd = new Estimate.UpperEnd(
                Math.max(square(ceiling), 1 + played * (square(latestDoubt) - 1)) * raw.variance() + chance,
                counted * Math.min(room, mostUp));
        // Any key may have fans, and few have. So they widen every interval, but withhold no value.
        double ofFans = Math.max(0, repeats.ratioOfAlbums(before, now) - ownRepeats);
        return new Estimate(
                value,
                variance,
                counted * down + (clearlyAdded * counted > 0 ? clearlyAdded : 0),
                counted * Math.min(room, Math.max(usualUp, burst.up()) + ownRepeats + ofFans),
                new Estimate.UpperEnd(
                        upperEnd.variance(), counted * Math.min(room, Math.max(mostUp, burst.up()) + ofFans)),
                new TimingBias(added, 0, -added, raw.mean()).rounded(),
                1 - kept,
                Math.max(1, Math.abs((double) value)),
                unbounded || repeats.mayHideOn(now),
                Estimate.mayBeFarOff(value, variance, counted * likelyDown, upperEnd),
                true);
    }

    /**
     * The variance of a key's refused events around the ratio times its counted ones, even if the ratio is right. Both come in runs
     * from one listener. The fewer events are kept, the shorter are the runs of the counted ones.
     */
    private double chance(double ratio, double counted) {
        double countedRun = 1 + (repeats.run() - 1) / (1 + ratio);
        return ratio * counted * (ratio * countedRun + repeats.run());
    }
}
