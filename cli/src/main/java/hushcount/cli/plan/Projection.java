package hushcount.cli.plan;

import hushcount.formats.Minutes;
import hushcount.privacy.ListingThreshold;
import hushcount.privacy.Parameters;
import hushcount.privacy.Rise;
import hushcount.privacy.TallyRule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Forecasts a whole audience's day from a sample of its listeners.
 *
 * <p>Multiplying the sample's counts would also multiply their chance: a key that one sampled listener played would
 * pass for a hit, and a key's capped share would seem far more erratic than it is. So only the events of a key's other
 * listeners are scaled up, and each series is drawn towards its group's until it has the chance variation of the whole
 * audience. A sample of everyone is left as it is.
 *
 * <p>That flatters the keys which few sampled listeners played, so each useful share comes with a {@link ShareRange}.
 */
final class Projection {
    private static final int MINUTES = Minutes.PER_DAY;
    private static final int LAST = MINUTES - 1;
    private static final long NOISE_SEED = 1;

    /** Keys are scored with a chance in proportion to their size, and this many would stand for all events. */
    private static final int SCORED_KEYS = 8000;

    /** With this many counted events in the sample, half of a key's difference from its group is taken as real. */
    private static final double CONVINCING_EVENTS = 1000;

    /** With fewer sampled listeners than this, chance may have made a key look several times its size. */
    private static final int FIRM_LISTENERS = 8;

    private final Simulation simulation;
    private final List<Trial> trials;
    private final double scale;
    private final double eventsPerScoredKey;
    /** Running totals by group. */
    private final long[][] raw;
    /** By trial, then group. */
    private final long[][][] counted;

    private final List<long[][][]> tallies;

    private Projection(Audience audience, List<Parameters> settings) {
        scale = audience.scale();
        trials = settings.stream()
                .map(setting -> Trial.withRises(setting, audience.sample(), scale, NOISE_SEED))
                .map(day -> new Trial(day, audience.sample(), NOISE_SEED))
                .toList();
        List<Bounding> boundings = new ArrayList<>(trials);
        boundings.add((diary, _, fits) -> Arrays.fill(fits, 0, diary.size(), true));
        simulation = new Simulation(audience.sample(), scale, boundings);
        eventsPerScoredKey = (double) simulation.raw()[LAST] / SCORED_KEYS;
        raw = new long[simulation.groups()][];
        Arrays.setAll(raw, simulation::raw);
        counted = new long[trials.size()][raw.length][];
        for (int trial = 0; trial < counted.length; trial++) {
            for (int group = 0; group < raw.length; group++) {
                counted[trial][group] = simulation.counted(trial, group);
            }
        }
        tallies = IntStream.range(0, trials.size())
                .parallel()
                .mapToObj(this::tallies)
                .toList();
    }

    /** Takes fewer settings than {@link Simulation#MAX_BOUNDINGS}. */
    static List<Outlook> of(Audience audience, List<Parameters> settings) {
        return new Projection(audience, settings).outlooks();
    }

    private List<Outlook> outlooks() {
        List<List<Score>> byThread = simulation.forEachKey(
                () -> IntStream.range(0, trials.size()).mapToObj(Score::new).toList(), this::score);
        long[] all = simulation.raw();
        List<Long> eventsByHour = IntStream.range(0, 24)
                .mapToObj(hour -> all[60 * hour + 59] - (hour == 0 ? 0 : all[60 * hour - 1]))
                .toList();
        return IntStream.range(0, trials.size())
                .mapToObj(trial -> byThread.stream()
                        .map(scores -> scores.get(trial))
                        .reduce(Score::merge)
                        .orElseThrow()
                        .outlook(eventsByHour))
                .toList();
    }

