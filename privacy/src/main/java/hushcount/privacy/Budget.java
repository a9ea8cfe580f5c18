package hushcount.privacy;

import java.util.ArrayList;
import java.util.List;

/**
 * How a day's epsilon and delta are spent.
 *
 * @param multiplier the noise of the one Gaussian mechanism that the whole day is, at a sensitivity of 1
 * @param samplerError what computing that noise in doubles does
 * @param scales the noise of a single release: for each key, then for the tallies over everyone and by group, if any
 */
record Budget(double multiplier, SamplerError samplerError, List<Double> scales) {
    static final double GAUSSIAN_DELTA = 0.9;
    static final double LISTING_DELTA = 0.09;

    /** Noise of this scale always rounds to zero. */
    private static final double EXACT_SCALE = 0.001;

    /** Taking up to a third of epsilon raises the noise, and so the sampler's cost, by at most this factor. */
    private static final double HEADROOM = 1.5;

    static Budget of(Parameters parameters) {
        return of(
                parameters.epsilon(),
                parameters.delta(),
                parameters.caps(),
                parameters.keys(),
                parameters.estimation());
    }

    static Budget of(double epsilon, double delta, Caps caps, List<KeySpec> keys, Estimation estimation) {
        List<Double> sensitivities = sensitivities(caps, keys, estimation);
        double ideal = Accountant.multiplier(epsilon, GAUSSIAN_DELTA * delta);
        if (epsilon >= Parameters.EXACT_EPSILON) {
            return new Budget(
                    ideal,
                    SamplerError.NONE,
                    sensitivities.stream()
                            .map(each -> Math.min(ideal * each, EXACT_SCALE))
                            .toList());
        }
        double reserve = HEADROOM
                * samplerError(times(ideal, sensitivities), caps, keys.size()).cost(epsilon, delta);
        Require.that(
                reserve <= epsilon / 3,
                "caps.points = " + caps.points() + " is too large for privacy.epsilon = " + epsilon
                        + ": noise that large cannot be computed precisely enough to keep the guarantee");
        double multiplier = Accountant.multiplier(epsilon - reserve, gaussianDelta(delta, reserve));
        List<Double> scales = times(multiplier, sensitivities);
        return new Budget(multiplier, samplerError(scales, caps, keys.size()), scales);
    }

    /** The sampler scales all probabilities a little, those that make up delta too. */
    static double gaussianDelta(double delta, double samplerEpsilon) {
        return GAUSSIAN_DELTA * delta * StrictMath.exp(-samplerEpsilon / 2);
    }

    private static SamplerError samplerError(List<Double> scales, Caps caps, int keys) {
        SamplerError error = SamplerError.NONE;
        for (int index = 0; index < scales.size(); index++) {
            int talliesTouched = index == keys ? 2 : Tallies.PER_LISTENER;
            error = error.plus(SamplerError.ofKeys(index < keys ? caps.points() : talliesTouched, scales.get(index)));
        }
        return error;
    }

    /** Each part's largest L2 norm, over the square root of its share of the budget. */
    private static List<Double> sensitivities(Caps caps, List<KeySpec> keys, Estimation estimation) {
        List<Double> sensitivities = new ArrayList<>();
        for (KeySpec key : keys) {
            sensitivities.add(Math.sqrt(caps.points() / (key.share() * (1 - estimation.share()))));
        }
        double ofAll = Tallies.shareOfAll(estimation);
        if (estimation.enabled()) {
            sensitivities.add(Tallies.PER_LISTENER / Math.sqrt(estimation.share() * ofAll));
        }
        if (!estimation.by().isEmpty()) {
            sensitivities.add(Tallies.PER_LISTENER / Math.sqrt(estimation.share() * (1 - ofAll)));
        }
        return sensitivities;
    }

    private static List<Double> times(double multiplier, List<Double> sensitivities) {
        return sensitivities.stream().map(each -> multiplier * each).toList();
    }
}
