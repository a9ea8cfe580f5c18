package hushcount.cli.plan;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.privacy.Calibration;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.Prices;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Tallies;
import hushcount.privacy.adaptive.KnownKeys;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.Estimator;
import hushcount.privacy.estimate.HeavyListening;
import hushcount.privacy.estimate.RefusedCrowd;
import hushcount.privacy.estimate.Waypoints;
import hushcount.privacy.estimate.filter.Estimators;
import hushcount.privacy.noise.Publisher;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What analysts would read of a trial's keys, from the product's own noise, listing and estimates. One per thread. */
public final class Releases {
    /** Stands for an estimate that readers get as null. It is within 10% of no raw count. */
    static final long WITHHELD = -1;

    private final Trial trial;
    private final TallySource tallySource;
    private final int groups;
    private final double scale;
    private final int bounding;
    private final int keyIndex;
    private final Calibration calibration;
    private final Publisher publisher;
    /** By the step of a key's price, and then by minute. */
    private final Map<Integer, long[]> thresholds = new HashMap<>();

    private final long leastListable;
    /** The least noise in a minute in which known keys are tested. */
    private final double quietestTest;

    private int priceStep;

    private @Nullable Estimator everyones;
    /** An estimator that has read a whole day takes several MB, so only one group's is kept. */
    private Map.@Nullable Entry<Integer, Estimator> ofLatestGroup;

    private final long[] counts = new long[MINUTES];
    private final long[] estimates = new long[MINUTES];
    private Map<Long, Double> knownKeys = Map.of();
    /** Of the key last published. They stay the same for half an hour. */
    private Waypoints latestWaypoints = Waypoints.NONE;

    private int[] latestMinutes = {};
    private int readableFrom;

    /** Null on a day without refused listeners, and for a sample that is scaled up, in which one note would pass for a crowd. */
    private @Nullable RefusedCrowd crowd;

    private final Map<Integer, long[]> notesOfGroups = new HashMap<>();

    private long latestKey;
    /** The published notes of that key, once an estimate has needed them. */
    private long @Nullable [] notes;

    /** Gives exact running tallies as {@link Trial#tally} does, in a new array. */
    interface TallySource {
        long[] tally(int firstGroup, int endGroup, int tier, double scale);
    }

    public Releases(Simulation simulation, Trial trial) {
        this(simulation, trial, trial::tally);
        if (scale == 1 && RefusedListeners.areNotedFor(calibration.parameters(), keyIndex)) {
            crowd = new RefusedCrowd(calibration, keyIndex);
        }
    }

    Releases(Simulation simulation, Trial trial, TallySource tallySource) {
        this(trial, simulation.indexOf(trial), simulation.groups(), simulation.scale(), tallySource);
    }

    /** For keys whose exact counts the caller has kept itself. */
    Releases(Trial trial, double scale) {
        this(trial, -1, trial.groups(), scale, trial::tally);
    }

    private Releases(Trial trial, int bounding, int groups, double scale, TallySource tallySource) {
        this.groups = groups;
        this.scale = scale;
        this.trial = trial;
        this.tallySource = tallySource;
        this.bounding = bounding;
        keyIndex = trial.keyIndex();
        calibration = trial.plan().calibration();
        publisher = new Publisher(trial.plan(), trial.prices());
        quietestTest = IntStream.range(0, MINUTES)
                .map(KnownKeys::nextTest)
                .distinct()
                .mapToDouble(minute -> calibration.stddev(keyIndex, minute))
                .min()
                .orElseThrow();
        leastListable = IntStream.range(0, MINUTES)
                .mapToLong(minute -> thresholdsAt(0)[minute] - (long) (5 * calibration.stddev(keyIndex, minute)))
                .min()
                .orElseThrow();
    }

    private long[] thresholdsAt(int step) {
        return thresholds.computeIfAbsent(
                step,
                _ -> IntStream.range(0, MINUTES)
                        .mapToLong(minute -> calibration.threshold(keyIndex, step, minute))
                        .toArray());
    }

