package hushcount.privacy.estimate;

import static hushcount.privacy.TallyRule.COUNTED_TIER;
import static hushcount.privacy.estimate.Belief.square;

import hushcount.privacy.Calibration;
import hushcount.privacy.Interval;
import hushcount.privacy.TallyRule;
import hushcount.privacy.Tree;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the published tiers of everyone's or of one group's tallies. A sparse tier's noise stands for very many events,
 * so each is believed only as far as the tier before it makes plausible. One per thread.
 */
public final class TallyReader {
    /** The minute before the day's first. */
    public static final int MIDNIGHT = -1;

    private static final int FIRST_CAPPED_TIER = COUNTED_TIER + 1;

    /** How far a sparse tier, or a sum of tiers, must be from what was expected, in standard deviations, to overrule that. */
    private static final double SURPRISE = 5;

    /** Activity has a thin tail: the share of listeners that goes on to a tier is expected to shrink by this factor. */
    private static final double THINNING = 0.2;

    /** How far a group's use of a tier is expected to be from everyone's, relative to that. */
    private static final double GROUP_SPREAD = 0.5;

    /** How many times its mean pace a tier may fill at in a part of the day. */
    private static final double PACE_SPREAD = 1.5;

    /** Noise that inflates the events must not also make a share look sure, so they are taken this many deviations lower. */
    private static final double CAUTION = 1.5;

    /** A tier that less than this share of the listeners would fill is that of a few, who need not play what the rest do. */
    private static final double FEW = 0.05;

    /** The most listeners who are taken to loop, as a share of those whom the day's counted events would fill. */
    private static final double MOST_LOOPING = 0.1;

    /**
     * The events of some minutes, in units of the counted tier's stride.
     *
     * @param noise the variance of {@code counted}
     * @param cappedNoiseFactor that of {@code capped}, as a multiple of it
     * @param cappedChance the variance that sampling adds to {@code capped}
     * @param cappedOfFew the part of {@code capped} that comes from a few very heavy listeners, such as bots
     */
    public record Sample(
            long counted,
            double capped,
            double cappedOfFew,
            double noise,
            double cappedNoiseFactor,
            double cappedChance) {
        /** Capped events for each counted one. A denominator that may be mere noise gives no sure ratio. */
        public Belief ratio() {
            return quotient(capped, counted, noise, cappedNoiseFactor);
        }

        /** The share of all events that was counted. Unlike the ratio, it can be measured when none was. Its variance is that of a share near the given one. */
        public Belief keptShare(double kept) {
            double surelyAll = events() - CAUTION * Math.sqrt(noise * (1 + cappedNoiseFactor));
            if (surelyAll <= 0) {
                return Belief.UNKNOWN;
            }
            double variance = square(1 - kept) * (noise + Math.max(0, counted) + 1)
                    + square(kept) * (noise * cappedNoiseFactor + cappedChance);
            return new Belief(counted / events(), variance / square(surelyAll));
        }

        /** The highest ratio that the noise leaves open. Infinite if the counted events may be mere noise. */
        public double highestRatio(double deviations) {
            long surelyCounted = Math.round((double) counted - deviations * Math.sqrt(noise));
            return surelyCounted < 0
                    ? Double.POSITIVE_INFINITY
                    : mostCapped(deviations) / (double) Math.max(1, surelyCounted);
        }

        /** The lowest ratio that the noise leaves open. */
        public double lowestRatio(double deviations) {
            return Math.max(0, mostCapped(-deviations))
                    / (Math.max(1.0, (double) counted) + deviations * Math.sqrt(noise));
        }

        public double mostCapped(double deviations) {
            return Math.max(0, capped) + deviations * Math.sqrt(noise * cappedNoiseFactor);
        }

        /** The capped events, with the variance of both the noise and the sampling. */
        public Belief refused() {
            return new Belief(Math.max(0, capped), noise * cappedNoiseFactor + cappedChance);
        }

        public double shareOfFew() {
            return cappedOfFew <= 0 ? 0 : cappedOfFew / Math.max(cappedOfFew, capped);
        }

        public double events() {
            return counted + capped;
        }
    }

    private final Calibration calibration;
    private final TallyRule rule;
    private final int tallyIndex;
    private final Estimator.Published published;
    private final @Nullable TallyReader ofAll;
    private final Map<Integer, Belief[]> tiersByMinute = new HashMap<>();

    /** Variances, by both minutes of a change. All groups have the same, so they share the map that everyone's reader keeps for them. */
    private final Map<Integer, Double> noisesOfChanges;

    private final Map<Integer, Double> noisesOfGroups;

    /** Reads a group's tallies beside everyone's, which are {@code ofAll}, or everyone's if that is null. */
    public TallyReader(
            Calibration calibration,
            TallyRule rule,
            int tallyIndex,
            Estimator.Published published,
            @Nullable TallyReader ofAll) {
        this.calibration = calibration;
        this.rule = rule;
        this.tallyIndex = tallyIndex;
        this.published = published;
        this.ofAll = ofAll;
        noisesOfGroups = ofAll == null ? new HashMap<>() : ofAll.noisesOfGroups;
        noisesOfChanges = ofAll == null ? new HashMap<>() : noisesOfGroups;
    }

