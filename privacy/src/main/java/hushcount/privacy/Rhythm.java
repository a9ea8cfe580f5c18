package hushcount.privacy;

import static hushcount.privacy.Belief.square;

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
    record Timing(double excess, double late, double early) {
        static final Timing USUAL = new Timing(0, 0, 0);
        /** A key that was hidden halfway was small then. */
        static final Timing MAYBE_LATE = new Timing(0, 1, 0);
    }

    /** From version 3 on, values below zero are read as their mirror image, so that noise's timings cancel in a sum. */
    Timing of(@Nullable Long halfway, double counted, RuleVersions versions) {
        return versions.withholdsGuesses() && halfway != null && counted < 0
                ? of(-halfway, -counted)
                : of(halfway, counted);
    }

    private Timing of(@Nullable Long halfway, double counted) {
        if (halfway == null) {
            return Timing.MAYBE_LATE;
        }
        double share = Math.clamp(earlyShare.mean(), LEAST_SHARE, 1 - LEAST_SHARE);
        if (counted <= 0 || share != earlyShare.mean()) {
            return Timing.USUAL;
        }
        double expected = share * counted;
        double ofExpected = Math.clamp((double) halfway / expected, 0, 1 / share);
        Belief measured = new Belief(
                1 - ofExpected,
                halfwayNoise / square(expected)
                        + RUN * (1 - share) / expected
                        + square(ofExpected / share) * earlyShare.variance());
        double lean = new Belief(0, 0).given(measured, SURPRISE).mean();
        return new Timing(
                lean * laterExcess, Math.max(0, measured.mean()), Math.max(0, -measured.mean()) * share / (1 - share));
    }
}