    private void score(List<Score> scores, KeyDay key) {
        double events = (double) key.total() * key.weight();
        double chance = Math.min(1, events / eventsPerScoredKey);
        if ((Diary.mix(3 * key.key()) >>> 11) * 0x1p-53 < chance) {
            double listeners = key.listeners(trials.size())[LAST];
            double shrink = (listeners - scale + 1) / listeners;
            scores.forEach(score -> score.add(key, shrink, key.weight() / chance / shrink));
            double others = listeners / scale - 1;
            if (others > 1) {
                double doubted = shrink * (1 - Math.sqrt((1 - 1 / scale) / others));
                scores.forEach(score -> score.addCautious(key, doubted, key.weight() / chance / doubted));
            }
            if (scale == 1 || listeners >= FIRM_LISTENERS * scale) {
                scores.forEach(score -> score.addFirm(key, key.weight() / chance));
            }
        }
    }

    /** By tier, then group, with everyone last. A group's is drawn towards its events at everyone's rate. */
    private long[][][] tallies(int trial) {
        long[][][] tallies = new long[trials.get(trial).tiers()][raw.length + 1][];
        for (int tier = 0; tier < tallies.length; tier++) {
            long[] allEvents = eventsOfTier(tier, simulation.raw(), simulation.counted(trial));
            long[] everyones = trials.get(trial).tally(0, raw.length, tier, scale);
            tallies[tier][raw.length] = everyones;
            for (int group = 0; group < raw.length; group++) {
                long[] own = trials.get(trial).tally(group, group + 1, tier, scale);
                long[] groupEvents = eventsOfTier(tier, raw[group], counted[trial][group]);
                long[] drawn = new long[MINUTES];
                int first = 0;
                for (int end : periodEnds(trials.get(trial))) {
                    double trust = trust(since(own, first, end - 1));
                    for (int minute = first; minute < end; minute++) {
                        double expected = since(groupEvents, first, minute)
                                * since(everyones, first, minute)
                                / Math.max(1, since(allEvents, first, minute));
                        drawn[minute] = (first == 0 ? 0 : drawn[first - 1])
                                + Math.round(trust * since(own, first, minute) + (1 - trust) * expected);
                    }
                    first = end;
                }
                tallies[tier][group] = drawn;
            }
        }
        return tallies;
    }

    /** Risen caps sample more sparsely, so each period between rises has a rate of its own. */
    private static int[] periodEnds(Trial trial) {
        return IntStream.concat(
                        trial.plan().calibration().rises().stream().mapToInt(Rise::minute), IntStream.of(MINUTES))
                .toArray();
    }

    /** What a running total gained from the start of one minute to the end of another. */
    private static double since(long[] total, int first, int last) {
        return (double) (total[last] - (first == 0 ? 0 : total[first - 1]));
    }

    private static long[] eventsOfTier(int tier, long[] all, long[] kept) {
        return tier == TallyRule.COUNTED_TIER
                ? kept
                : IntStream.range(0, MINUTES)
                        .mapToLong(minute -> all[minute] - kept[minute])
                        .toArray();
    }

    /** The weight of a series' own course. Its chance variation is √scale times that of the real series. */
    private double trust(double scaledEvents) {
        return Math.max(1 / Math.sqrt(scale), scaledEvents / (scaledEvents + CONVINCING_EVENTS * scale));
    }

    /** One thread's sums for one trial. */
    private final class Score {
        private final int trial;
        private final Releases releases;
        private final UsefulShare estimates = new UsefulShare(UsefulShare.QUICK_STEP);
        private final UsefulShare counts = new UsefulShare(UsefulShare.QUICK_STEP);
        private final UsefulShare firmEstimates = new UsefulShare(UsefulShare.QUICK_STEP);
        private final UsefulShare firmCounts = new UsefulShare(UsefulShare.QUICK_STEP);
        private final UsefulShare cautiousEstimates = new UsefulShare(UsefulShare.QUICK_STEP);
        private final long[] keyRaw = new long[MINUTES];
        private final long[] keyCounted = new long[MINUTES];
        private double listed;
        private double listedRaw;
        private double listedEstimates;

        Score(int trial) {
            this.trial = trial;
            releases = new Releases(
                    simulation,
                    trials.get(trial),
                    (first, end, tier, _) -> tallies.get(trial)[tier][end - first == 1 ? first : raw.length].clone());
        }

