package hushcount.privacy;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.cli.plan.Bounding;
import hushcount.cli.plan.Diary;
import hushcount.cli.plan.GeneratedPopulation;
import hushcount.cli.plan.KeyDay;
import hushcount.cli.plan.Population;
import hushcount.cli.plan.Releases;
import hushcount.cli.plan.Simulation;
import hushcount.cli.plan.Trial;
import hushcount.cli.plan.UsefulShare;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Fixed prices by key beside plain self-set caps. Yesterday's listed rows put each key in a class. A class with f times the noise
 * pays 1/f² of each charge, so a listener's norm, in units of the noise, is what it was.
 *
 * <p>The charges, pacing, noise and estimator are the product's. Each class has tallies of its own, which get their noise but
 * no sampling error. Yesterday's keys are listed at their lower thresholds in every design.
 */
public final class FixedPrices {
    private static final int UNKNOWN = 0;
    private static final int LISTED = 1;
    private static final int LARGE = 2;
    private static final int CLASSES = 3;

    /** Yesterday's count from which a key is large, in noise scales: twice the noise leaves it 3% off. */
    private static final double LARGE_SCALES = 200;

    /** Pacing counts whole points, so a point is cut into so many. */
    private static final int PARTS = 36;

    private static final DaySecret SECRET = new DaySecret("01".repeat(32));

    /** Yesterday's last counts of its listed keys, in noise scales, by a hash of the key. */
    private static final Map<Long, Double> YESTERDAY = new ConcurrentHashMap<>();

    private FixedPrices() {}

    private static long hash(long key) {
        long bits = key * 0x9E37_79B9_7F4A_7C15L;
        return bits ^ bits >>> 29;
    }

    private static double yesterday(long key) {
        return YESTERDAY.getOrDefault(hash(key), 0.0);
    }

    private static Parameters withCaps(double points, int perKey) {
        return Parameters.DEFAULT.withCaps(new Caps((int) points, perKey, 0, Repeats.SPACED, SelfSetting.WITHOUT_HINTS));
    }

    /** Written as points:perKey:noise of unknown keys:noise of large keys:share of the points open to unknown keys. */
    private static final class Design implements Bounding {
        final String name;
        final Population population;
        final int points;
        final double[] noise;
        final double openShare;
        final Calibration[] calibrations = new Calibration[CLASSES];
        final CapRule rule;
        /** By class, region, whether refused, and minute. */
        final AtomicLongArray events;

        Design(String name, Population population) {
            this.name = name;
            this.population = population;
            double[] given = Stream.of(name.split(":")).mapToDouble(Double::parseDouble).toArray();
            points = (int) given[0];
            noise = new double[] {given[2], 1, given[3]};
            openShare = given[4];
            Arrays.setAll(calibrations, each -> Calibration.of(withCaps(points * noise[each] * noise[each], (int) given[1])));
            rule = new CapRule(calibrations[LISTED]);
            events = new AtomicLongArray(CLASSES * population.groups() * 2 * MINUTES);
        }

        int classOf(long key) {
            double size = yesterday(key);
            if (size == 0) {
                return noise[UNKNOWN] == 1 && openShare == 1 ? LISTED : UNKNOWN;
            }
            return size >= LARGE_SCALES && noise[LARGE] > 1 ? LARGE : LISTED;
        }

        int cell(int keyClass, int group, int refused) {
            return ((keyClass * population.groups() + group) * 2 + refused) * MINUTES;
        }

