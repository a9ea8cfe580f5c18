package hushcount.privacy.estimate.filter;

import static hushcount.privacy.Tree.ANCHOR_SPAN;
import static hushcount.privacy.estimate.Belief.square;
import static hushcount.privacy.estimate.filter.Anchors.MIDNIGHT;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Prices;
import hushcount.privacy.Tallies;
import hushcount.privacy.TallyRule;
import hushcount.privacy.Tree;
import hushcount.privacy.estimate.AlbumListening;
import hushcount.privacy.estimate.Belief;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.Estimator;
import hushcount.privacy.estimate.HeavyListening;
import hushcount.privacy.estimate.TallyReader;
import hushcount.privacy.estimate.Waypoints;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * Versions 4 to 7 of the estimator, which differ only in their intervals: see {@link AlbumListening}, {@link Bursts}, {@link DrySpells}
 * and {@link DearListening}.
 * It cuts a period at the anchors, and scales a key's events in each piece up by its group's
 * ratio of refused to counted events in that piece. So it does not matter when the key was played, or when its listeners came.
 * It assumes that they are capped as often as the group's other listeners at the same time.
 *
 * <p>{@link TrafficReader} gives the ratios, {@link NoiseFilter} takes noise out of a running total, and {@link Doubts} gives the
 * interval. A change is not filtered, since a filter would damp the very movement that is asked for.
 */
final class SpanEstimator implements Estimator {
    /** The tallies tell the refused share if they leave open at most this many times the estimated events. */
    private static final double WELL_MEASURED = 1.05;

    /** They tell the counted events if those are this many standard deviations of the noise. */
    private static final double WELL_COUNTED = 5;

    private final Calibration calibration;
    private final int keyIndex;

    private final AnchorNoise noise;
    private final TallyRule rule;
    private final TallyReader tallies;
    private final Demand demand;
    private final TrafficReader traffic;
    private final RepeatReader repeats;
    private final DoubtReader doubts;
    private final Map<Integer, Period> periods = new HashMap<>();
    private final Map<Integer, Scales> atAnchors = new HashMap<>();

    SpanEstimator(Calibration calibration, int keyIndex, Published everyones, Published activity) {
        this(
                calibration,
                keyIndex,
                everyones,
                new Demand(new HeavyListening(calibration, activity), keyIndex == 0),
                null);
    }

    private SpanEstimator(
            Calibration calibration,
            int keyIndex,
            Published published,
            Demand demand,
            @Nullable SpanEstimator everyone) {
        this.calibration = calibration;
        this.keyIndex = keyIndex;
        this.demand = demand;

        noise = AnchorNoise.of(calibration.levelShares());
        int owner = Tallies.ownerOf(calibration.parameters(), keyIndex);
        rule = everyone == null ? new TallyRule(calibration.parameters(), owner) : everyone.rule;
        tallies = new TallyReader(
                calibration,
                rule,
                Tallies.indexOf(everyone == null ? Tallies.ALL_COUNTED : Tallies.GROUP_COUNTED, owner),
                published,
                everyone == null ? null : everyone.tallies);
        // Preferred keys and the others have tallies apart, while the activity is of both.
        traffic = new TrafficReader(
                tallies,
                anchor -> calibration.preferredKeys() == null ? demand.ratioForPoints(anchor) : 0,
                everyone == null ? null : everyone.traffic);
        repeats = new RepeatReader(
                calibration.parameters().capsOf(keyIndex),
                AlbumListening.mostRatio(calibration.parameters(), keyIndex),
                calibration.versions().allowsForUnsampledRepeats(),
                tallies,
                traffic,
                demand,
                everyone == null ? null : everyone.repeats);
        doubts = new DoubtReader(
                calibration.parameters().caps().selfSet(),
                calibration.versions().withholdsUnmeasuredGroups(),
                tallies,
                traffic,
                demand,
                repeats,
                everyone == null ? null : everyone.doubts);
    }

    @Override
    public Estimator ofGroup(Published groups) {
        return new SpanEstimator(calibration, keyIndex, groups, demand, this);
    }

