package hushcount.privacy.estimate.filter;

import static hushcount.privacy.estimate.Belief.square;

import hushcount.privacy.Tree;
import hushcount.privacy.estimate.Belief;
import java.util.Arrays;

/**
 * Takes noise out of the running totals of one group's keys at one minute.
 *
 * <p>The spans that have ended give two estimates. The <i>direct</i> one scales each by its own ratio, and is right however
 * the key was played. The <i>steady</i> one fits a fixed share of the group to all anchors, which has less noise, but only suits a key
 * that is played like its group. The result lies between them: the worse the fit, the nearer to the direct one.
 *
 * <p>The minutes since the last anchor have far more noise. The key is expected to keep its latest pace in them, and its
 * present value counts as far as it can be trusted.
 */
final class NoiseFilter {
    /** How far a key must be from what was expected, in standard deviations, to overrule that. */
    private static final double SURPRISE = 3.1;

    /** How far the steady estimate of a key that fits well is expected to be off, relative to its size. */
    private static final double DRIFT = 0.03;

    /** And how far such a key may lean to some hours unseen, which matters the more, the more their ratios differ. */
    private static final double LEAN = 0.15;

    /** How far a key's share of a piece is expected to be from that of the latest spans, where its earlier spans show no misfit. */
    private static final double NEXT_SPREAD = 0.05;

    /** How many standard deviations a misfit must be above what noise gives. */
    private static final double CLEAR_MISFIT = 3;

    /** As {@link #SURPRISE}, where a false alarm would be multiplied by a high ratio. */
    private static final double CLEAR_SURPRISE = 5;

    private static final int LATEST_SPANS = 2;

    /** Under this many standard deviations a key is too small to show a misfit. It stays direct, so that sums of such keys are right. */
    private static final double LEAST_FITTED = 4.5;

    /** A key's counted events in one piece, and the refused ones that are added to them. */
    private record Recent(Belief counted, double added) {}

    private final double[] counted;
    private final double[] ratios;
    private final double[] noises;
    private final int spans;

    /** By span: its weight in the fitted share. */
    private final double[] fitWeights;

    private final double shareVariance;
    private final double groupsEvents;
    private final double directVariance;
    private final double steadyVariance;

    /** The variance that a misfit of 1 in every span adds to the difference of the two estimates. */
    private final double misfitGain;

    /** The same for a lean of 1 towards the spans of higher ratios, in a key that is all of its group. */
    private final double leanGain;

    private final double meanRatio;

    /** The variance of the noise in the spans just before the present piece, and in those before the last span. */
    private final double[] latestNoises = new double[2];

    /** The part of the present span that is still to come. */
    private final double heldBack;

    /** For a period from midnight that holds an anchor. {@code keyVariance} is the square of the keys' noise scale. */
    NoiseFilter(int[] cuts, Profile profile, AnchorNoise noise, double keyVariance) {
        counted = profile.scales.counted();
        ratios = profile.scales.ratios();
        noises = profile.noises;
        int minute = cuts[cuts.length - 1];
        spans = Anchors.through(minute) == minute ? counted.length : counted.length - 1;
        double[] shape = Arrays.copyOf(counted, spans);
        for (int i = 1; i < spans; i++) {
            shape[i] += shape[i - 1];
        }
        fitWeights = noise.solve(shape);
        double precision = 0;
        for (int i = 0; i < spans; i++) {
            precision += fitWeights[i] * shape[i];
        }
        // Those were the weights of running totals, and a span is in all later ones.
        for (int i = spans - 1; i >= 0; i--) {
            fitWeights[i] = fitWeights[i] / precision + (i == spans - 1 ? 0 : fitWeights[i + 1]);
        }
        shareVariance = keyVariance / precision;
        meanRatio = profile.scales.meanRatio(spans);
        groupsEvents = shape[spans - 1] * (1 + meanRatio);
        double[] weights = new double[spans];
        Arrays.setAll(weights, i -> 1 + ratios[i]);
        directVariance = keyVariance * noise.variance(cuts, weights);
        steadyVariance = Math.min(directVariance, square(groupsEvents) * shareVariance);
        double gain = 0;
        double unevenness = 0;
        for (int i = 0; i < spans; i++) {
            gain += square(weights[i] - groupsEvents * fitWeights[i]);
            unevenness += counted[i] * square(ratios[i] - meanRatio);
        }
        misfitGain = gain;
        leanGain = unevenness * shape[spans - 1];
        for (int piece = spans; piece >= Math.max(1, spans - 1); piece--) {
            latestNoises[spans - piece] =
                    keyVariance * noise.varianceOfChange(cuts[Math.max(0, piece - LATEST_SPANS)], cuts[piece]);
        }
        heldBack = 1 - (double) (minute - cuts[spans]) / Tree.ANCHOR_SPAN;
    }

