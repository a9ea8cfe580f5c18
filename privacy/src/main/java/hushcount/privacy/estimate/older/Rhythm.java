package hushcount.privacy.estimate.older;

import static hushcount.privacy.estimate.Belief.square;

import hushcount.privacy.RuleVersions;
import hushcount.privacy.estimate.Belief;
import hushcount.privacy.estimate.TimingBias;
import org.jspecify.annotations.Nullable;

/**
 * How a group's day so far divides into halves. The caps refuse more as a day goes on, so a key that was played later than
 * its group has lost more events, and one that was played earlier fewer.
 *
 * <p>A key's <i>lean</i> is 0 if it has the group's share of its counted events in the earlier half, 1 if it has none there,
 * and negative if it has more. Its ratio of capped events is the group's, plus the lean times {@code laterExcess}.
 *
 * @param earlyShare of the group's counted events
 * @param halfwayNoise the variance of a key's value between the halves
 * @param laterExcess how far the later half's ratio is above that of both together
 */
record Rhythm(Belief earlyShare, double halfwayNoise, double laterExcess) {
    /** A lean this many standard deviations from 0 is followed. Following smaller ones adds more noise than it removes bias. */
    private static final double SURPRISE = 3;

    /** A key shows its timing once its count is this many times the noise of its early part. */
    private static final double TIMED = 4;

    /** Plays come about this many at a time, so by chance alone a key's halves differ more than single events would. */
    private static final double RUN = 2;

    /** With less than this in either half, a key's lean cannot be told. If that is the later half, counts have frozen and are flagged. */
    private static final double LEAST_SHARE = 0.05;

    /**
     * What a key's values say about when it was played.
     *
     * @param excess the best guess at how far its ratio is above the group's
     * @param late from 0 to 1: how much of it may have been played in the later half, beyond the group's share
     * @param early the same for the earlier half
     */
    record Timing(double excess, double late, double early, Parts parts) {
        static final Timing USUAL = new Timing(0, 0, 0, Parts.NONE);
        /** A key that was hidden halfway was small then. */
        static final Timing MAYBE_LATE = new Timing(0, 1, 0, Parts.NONE);
    }

    /**
     * The same in counted events, with the noise left in, so that they add up over keys without bias.
     *
     * @param untimed all of them if the key is too small to show its timing, none if it is large
     */
    record Parts(Belief early, double late, double untimed) {
        static final Parts NONE = new Parts(new Belief(0, 0), 0, 0);

        TimingBias bias(double ratio, double lateExcess) {
            return new TimingBias(
                    early.mean() * ratio, early.variance() * square(ratio), late * lateExcess, untimed * (1 + ratio));
        }
    }

    /** From version 3 on, values below zero are read as their mirror image, so that noise's timings cancel in a sum. */
    Timing of(@Nullable Long halfway, double counted, RuleVersions versions) {
        if (halfway == null) {
            return Timing.MAYBE_LATE;
        }
        double share = Math.clamp(earlyShare.mean(), LEAST_SHARE, 1 - LEAST_SHARE);
        if (share != earlyShare.mean() || counted == 0 || (counted < 0 && !versions.withholdsGuesses())) {
            return Timing.USUAL;
        }
        double expected = share * counted;
        double ofExpected = Math.clamp((double) halfway / expected, 0, 1 / share);
        Belief measured = new Belief(
                1 - ofExpected,
                halfwayNoise / square(expected)
                        + RUN * (1 - share) / Math.abs(expected)
                        + square(ofExpected / share) * earlyShare.variance());
        double lean = new Belief(0, 0).given(measured, SURPRISE).mean();
        return new Timing(
                lean * laterExcess,
                Math.max(0, measured.mean()),
                Math.max(0, -measured.mean()) * share / (1 - share),
                parts((double) halfway - expected, counted, share));
    }

    private Parts parts(double surplus, double counted, double share) {
        double noise = halfwayNoise * (1 + square(share)) / square(1 - share);
        double untimed = noise / (noise + square(counted / TIMED));
        return new Parts(new Belief(surplus / (1 - share), noise), -untimed * surplus / share, untimed * counted);
    }
}