    @Override
    public Estimate total(int minute, Waypoints before, long now) {
        return change(MIDNIGHT, minute, 0, before, now);
    }

    @Override
    public Estimate change(int since, int minute, long before, Waypoints between, long now) {
        return period(since, minute, 0).estimate(before, between, now);
    }

    @Override
    public Estimator atPrice(int step) {
        return step == 0 ? this : new Priced(step);
    }

    private Period period(int since, int minute, int priceStep) {
        return periods.computeIfAbsent(
                (since * Tree.MINUTES + minute) * Prices.STEPS + priceStep, _ -> new Period(since, minute, priceStep));
    }

    @Override
    public OptionalDouble mostRefusedShare(int minute) {
        double ratio =
                (1 - repeats.shareOfBots(minute)) * tallies.through(minute).highestRatio(1);
        boolean measured =
                1 + ratio <= WELL_MEASURED * (1 + traffic.whole(minute).ratio());
        return measured ? OptionalDouble.of(ratio / (1 + ratio)) : OptionalDouble.empty();
    }

    @Override
    public OptionalDouble countedEvents(int minute) {
        TallyReader.Sample day = tallies.through(minute);
        return (double) day.counted() > WELL_COUNTED * Math.sqrt(day.noise())
                ? OptionalDouble.of(tallies.events((double) day.counted()))
                : OptionalDouble.empty();
    }

    /**
     * The scales of a running total. Their noise is multiplied by a key's count, so what an anchor says about them is taken in
     * over the next span. A clear change does not wait for that: it was followed while its span still ran.
     */
    private Scales ofDay(int minute) {
        int anchor = Anchors.through(minute);
        Scales ended = anchor == MIDNIGHT
                ? Scales.NONE
                : withPresent(at(anchor - ANCHOR_SPAN), anchor)
                        .towards(at(anchor), (double) (minute - anchor) / ANCHOR_SPAN);
        return anchor == minute ? ended : withPresent(ended, minute);
    }

    private Scales withPresent(Scales ended, int minute) {
        return ended.followedBy(traffic.present(minute), doubts.mostRatio(), repeats.shareOfBots(minute - 1));
    }

    private Scales at(int anchor) {
        return anchor == MIDNIGHT
                ? Scales.NONE
                : atAnchors.computeIfAbsent(
                        anchor,
                        _ -> Scales.of(
                                        traffic.spans(anchor),
                                        traffic.whole(anchor).ratio(),
                                        doubts.mostRatio())
                                .without(repeats.shareOfBots(anchor)));
    }

    /** Keys of all prices share what has been read from the tallies, and differ only in their noise. */
    private final class Priced implements Estimator {
        private final int step;

        Priced(int step) {
            this.step = step;
        }

        @Override
        public Estimate total(int minute, Waypoints before, long now) {
            return change(MIDNIGHT, minute, 0, before, now);
        }

        @Override
        public Estimate change(int since, int minute, long before, Waypoints between, long now) {
            return period(since, minute, step).estimate(before, between, now);
        }

        @Override
        public Estimator ofGroup(Published groups) {
            return SpanEstimator.this.ofGroup(groups).atPrice(step);
        }
    }

    /** All that the group's keys of one price share in one period. */
    private final class Period {
        private final double keyVariance;
        private final int[] cuts;
        private final Profile profile;
        private final Doubts open;
        private final Bursts bursts;
        private final double unseenEvents;
        private final double lostToPrice;
        private final @Nullable NoiseFilter filter;

        /** By the number of anchors at which a key was hidden; 0 until it is needed. */
        private final double[] directVariances;

