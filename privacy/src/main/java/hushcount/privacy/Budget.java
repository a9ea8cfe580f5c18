package hushcount.privacy;

import java.util.ArrayList;
import java.util.List;

/**
 * How a day's epsilon and delta are spent.
 *
 * @param multiplier the noise of the one Gaussian mechanism that the whole day is, at a sensitivity of 1
 * @param samplerError what computing that noise in doubles does
 * @param scales the noise of a single release: for each key, then for each key's tallies over everyone and by group, if any, then for each key's {@link RefusedListeners} by key and again by group, then for the {@link Delays}, and last for the {@link Activity} of a day with self-set caps
 */
public record Budget(double multiplier, SamplerError samplerError, List<Double> scales) {
    public static final double GAUSSIAN_DELTA = 0.9;
    static final double LISTING_DELTA = 0.09;

    /** Noise of this scale always rounds to zero. */
    private static final double EXACT_SCALE = 0.001;

    private static final double MOST_RESERVE = 1.0 / 3;

    /** Taking up to a third of epsilon raises the noise, and so the sampler's cost, by at most this factor. */
    private static final double HEADROOM = 1.5;

    /**
     * Keys that have one noise scale.
     *
     * @param sensitivity one listener's largest L2 norm on them, over the square root of their share of the budget
     * @param keysTouched the most of them that one listener can add to before a {@link Rise}
     * @param releases how many values with noise of their own each has in a day
     * @param largestRise the largest factor by which their points may rise
     */
    private record Part(double sensitivity, int keysTouched, int releases, int largestRise) {
        Part(double sensitivity, int keysTouched) {
            this(sensitivity, keysTouched, Tree.MINUTES, 1);
        }

        /** A key's error is convex in its scale, so that of any period is at most the larger of the two extremes'. */
        SamplerError samplerError(double multiplier) {
            double scale = multiplier * sensitivity;
            SamplerError first = SamplerError.ofKeys(keysTouched * largestRise, scale, releases);
            SamplerError last =
                    SamplerError.ofKeys(keysTouched * largestRise, scale * Math.sqrt(largestRise), releases);
            return first.sum() >= last.sum() ? first : last;
        }
    }

    public static Budget of(Parameters parameters) {
        return of(
                parameters.epsilon(),
                parameters.delta(),
                parameters.caps(),
                parameters.keys(),
                parameters.estimation(),
                parameters.versions());
    }

    static Budget of(
            double epsilon, double delta, Caps caps, List<KeySpec> keys, Estimation estimation, RuleVersions versions) {
        List<Part> parts = parts(caps, keys, estimation, versions);
        double ideal = Accountant.multiplier(epsilon, GAUSSIAN_DELTA * delta);
        if (epsilon >= Parameters.EXACT_EPSILON) {
            return new Budget(
                    ideal,
                    SamplerError.NONE,
                    parts.stream()
                            .map(part -> Math.min(ideal * part.sensitivity, EXACT_SCALE / Math.sqrt(part.largestRise)))
                            .toList());
        }
        double reserve = reserve(parts, epsilon, delta);
        Require.that(
                reserve <= epsilon * MOST_RESERVE,
                "privacy.epsilon = " + epsilon + " is too small for caps.points = " + caps.points()
                        + (keys.size() > 1 ? " and these rollups" : "")
                        + ": noise that large cannot be computed precisely enough to keep the guarantee");
        double multiplier = Accountant.multiplier(epsilon - reserve, gaussianDelta(delta, reserve));
        List<Double> scales =
                parts.stream().map(part -> multiplier * part.sensitivity).toList();
        return new Budget(multiplier, samplerError(parts, multiplier), scales);
    }

    /** Whether {@link #of} accepts these. */
    static boolean canBeKept(
            double epsilon, double delta, Caps caps, List<KeySpec> keys, Estimation estimation, RuleVersions versions) {
        return epsilon >= Parameters.EXACT_EPSILON
                || reserve(parts(caps, keys, estimation, versions), epsilon, delta) <= epsilon * MOST_RESERVE;
    }

    private static double reserve(List<Part> parts, double epsilon, double delta) {
        return HEADROOM
                * samplerError(parts, Accountant.multiplier(epsilon, GAUSSIAN_DELTA * delta))
                        .cost(epsilon, delta);
    }

    /** The sampler scales all probabilities a little, those that make up delta too. */
    public static double gaussianDelta(double delta, double samplerEpsilon) {
        return GAUSSIAN_DELTA * delta * StrictMath.exp(-samplerEpsilon / 2);
    }

    private static SamplerError samplerError(List<Part> parts, double multiplier) {
        return parts.stream().map(part -> part.samplerError(multiplier)).reduce(SamplerError.NONE, SamplerError::plus);
    }

    private static List<Part> parts(Caps caps, List<KeySpec> keys, Estimation estimation, RuleVersions versions) {
        List<Part> parts = new ArrayList<>();
        double forRefused = RefusedListeners.share(versions, estimation);
        double forKeys = 1
                - estimation.share()
                - forRefused
                - (caps.selfSet() ? Activity.SHARE : 0)
                - (versions.measuresDelays() ? Delays.SHARE : 0);
        for (KeySpec key : keys) {
            Caps own = key.equals(keys.getFirst()) ? caps : key.caps().beside(caps);
            int points = own.points();
            int releases =
                    key.standsAlone() ? Timetable.of(key.rule().publishing()).leaves() : Tree.MINUTES;
            parts.add(new Part(Math.sqrt(points / (key.share() * forKeys)), points, releases, own.largestRise()));
        }
        if (estimation.enabled()) {
            boolean own = versions.rollupsHaveOwnCaps();
            for (KeySpec key : own ? keys : keys.subList(0, 1)) {
                parts.addAll(
                        tallies(estimation.share() * (own ? key.share() : 1), estimation.groups(key), caps, versions));
            }
        }
        if (forRefused > 0) {
            for (double part : List.of(1 - RefusedListeners.PART_FOR_GROUPS, RefusedListeners.PART_FOR_GROUPS)) {
                keys.forEach(key -> parts.add(new Part(1 / Math.sqrt(part * forRefused * key.share()), 1)));
            }
        }
        int mostSampled = DelaySample.most(caps.points());
        for (double share : Delays.shares(versions, estimation.groups(keys.getFirst()))) {
            parts.add(new Part(mostSampled / Math.sqrt(share), mostSampled));
        }
        if (caps.selfSet()) {
            parts.add(new Part(Math.sqrt(Activity.LEVELS / Activity.SHARE), Activity.LEVELS));
        }
        return parts;
    }

    private static List<Part> tallies(double share, boolean grouped, Caps caps, RuleVersions versions) {
        double ofAll = Tallies.shareOfAll(grouped);
        // A tally has a tree of its own in each period.
        int trees = caps.largestRise() > 1
                ? TallyRule.mostSampled(versions)
                : TallyRule.tiers(versions) * (caps.prefersKnownKeys() ? 2 : 1);
        Part overEveryone = new Part(Tallies.NORM / Math.sqrt(share * ofAll), trees);
        return grouped
                ? List.of(
                        overEveryone,
                        new Part(Tallies.NORM / Math.sqrt(share * (1 - ofAll)), TallyRule.mostSampled(versions)))
                : List.of(overEveryone);
    }
}