        /** Publishes the key as it is projected, and returns the minute from which it is listed. */
        private int publish(KeyDay key, double shrink) {
            if (!releases.mayList(key.key(), Math.round((double) key.total() * shrink))) {
                return MINUTES;
            }
            int group = key.group();
            double shareOfGroup = (double) key.total() / raw[group][LAST];
            double trust = trust(shareOfGroup * counted[trial][group][LAST]);
            mix(keyRaw, shrink * trust, key.raw(), shrink * (1 - trust) * shareOfGroup, raw[group]);
            mix(
                    keyCounted,
                    shrink * trust,
                    key.counted(trial),
                    shrink * (1 - trust) * shareOfGroup,
                    counted[trial][group]);
            return releases.publish(key.key(), keyCounted);
        }

        /**
         * Takes a key to be a standard deviation smaller than the sample says. Its raw count is also moved by as much as keys differ in
         * what the caps take, which drawing it towards its group has taken out.
         */
        void addCautious(KeyDay key, double shrink, double weight) {
            int first = publish(key, shrink);
            if (first < MINUTES) {
                int group = key.group();
                double lean = new SplittableRandom(key.key()).nextGaussian() * ListingThreshold.SPREAD_PER_REFUSED;
                for (int minute = first; minute < MINUTES; minute++) {
                    double refused = 1 - (double) counted[trial][group][minute] / Math.max(1, raw[group][minute]);
                    keyRaw[minute] = Math.round(keyRaw[minute] * Math.max(0, 1 + lean * refused));
                }
                cautiousEstimates.add(keyRaw, weight, first, releases.estimates(group, first, UsefulShare.QUICK_STEP));
            }
        }

        void add(KeyDay key, double shrink, double weight) {
            int first = publish(key, shrink);
            if (first < MINUTES) {
                long[] estimated = releases.estimates(key.group(), first, UsefulShare.QUICK_STEP);
                counts.add(keyRaw, weight, first, releases.counts());
                estimates.add(keyRaw, weight, first, estimated);
                listed += weight;
                if (estimated[LAST] != Releases.WITHHELD) {
                    listedRaw += weight * keyRaw[LAST];
                    listedEstimates += weight * estimated[LAST];
                }
            }
        }

        void addFirm(KeyDay key, double weight) {
            int first = releases.mayList(key) ? releases.publish(key) : MINUTES;
            if (first < MINUTES) {
                firmCounts.add(key.raw(), weight, first, releases.counts());
                firmEstimates.add(
                        key.raw(), weight, first, releases.estimates(key.group(), first, UsefulShare.QUICK_STEP));
            }
        }

        private static void mix(long[] result, double ownWeight, long[] own, double groupWeight, long[] group) {
            for (int minute = 0; minute < MINUTES; minute++) {
                result[minute] = Math.round(ownWeight * own[minute] + groupWeight * group[minute]);
            }
        }

        Score merge(Score other) {
            estimates.merge(other.estimates);
            counts.merge(other.counts);
            firmEstimates.merge(other.firmEstimates);
            firmCounts.merge(other.firmCounts);
            cautiousEstimates.merge(other.cautiousEstimates);
            listed += other.listed;
            listedRaw += other.listedRaw;
            listedEstimates += other.listedEstimates;
            return this;
        }

        Outlook outlook(List<Long> eventsByHour) {
            return new Outlook(
                    Forecast.of(simulation, trials.get(trial), estimates, counts, Math.round(listed)),
                    trials.get(trial).plan().calibration(),
                    eventsByHour,
                    listedRaw == 0 ? 0 : listedEstimates / listedRaw - 1,
                    ShareRange.between(
                            estimates.of(simulation),
                            Math.max(firmEstimates.of(simulation), cautiousEstimates.of(simulation))),
                    ShareRange.between(counts.of(simulation), firmCounts.of(simulation)));
        }
    }
}