        @Override
        public void bound(Diary diary, int[] keyStates, boolean[] counted) {
            long budget = (long) points * KeySpec.UNITS * PARTS;
            long spent = 0;
            int pacing = 0;
            int[] state = new int[1];
            for (int event = 0; event < diary.size(); event++) {
                int minute = diary.minute(event);
                int keyClass = classOf(diary.key(event));
                state[0] = keyStates[diary.firstOnKey(event)];
                counted[event] = false;
                if (rule.fit(0, state, minute) != CapRule.Fit.PER_KEY) {
                    long cost = (long) Math.ceil(rule.charge(0, state, minute) * PARTS / noise[keyClass] / noise[keyClass]);
                    long open = keyClass == UNKNOWN ? (long) (openShare * budget) : budget;
                    // Keys that have the rest of the points to themselves are not paced.
                    boolean paced = openShare == 1 || keyClass == UNKNOWN;
                    counted[event] = spent + cost <= open
                            && (!paced || Pacing.keeps(Pacing.chance(pacing, 1, spent, open, minute), hash(diary.key(event) + event * 0x1_0000_0001L + spent), 0));
                    pacing = Pacing.ask(pacing, cost, minute);
                    if (counted[event]) {
                        spent += cost;
                        keyStates[diary.firstOnKey(event)] = rule.nextKeyState(state[0], minute);
                    }
                }
                events.incrementAndGet(cell(keyClass, population.groupOf(diary.key(event)), counted[event] ? 0 : 1) + minute);
            }
        }

        long total(int keyClass, int refused) {
            return IntStream.range(0, population.groups())
                    .flatMap(group -> IntStream.range(0, MINUTES).map(minute -> cell(keyClass, group, refused) + minute))
                    .mapToLong(events::get)
                    .sum();
        }
    }

    /** One thread's reading of one design. */
    private static final class Score {
        final Design design;
        final int bounding;
        final List<Long> hits;
        final Publisher[] publishers = new Publisher[CLASSES];
        final double[][] stddevs = new double[CLASSES][MINUTES];
        final long[][] thresholds = new long[CLASSES][MINUTES];
        final Map<List<Integer>, Estimator> estimators = new HashMap<>();
        final UsefulShare estimates = new UsefulShare();
        final UsefulShare counts = new UsefulShare();
        final int[] waits;

        Score(Design design, int bounding, List<Long> hits, int[] waits) {
            this.design = design;
            this.bounding = bounding;
            this.hits = hits;
            this.waits = waits;
            for (int keyClass = 0; keyClass < CLASSES; keyClass++) {
                Calibration calibration = design.calibrations[keyClass];
                publishers[keyClass] = new Publisher(new DayPlan(keyClass, calibration, SECRET));
                Arrays.setAll(stddevs[keyClass], minute -> calibration.stddev(0, minute));
                Arrays.setAll(thresholds[keyClass], minute -> calibration.threshold(0, minute));
            }
        }

        void add(KeyDay key) {
            int keyClass = design.classOf(key.key());
            double size = yesterday(key.key());
            if (size == 0 && key.total() < 5 * stddevs[keyClass][MINUTES - 1]) {
                return;
            }
            long[] values = published(keyClass, KeyCodec.encode(0, List.of("" + key.key())), key.counted(bounding).clone());
            double deviations = size == 0 ? Double.POSITIVE_INFINITY : size >= 45 ? 5.5 : 7.5;
            int first = 0;
            while (first < MINUTES
                    && values[first] < thresholds[keyClass][first]
                    && ((first + 1) % Tree.ANCHOR_SPAN != 0 || values[first] < deviations * stddevs[keyClass][first])) {
                first++;
            }
            Estimator estimator = estimator(keyClass, key.group());
            long[] estimated = new long[MINUTES];
            for (int minute = first; minute < MINUTES; minute++) {
                estimated[minute] = estimator.total(minute, Waypoints.of(minute, at -> values[at]), values[minute]).value();
            }
            estimates.add(key, first, estimated);
            counts.add(key, first, values);
            if (hits.contains(key.key()) && first < MINUTES) {
                waits[hits.indexOf(key.key())] = first - (int) Arrays.stream(key.raw()).filter(count -> count == 0).count();
            }
        }

        long[] published(int keyClass, byte[] name, long[] exact) {
            publishers[keyClass].publishSeries(name, 0, name.length, 0, MINUTES - 1, exact);
            return exact;
        }