        Period(int since, int minute, int priceStep) {
            keyVariance = square(calibration.scale(keyIndex) * Prices.noiseFactor(priceStep));
            cuts = Anchors.cuts(since, minute);
            List<Traffic> pieces = traffic.pieces(cuts);
            double[] noises = new double[pieces.size()];
            Arrays.setAll(noises, i -> keyVariance * noise.varianceOfChange(cuts[i], cuts[i + 1]));
            Scales scales = since == MIDNIGHT
                    ? ofDay(minute)
                    : Scales.of(pieces, Traffic.ratioOf(pieces), doubts.mostRatio())
                            .without(repeats.shareOfBots(minute));
            profile = new Profile(pieces, scales, noises, doubts.unmeasured(minute, pieces));
            open = doubts.between(since, minute, pieces, profile.scales.meanRatio(pieces.size()));
            Bursts ofPoints = calibration.versions().allowsForBursts()
                    ? Bursts.of(pieces, scales, Traffic.eventsOf(traffic.spans(minute)))
                    : Bursts.NONE;
            Caps caps = calibration.parameters().caps();
            boolean byTheHour = caps.perHour() > 0 && calibration.versions().allowsForHourlyCaps();
            bursts = byTheHour ? Bursts.underHourlyCap(pieces) : ofPoints;
            // Pacing makes the points last all day.
            unseenEvents = calibration.versions().allowsForDrySpells()
                            && !calibration.parameters().capsOf(keyIndex).paced()
                    ? DrySpells.refusedIn(
                            pieces,
                            ofPoints,
                            byTheHour,
                            repeats.mostRefusedForPoints(minute),
                            piece -> repeats.explainMost(cuts[piece], cuts[piece + 1]))
                    : 0;
            lostToPrice = calibration.versions().allowsForPrices() && minute != MIDNIGHT
                    ? DearListening.mostLost(
                            demand, caps, DearListening.stepBehind(keyIndex, caps, priceStep), since, minute)
                    : 0;
            filter = since == MIDNIGHT && Anchors.through(minute) != MIDNIGHT
                    ? new NoiseFilter(cuts, profile, noise, keyVariance)
                    : null;
            directVariances = new double[pieces.size()];
        }

        Estimate estimate(long before, Waypoints between, long now) {
            int pieces = cuts.length - 1;
            int hidden = Math.max(0, pieces - 1 - between.size());
            double[] events = new double[pieces];
            long last = before;
            for (int i = hidden; i < pieces; i++) {
                long count = i == pieces - 1 ? now : between.get(between.size() - (pieces - 1) + i);
                events[i] = (double) (count - last);
                last = count;
            }
            double unseen = events[hidden];
            spreadOverHidden(events, hidden);
            double direct = 0;
            for (int i = 0; i < pieces; i++) {
                direct += (1 + profile.scales.ratios()[i]) * events[i];
            }
            Belief unfiltered = new Belief(direct, directVariance(hidden));
            Belief raw = filter != null && hidden == 0 ? filter.total(events) : unfiltered;
            Profile.Timing timing = profile.timing(events);
            if (hidden > 0) {
                // It was listed just after it had been played, and perhaps only then.
                double part = Math.min(1, Math.abs(unseen) / Math.max(1, Math.abs(now - before)));
                timing = new Profile.Timing(
                        timing.ratio(), timing.down(), timing.up() + part * profile.riseWithin(hidden + 1));
            }
            Bursts.Doubt burst = bursts.about(events, profile.perEvent((double) (now - before)));
            return open.around(raw, unfiltered, timing, burst, profile.latestDoubt(), before, now)
                    .withUnseen(unseenEvents + lostToPrice * Math.max(0, raw.mean()));
        }

        /** A key is taken to have been played like its group until its first value that is shown. */
        private void spreadOverHidden(double[] events, int hidden) {
            if (hidden > 0) {
                double share = events[hidden] / profile.scales.countedIn(hidden + 1);
                for (int i = 0; i <= hidden; i++) {
                    events[i] = share * profile.scales.counted()[i];
                }
            }
        }

        private double directVariance(int hidden) {
            if (directVariances[hidden] == 0) {
                double[] weights = new double[directVariances.length];
                double unseen = profile.scales.meanRatio(hidden + 1);
                Arrays.setAll(
                        weights, i -> 1 + (i <= hidden ? unseen : profile.scales.ratios()[i]));
                directVariances[hidden] = keyVariance * noise.variance(cuts, weights);
            }
            return directVariances[hidden];
        }
    }
}