    public static Belief quotient(double top, long bottom, double noise, double topNoiseFactor) {
        if (bottom <= 0) {
            return Belief.UNKNOWN;
        }
        double quotient = top / bottom;
        return new Belief(quotient, noise * (topNoiseFactor + square(quotient)) / square((double) bottom));
    }

    public double scale() {
        return calibration.scale(tallyIndex);
    }

    /** Whether no event was sampled by this minute, and no noise says otherwise. Older estimators are not to know. */
    public boolean isEmpty(int minute) {
        return calibration.versions().skipsEmptyGroups()
                && IntStream.range(0, rule.tiers()).allMatch(tier -> value(tier, minute) == 0);
    }

    public long counted(int minute) {
        return value(COUNTED_TIER, minute);
    }

    /** So many events of a {@link Sample}'s units. */
    public double events(double units) {
        return units * (double) rule.stride(COUNTED_TIER);
    }

    /** The most capped events, for each counted one, that a few listeners can have lost. They may fill every tier. */
    public double mostRatioOfFew(int minute) {
        Belief[] tiers = tiersAt(minute);
        double everyone = listeners(tiers, COUNTED_TIER) * Tree.MINUTES / (minute + 1);
        double capped = IntStream.range(FIRST_CAPPED_TIER, tiers.length)
                .mapToDouble(tier ->
                        weight(tier) * rule.capacity(tier) * Math.min(listeners(tiers, tier), MOST_LOOPING * everyone))
                .sum();
        return capped / Math.max(1, tiers[COUNTED_TIER].mean());
    }

    /** The share of the events counted by one minute that were counted by an earlier one. */
    public Belief shareThrough(int earlier, int minute) {
        double noise = square(calibration.stddev(tallyIndex, minute));
        double surelyAll = (double) counted(minute) - CAUTION * Math.sqrt(noise);
        if (surelyAll <= 0) {
            return Belief.UNKNOWN;
        }
        double share = Math.clamp((double) counted(earlier) / counted(minute), 0, 1);
        double variance = square(calibration.stddev(tallyIndex, earlier)) + square(share) * noise + surelyAll / 4;
        return new Belief(share, variance / square(surelyAll));
    }

    public Sample through(int minute) {
        return sample(tiersAt(minute), minute);
    }

    public Sample between(int since, int minute) {
        if (since == MIDNIGHT) {
            return through(minute);
        }
        double noise = noisesOfChanges.computeIfAbsent(
                since * Tree.MINUTES + minute, _ -> square(calibration.stddevOfChange(tallyIndex, since, minute)));
        double part = (minute - since) / (minute + 1.0);
        Belief[] tiers = new Belief[rule.tiers()];
        for (int tier = 0; tier < tiers.length; tier++) {
            tiers[tier] = new Belief((double) (value(tier, minute) - value(tier, since)), noise);
            if (tier > FIRST_CAPPED_TIER) {
                Belief whole = tiersAt(minute)[tier];
                double reach = Math.min(1, PACE_SPREAD * part);
                tiers[tier] = new Belief(part * whole.mean(), square(reach) * (square(whole.mean()) + whole.variance()))
                        .given(tiers[tier], SURPRISE)
                        .within(0, whole.mean());
            }
        }
        return sample(tiers, minute);
    }

    /**
     * From 0 to about 1: how far the last tier has filled, for the listeners who reach the one before it, times its part
     * in the capped events. Listeners who fill it are followed no further.
     *
     * @param ratio the best guess at the capped events for each counted one
     */
    public double overflow(int minute, double ratio) {
        int last = rule.tiers() - 1;
        if (last == FIRST_CAPPED_TIER) {
            return ratio * rule.capacity(COUNTED_TIER) / rule.capacity(last);
        }
        Belief[] tiers = tiersAt(minute);
        double inLast = tiers[last].mean() * weight(last);
        return inLast <= 0
                ? 0
                : listeners(tiers, last)
                        / listeners(tiers, last - 1)
                        * inLast
                        / through(minute).capped();
    }

    /**
     * Whether the first few tiers of capped events show more of them for each counted one than this. That can be sure while
     * the measured ratio is lost in the noise of the counted events or of the sparser tiers.
     */
    public boolean surelyExceeds(double ratio, int minute) {
        double noise = square(calibration.stddev(tallyIndex, minute));
        double excess = 0;
        double variance = 0;
        for (int tier = COUNTED_TIER; tier < rule.tiers(); tier++) {
            double weight = tier == COUNTED_TIER ? -ratio : weight(tier);
            double sampled = (double) value(tier, minute);
            excess += weight * sampled;
            variance += square(weight) * (noise + Math.max(1, sampled));
            if (tier != COUNTED_TIER && excess > SURPRISE * Math.sqrt(variance)) {
                return true;
            }
        }
        return false;
    }