    /** Gives the day these {@link KnownKeys}, each with its threshold in standard deviations. */
    public Releases knowing(Map<Long, Double> thresholds) {
        knownKeys = thresholds;
        return this;
    }

    /** False if listing the key would take noise of five standard deviations. */
    public boolean mayList(KeyDay key) {
        return mayList(key.key(), key.total());
    }

    boolean mayList(long key, long total) {
        double ofNoise = Prices.noiseFactor(trial.priceStepOf(key));
        Double deviations = knownKeys.get(key);
        return (double) total
                >= ofNoise * (deviations == null ? (double) leastListable : (deviations - 5) * quietestTest);
    }

    /** Publishes the key's day, and returns the minute from which it is listed, or 1440. */
    public int publish(KeyDay key) {
        return publish(key.key(), key.counted(bounding));
    }

    int publish(long key, long[] exact) {
        latestKey = key;
        notes = null;
        priceStep = trial.priceStepOf(key);
        latestMinutes = new int[0];
        latestWaypoints = Waypoints.NONE;
        int listed = publishAndList(key, exact);
        readableFrom = calibration.parameters().lookups() == Lookups.ANY ? 0 : listed;
        return listed;
    }

    private int publishAndList(long key, long[] exact) {
        byte[] name = trial.nameOf(key);
        long[] byMinute = thresholdsAt(priceStep);
        System.arraycopy(exact, 0, counts, 0, MINUTES);
        publisher.publishSeries(name, 0, name.length, 0, MINUTES - 1, counts);
        Double deviations = knownKeys.get(key);
        for (int minute = 0; minute < MINUTES; minute++) {
            if (deviations != null
                    && KnownKeys.nextTest(minute) == minute
                    && exact[minute] >= publisher.knownKeyBar(name, minute, deviations)) {
                return minute;
            }
            if (counts[minute] >= byMinute[minute]
                    && publisher.firstListed(name, 0, name.length, minute, minute, exact[minute]) == minute) {
                return minute;
            }
        }
        return MINUTES;
    }

    /** Of the key last published. */
    public double stddev(int minute) {
        return calibration.stddev(0, minute) * Prices.noiseFactor(priceStep);
    }

    /** As {@link Estimator#mostRefusedShare}, over everyone. */
    public OptionalDouble mostRefusedShare(int minute) {
        return estimatorOf(groups).mostRefusedShare(minute);
    }

    /** As {@link Estimator#countedEvents}, over everyone. */
    OptionalDouble countedEvents(int minute) {
        return estimatorOf(groups).countedEvents(minute);
    }

    /** By minute, the counts of the key last published. */
    public long[] counts() {
        return counts;
    }

    /** By minute from {@code first} on, the estimates of the key last published; its counts if there are none. */
    public long[] estimates(KeyDay key, int first) {
        return estimates(key.group(), first, 1);
    }

    /** Fills in only the minutes that a {@link UsefulShare} with this step scores. */
    long[] estimates(int group, int first, int step) {
        if (!calibration.parameters().estimation().enabled()) {
            return counts;
        }
        Estimator estimator = estimatorFor(group);
        for (int minute = MINUTES - 1; minute >= first; minute -= step) {
            Estimate estimate = total(group, estimator, minute);
            estimates[minute] = estimate.withheld() ? WITHHELD : estimate.value();
        }
        return estimates;
    }

    /** The estimate of the running total of the key last published. */
    public Estimate total(KeyDay key, int minute) {
        return total(key.group(), estimatorFor(key.group()), minute);
    }

    /** The estimate of its change. */
    public Estimate change(KeyDay key, int since, int minute) {
        Estimate estimate =
                estimatorFor(key.group()).change(since, minute, counts[since], waypoints(minute), counts[minute]);
        return crowd == null
                ? estimate
                : crowd.change(
                        estimate,
                        () -> total(key, minute),
                        counts[since],
                        counts[minute],
                        since,
                        minute,
                        notesOf(key.group(), crowd));
    }