        /** Of everyone if the group is -1. */
        Estimator estimator(int keyClass, int group) {
            Estimator known = estimators.get(List.of(keyClass, group));
            if (known != null) {
                return known;
            }
            Calibration calibration = design.calibrations[keyClass];
            TallyRule rule = new TallyRule(calibration.parameters(), 0);
            List<byte[]> names = Tallies.keys(calibration.parameters(), 0, group < 0 ? List.of() : List.of("" + group));
            long[][] tiers = new long[names.size()][MINUTES];
            for (int tier = 0; tier < tiers.length; tier++) {
                long total = 0;
                for (int minute = 0; minute < MINUTES && tier < 2; minute++) {
                    for (int each = Math.max(0, group); each < (group < 0 ? design.population.groups() : group + 1); each++) {
                        total += design.events.get(design.cell(keyClass, each, tier) + minute);
                    }
                    tiers[tier][minute] = total / rule.stride(tier);
                }
                published(keyClass, names.get(tier), tiers[tier]);
            }
            Estimator.Published tallies = (tier, minute) -> tiers[tier][minute];
            Estimator made = group < 0
                    ? new Estimator(calibration, 0, tallies, (position, _) -> position < 3 ? 1_000_000 : 0)
                    : estimator(keyClass, -1).ofGroup(tallies);
            estimators.put(List.of(keyClass, group), made);
            return made;
        }
    }

    /** SHAPE LISTENERS YESTERDAYS_POINTS DESIGN... */
    public static void main(String[] arguments) {
        Model model = new Model(Shape.NAMED.get(arguments[0]).withListeners(Integer.parseInt(arguments[1])), 1);
        readYesterday(new GeneratedPopulation(model), withCaps(Integer.parseInt(arguments[2]), 5));
        Population population = new GeneratedPopulation(model.onDay(1));
        List<Long> hits = model.onDay(1).hits().stream().map(hit -> GeneratedPopulation.key(hit.track(), 0)).toList();
        List<Design> designs = Stream.of(arguments).skip(3).map(name -> new Design(name, population)).toList();
        Simulation simulation = new Simulation(population, 1, designs);
        for (Design design : designs) {
            int[] waits = new int[hits.size()];
            Arrays.fill(waits, MINUTES);
            List<Score> scores = simulation.forEachKey(() -> new Score(design, simulation.indexOf(design), hits, waits), Score::add);
            UsefulShare estimates = scores.stream().map(score -> score.estimates).reduce(UsefulShare::merge).orElseThrow();
            UsefulShare counts = scores.stream().map(score -> score.counts).reduce(UsefulShare::merge).orElseThrow();
            Arrays.sort(waits);
            System.out.printf(
                    "%-18s estimate %.1f%% (right %.0f%%), count %.1f%%, new hits after %d min; refused by class: %s%n",
                    design.name,
                    100 * estimates.of(simulation),
                    100 * estimates.rightShare(),
                    100 * counts.of(simulation),
                    (waits[waits.length / 2 - 1] + waits[waits.length / 2]) / 2,
                    IntStream.range(0, CLASSES)
                            .mapToObj(each -> Math.round(100.0 * design.total(each, 1) / Math.max(1, design.total(each, 0) + design.total(each, 1))) + "%")
                            .toList());
        }
    }

    private static void readYesterday(Population population, Parameters parameters) {
        Trial trial = new Trial(parameters, population, 1);
        Simulation simulation = new Simulation(population, 1, List.of(trial));
        double scale = trial.plan().calibration().scale(0);
        simulation.forEachKey(() -> new Releases(simulation, trial), (releases, key) -> {
            if (releases.mayList(key) && releases.publish(key) <= Activity.MINUTE) {
                YESTERDAY.put(hash(key.key()), Math.max(1, releases.counts()[Activity.MINUTE] / scale));
            }
        });
    }
}