    /**
     * The most capped events for each counted one that the first two tiers of them allow, with nothing expected of either.
     * Infinite if the counted events may be mere noise.
     */
    public double highestRatio(int minute) {
        double noise = square(calibration.stddev(tallyIndex, minute));
        double capped = 0;
        double variance = 0;
        for (int tier = FIRST_CAPPED_TIER; tier < Math.min(rule.tiers(), FIRST_CAPPED_TIER + 2); tier++) {
            capped += weight(tier) * (double) value(tier, minute);
            variance += square(weight(tier)) * noise;
        }
        double surelyCounted = (double) counted(minute) - Interval.Z_95 * Math.sqrt(noise);
        return surelyCounted < 0
                ? Double.POSITIVE_INFINITY
                : (Math.max(0, capped) + Interval.Z_95 * Math.sqrt(variance)) / Math.max(1, surelyCounted);
    }

    /** The fewest capped events for each counted one that the first tier of them allows by itself. */
    public double leastRatio(int minute, double deviations) {
        double noise = square(calibration.stddev(tallyIndex, minute));
        double capped = Math.max(0, value(FIRST_CAPPED_TIER, minute));
        double counted = Math.max(1, counted(minute));
        return weight(FIRST_CAPPED_TIER)
                * Math.max(0, capped - deviations * Math.sqrt(noise + capped))
                / (counted + deviations * Math.sqrt(noise + counted));
    }

    /** The least share of the counted events that filled their listener's cap on their key. Only everyone's is read. */
    public double leastFillingShare(int minute) {
        double noise = square(calibration.stddev(tallyIndex, minute));
        double filling = Math.max(0, value(TallyRule.FILLING_TIER, minute));
        double counted = Math.max(1, counted(minute));
        return (filling - Interval.Z_95 * Math.sqrt(noise + filling))
                / (counted + Interval.Z_95 * Math.sqrt(noise + counted));
    }

    private Belief[] tiersAt(int minute) {
        return tiersByMinute.computeIfAbsent(minute, _ -> {
            double noise = square(calibration.stddev(tallyIndex, minute));
            Belief[] tiers = new Belief[rule.tiers()];
            for (int tier = 0; tier < tiers.length; tier++) {
                tiers[tier] = new Belief((double) value(tier, minute), noise);
                if (tier > FIRST_CAPPED_TIER) {
                    double most = listeners(tiers, tier - 1) * rule.capacity(tier);
                    tiers[tier] = expected(tiers, tier, most, minute)
                            .given(tiers[tier], SURPRISE)
                            .within(0, most);
                }
            }
            return tiers;
        });
    }

    /** @param most what the tier would hold if all who could have filled the one before it had filled this one too */
    private Belief expected(Belief[] tiers, int tier, double most, int minute) {
        if (most == 0) {
            return new Belief(0, 0);
        }
        double wentOn = Math.min(1, listeners(tiers, tier - 1) / listeners(tiers, tier - 2));
        double unseen = square(THINNING * wentOn * most);
        Belief[] everyones = ofAll == null ? null : ofAll.tiersAt(minute);
        if (everyones == null || everyones[tier].mean() == 0) {
            return new Belief(0, unseen);
        }
        double mean = everyones[tier].mean() / everyones[tier - 1].mean() * tiers[tier - 1].mean();
        return new Belief(mean, unseen + square(GROUP_SPREAD * mean));
    }

    /** How many listeners it would take to fill the tier so far. */
    private double listeners(Belief[] tiers, int tier) {
        return Math.max(0, tiers[tier].mean()) / rule.capacity(tier);
    }

    private Sample sample(Belief[] tiers, int minute) {
        double noise = tiers[COUNTED_TIER].variance();
        double capped = 0;
        double noiseFactor = 0;
        double chance = square(weight(FIRST_CAPPED_TIER));
        for (int tier = FIRST_CAPPED_TIER; tier < tiers.length; tier++) {
            capped += weight(tier) * tiers[tier].mean();
            noiseFactor += square(weight(tier)) * (noise == 0 ? 0 : tiers[tier].variance() / noise);
            chance += square(weight(tier)) * Math.max(0, tiers[tier].mean());
        }
        return new Sample(
                (long) tiers[COUNTED_TIER].mean(), capped, cappedOfFew(tiers, minute), noise, noiseFactor, chance);
    }

    /** Those who reach a tier have filled the ones before it, and are about twice as many as would fill it. */
    private double cappedOfFew(Belief[] tiers, int minute) {
        Belief[] ofDay = tiersAt(minute);
        double few = 0;
        double capped = 0;
        for (int tier = tiers.length - 1; tier >= FIRST_CAPPED_TIER; tier--) {
            double listeners = listeners(ofDay, tier);
            boolean ofFew = tier > FIRST_CAPPED_TIER && listeners < FEW * listeners(ofDay, COUNTED_TIER);
            double part = ofFew || listeners <= few ? 1 : few / listeners;
            capped += part * weight(tier) * Math.max(0, tiers[tier].mean());
            few = ofFew ? Math.max(few, 2 * listeners) : few;
        }
        return capped;
    }

    private double weight(int tier) {
        return (double) rule.stride(tier) / rule.stride(COUNTED_TIER);
    }

    private long value(int tier, int minute) {
        return published.tally(tier, minute);
    }
}
