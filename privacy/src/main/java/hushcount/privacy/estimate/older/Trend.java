package hushcount.privacy.estimate.older;

import static hushcount.privacy.estimate.Belief.square;

import hushcount.privacy.Calibration;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.Tree;
import hushcount.privacy.estimate.Belief;
import hushcount.privacy.estimate.TallyReader;
import org.jspecify.annotations.Nullable;

/**
 * What the tallies say about everyone's or a group's day up to a minute. Published estimates follow from it, so a change
 * to its arithmetic needs a new version of the estimator.
 *
 * @param growth the counted events since the anchor minute, for each one before
 * @param ratio the capped events for each counted one
 * @param varianceOfChange of the noise since the anchor minute, for a scale of 1
 */
record Trend(Belief growth, double ratio, double varianceOfChange) {
    /** How far a tally must be from what was expected, in standard deviations. A false alarm moves a whole group. */
    static final double TALLY_SURPRISE = 4;

    /** How far a group's pace and its share of capped events are expected to be from everyone's, relative to those. */
    static final double SPREAD = 0.5;

    /** From version 2 on, a group's pace stays closer to everyone's, or its noise would make large keys swing more than their counts. */
    private static final double PACE_SPREAD = 0.4;

    /** As {@link #TALLY_SURPRISE}, for the change of a ratio between anchors, where a false alarm is no larger than that change. */
    private static final double RISE_SURPRISE = 2;

    /** How far everyone's capped events for each counted one are expected to be from none. */
    private static final double CAPPED_SPREAD = 0.1;

    /** From version 3 on, a present ratio that would move estimates by less than this share waits for the next anchor. */
    private static final double SLIGHT = 0.03;

    /** The smaller a group is against the noise, the closer it stays to everyone's trend. */
    static Trend of(Calibration calibration, TallyReader tallies, int minute, @Nullable Trend ofAll) {
        int anchor = HalvesEstimator.anchor(minute);
        double varianceOfChange = square(calibration.stddevOfChange(0, anchor, minute) / calibration.scale(0));
        Belief usual = ofAll == null ? new Belief((double) (minute - anchor) / (anchor + 1), 0) : ofAll.growth;
        long before = tallies.counted(anchor);
        Belief measured = TallyReader.quotient(
                (double) (tallies.counted(minute) - before), before, square(tallies.scale()) * varianceOfChange, 1);
        double paceSpread = calibration.versions().estimator() == 1 ? SPREAD : PACE_SPREAD;
        Belief growth = new Belief(usual.mean(), usual.variance() + square(paceSpread * usual.mean()))
                .given(measured, TALLY_SURPRISE)
                .within(0, Double.POSITIVE_INFINITY);
        Belief prior = ofAll == null
                ? new Belief(0, square(CAPPED_SPREAD))
                : new Belief(ofAll.ratio, square(SPREAD * ofAll.ratio));
        return new Trend(growth, ratio(calibration.versions(), tallies, minute, prior), varianceOfChange);
    }

    /**
     * A ratio's noise is multiplied by the key's count, so a fresh ratio every minute would make large keys jump. This
     * one glides from the earlier anchor's to the last one's, and yields to the present one only if that clearly differs.
     */
    private static double ratio(RuleVersions versions, TallyReader tallies, int minute, Belief prior) {
        int anchor = HalvesEstimator.anchor(minute);
        Belief earlier = tallies.through(HalvesEstimator.earlierAnchor(minute)).ratio();
        Belief latest = tallies.through(anchor).ratio();
        Belief present = tallies.through(minute).ratio();
        double from = HalvesEstimator.earlierAnchor(minute) == anchor ? prior.mean() : shrunk(earlier, prior);
        double to = shrunk(latest, prior);
        double lag = lag(tallies, anchor, prior);
        if (versions.estimatesGlide()) {
            lag = HalvesEstimator.glide(lag(tallies, HalvesEstimator.earlierAnchor(minute), prior), lag, minute);
        }
        Belief gliding = new Belief(Math.max(0, from + (to - from) * (minute - anchor) / Tree.ANCHOR_SPAN + lag), 0);
        double followed = gliding.given(new Belief(shrunk(present, prior), present.variance()), TALLY_SURPRISE)
                .mean();
        if (!versions.estimatesGlide() || HalvesEstimator.earlierAnchor(minute) == anchor) {
            return followed;
        }
        double gap = followed - gliding.mean();
        return gliding.mean() + gap * Math.clamp(Math.abs(gap) / (SLIGHT * (1 + gliding.mean())) - 1, 0, 1);
    }

    /** The glide is a span behind. A clear rise up to an anchor is taken to go on, which makes up for that. */
    private static double lag(TallyReader tallies, int anchor, Belief prior) {
        Belief earlier = tallies.through(HalvesEstimator.earlierAnchor(anchor)).ratio();
        Belief latest = tallies.through(anchor).ratio();
        Belief rise =
                new Belief(shrunk(latest, prior) - shrunk(earlier, prior), earlier.variance() + latest.variance());
        return new Belief(0, 0).given(rise, RISE_SURPRISE).mean();
    }

    private static double shrunk(Belief ratio, Belief prior) {
        return Math.max(0, prior.given(ratio, TALLY_SURPRISE).mean());
    }
}