    private Estimate total(int group, Estimator estimator, int minute) {
        Estimate estimate = estimator.total(minute, waypoints(minute), counts[minute]);
        return crowd == null ? estimate : crowd.total(estimate, counts[minute], minute, notesOf(group, crowd));
    }

    private RefusedCrowd.Notes notesOf(int groupOfKey, RefusedCrowd reader) {
        int group = talliedGroupOf(groupOfKey);
        return new RefusedCrowd.Notes(
                this::notesAt,
                minute -> reader.usualRate(
                        estimatorOf(group),
                        notesOfGroups.computeIfAbsent(group, this::publishNotesOfGroup)[minute],
                        minute));
    }

    private long[] publishNotesOfGroup(int group) {
        boolean isEveryone = group == groups;
        byte[] name = RefusedListeners.keyOfGroup(keyIndex, isEveryone ? List.of() : List.of(Integer.toString(group)));
        long[] series = trial.notesOfGroups(isEveryone ? 0 : group, isEveryone ? groups : group + 1, scale);
        publisher.publishSeries(name, 0, name.length, 0, MINUTES - 1, series);
        return series;
    }

    private long notesAt(int minute) {
        if (notes == null) {
            byte[] name = RefusedListeners.keyOf(trial.nameOf(latestKey));
            notes = trial.notes(latestKey, scale);
            publisher.publishSeries(name, 0, name.length, 0, MINUTES - 1, notes);
        }
        return notes[minute];
    }

    private Waypoints waypoints(int minute) {
        int[] minutes = Estimators.waypointMinutes(calibration.versions(), minute);
        if (!Arrays.equals(minutes, latestMinutes)) {
            latestMinutes = minutes;
            latestWaypoints = Waypoints.of(minutes, at -> at < readableFrom ? null : counts[at]);
        }
        return latestWaypoints;
    }

    private Estimator estimatorFor(int groupOfKey) {
        return estimatorOf(talliedGroupOf(groupOfKey)).atPrice(priceStep);
    }

    /** The number of groups stands for everyone. */
    private int talliedGroupOf(int groupOfKey) {
        Parameters parameters = calibration.parameters();
        return parameters.estimation().groups(parameters.keys().get(keyIndex)) ? groupOfKey : groups;
    }

    private Estimator estimatorOf(int group) {
        if (everyones == null) {
            everyones = Estimators.ofEveryone(calibration, 0, keyIndex, tallies(0, groups, List.of()), activity());
        }
        if (group == groups) {
            return everyones;
        }
        if (ofLatestGroup == null || ofLatestGroup.getKey() != group) {
            ofLatestGroup =
                    Map.entry(group, everyones.ofGroup(tallies(group, group + 1, List.of(Integer.toString(group)))));
        }
        return ofLatestGroup.getValue();
    }

    private Estimator.Published tallies(int firstGroup, int endGroup, List<String> name) {
        return published(
                Tallies.keys(calibration.parameters(), keyIndex, name),
                tier -> tallySource.tally(firstGroup, endGroup, tier, scale));
    }

    private Estimator.Published activity() {
        List<Integer> levels = HeavyListening.levels(calibration.parameters());
        return published(
                HeavyListening.keys(calibration.parameters()), position -> trial.activity(levels.get(position), scale));
    }

    private Estimator.Published published(List<byte[]> keys, IntFunction<long[]> exact) {
        long[][] series = new long[keys.size()][];
        for (int position = 0; position < series.length; position++) {
            series[position] = exact.apply(position);
            publisher.publishSeries(keys.get(position), 0, keys.get(position).length, 0, MINUTES - 1, series[position]);
        }
        return (position, minute) -> series[position][minute];
    }
}