    /** The raw events, from the key's counted ones in each piece. */
    Belief total(double[] events) {
        double share = 0;
        double direct = 0;
        for (int i = 0; i < spans; i++) {
            share += fitWeights[i] * events[i];
            direct += (1 + ratios[i]) * events[i];
        }
        double steady = share * groupsEvents;
        double misfit = misfit(events, share);
        int last = spans - 1;
        if (last > 0) {
            // What is added to the last span's events is let in over the next span, so that it does not jump at the
            // anchor.
            Recent asPresent = recent(events, last, share, misfit);
            direct -= heldBack * (ratios[last] * events[last] - asPresent.added);
            steady -= heldBack * meanRatio * (events[last] - asPresent.counted.mean());
        }
        double unsteadiness = square(DRIFT * steady) + square(LEAN * share) * leanGain + misfitGain * misfit;
        double gapNoise = directVariance - steadyVariance;
        Belief gap = new Belief(0, unsteadiness).given(new Belief(direct - steady, gapNoise), SURPRISE);
        double fitted = 1 - 1 / (1 + square(square(steady / LEAST_FITTED) / directVariance));
        double value = direct + fitted * (steady + gap.mean() - direct);
        double variance = directVariance + fitted * (gap.variance() - gapNoise);
        if (spans == events.length) {
            return new Belief(value, variance);
        }
        Recent recent = recent(events, spans, share, misfit);
        // A key with no past to speak of may be new, and then a rise that looks like noise is real.
        double rise = square(Math.max(0, events[spans] - recent.counted.mean()));
        double ifNew = (1 - fitted) * rise * noises[spans] / (rise + noises[spans]);
        Belief present = new Belief(
                recent.counted.mean() + recent.added, square(1 + ratios[spans]) * (recent.counted.variance() + ifNew));
        // The pace was read from the same noisy values as the total, so the two errors go together.
        double carried = Math.min((1 + ratios[spans]) * counted[spans] * Math.sqrt(shareVariance), present.stddev());
        return new Belief(value + present.mean(), variance + present.variance() + 2 * carried * Math.sqrt(variance));
    }

    /** The variance by which the key's spans differ from its share of the group's, beyond what noise may well explain. */
    private double misfit(double[] events, double share) {
        double squares = 0;
        double noise = 0;
        for (int i = 0; i < spans; i++) {
            squares += square(events[i] - share * counted[i]);
            noise += noises[i];
        }
        return Math.max(0, squares - noise * (1 + CLEAR_MISFIT * Math.sqrt(2.0 / spans))) / spans;
    }

    /**
     * The present piece, or the last span as if it still ran. The latest ratio is often well above the day's. So that the difference
     * does not magnify each minute's noise, it is applied to the events that were expected, unless there are clearly more or fewer.
     */
    private Recent recent(double[] events, int piece, double share, double misfit) {
        Belief expected = expected(events, piece, share, misfit);
        Belief best = expected.given(new Belief(events[piece], noises[piece]), SURPRISE);
        double usual = NEXT_SPREAD * Math.min(Math.abs(expected.mean()), Math.abs(events[piece]));
        Belief calm = new Belief(expected.mean(), 0)
                .given(new Belief(events[piece], noises[piece] + square(usual)), CLEAR_SURPRISE);
        return new Recent(best, meanRatio * best.mean() + (ratios[piece] - meanRatio) * calm.mean());
    }

    /** A piece's events, at the key's pace in the spans just before it. */
    private Belief expected(double[] events, int piece, double share, double misfit) {
        double ofGroup = 0;
        double ofKey = 0;
        for (int i = Math.max(0, piece - LATEST_SPANS); i < piece; i++) {
            ofGroup += counted[i];
            ofKey += events[i];
        }
        Belief latest = new Belief(share * ofGroup, square(LATEST_SPANS) * misfit)
                .given(new Belief(ofKey, latestNoises[spans - piece]), SURPRISE);
        double pace = counted[piece] / ofGroup;
        double mean = pace * latest.mean();
        return new Belief(
                mean,
                square(NEXT_SPREAD * mean)
                        + square(pace * LATEST_SPANS) * misfit
                        + square(pace) * latest.variance()
                        + square(counted[piece]) * shareVariance);
    }
}
