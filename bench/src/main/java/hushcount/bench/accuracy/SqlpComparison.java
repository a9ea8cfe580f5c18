package hushcount.bench.accuracy;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.bench.Figures;
import hushcount.cli.plan.KeyDay;
import hushcount.cli.plan.Population;
import hushcount.cli.plan.Releases;
import hushcount.cli.plan.Simulation;
import hushcount.cli.plan.Trial;
import hushcount.privacy.Caps;
import hushcount.privacy.Estimation;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** The DP-SQLP paper's benchmark: the keys listed, and the errors at the last release with unlisted keys taken as 0. */
public final class SqlpComparison {
    private static final double EPSILON = 6;
    private static final double DELTA = 1e-9;
    private static final int LAST = MINUTES - 1;

    /** Both chosen on seed 1. */
    private static final Caps WITH_ESTIMATES = new Caps(8, 1, 0);

    private static final Caps FOR_COUNTS = new Caps(32, 1, 0);

    private SqlpComparison() {}

    /** Adds the product's figures to {@code figures}, with others nested beside them. */
    static void run(int users, long seed, Figures figures) {
        Population population = new SqlpPopulation(users, seed);
        Estimation estimation = Estimation.withDefaults(null, null, List.of("key"));
        Trial listed = new Trial(parameters(Lookups.LISTED, WITH_ESTIMATES, estimation), population, seed);
        Trial any = new Trial(parameters(Lookups.ANY, WITH_ESTIMATES, estimation), population, seed);
        Trial counts = new Trial(parameters(Lookups.LISTED, FOR_COUNTS, estimation), population, seed);
        Baseline published = Baseline.sqlpAsPublished(32, EPSILON, DELTA);
        Baseline tuned = Baseline.sqlpTuned(new EventCap(32, 1), 0.8, EPSILON, DELTA);
        Simulation simulation =
                new Simulation(population, 1, 1, List.of(listed, any, counts, published.cap(), tuned.cap()));
        errors(simulation, listed, true, figures)
                .put("lookups_any", errors(simulation, any, true, new Figures()))
                .put("counts_only", errors(simulation, counts, false, new Figures()))
                .put("sqlp_as_published", errors(simulation, published, seed))
                .put("sqlp_tuned", errors(simulation, tuned, seed));
    }

    public static Parameters parameters(Lookups lookups, Caps caps, Estimation estimation) {
        return Parameters.of(EPSILON, DELTA, lookups, caps, List.of("key"), List.of())
                .withEstimation(estimation);
    }

    /** Of rows' estimates, or of their counts. */
    public static Figures errors(Simulation simulation, Trial trial, boolean estimates, Figures figures) {
        return errors(simulation, figures, () -> {
            Releases releases = new Releases(simulation, trial);
            return key -> releases.mayList(key) && releases.publish(key) < MINUTES
                    ? (estimates ? releases.estimates(key, LAST) : releases.counts())[LAST]
                    : Double.NaN;
        });
    }

    public static Figures errors(Simulation simulation, Baseline baseline, long seed) {
        return errors(simulation, new Figures(), () -> {
            BaselineDay day = new BaselineDay(simulation, seed);
            return key -> day.report(baseline, key, null) < MINUTES ? day.reported()[LAST] : Double.NaN;
        });
    }

    private static Figures errors(
            Simulation simulation, Figures figures, Supplier<ToDoubleFunction<KeyDay>> lastValue) {
        List<Errors> parts = simulation.forEachKey(() -> new Errors(lastValue.get()), Errors::add);
        return figures.put("keys", parts.stream().mapToLong(part -> part.listed).sum())
                .put(
                        "linf",
                        parts.stream().mapToLong(part -> part.largest).max().orElseThrow())
                .put("l1", parts.stream().mapToLong(part -> part.sum).sum())
                .put("l2", Math.round(Math.sqrt((double)
                        parts.stream().mapToLong(part -> part.squares).sum())));
    }

    private static final class Errors {
        /** NaN for a key that is not listed. */
        private final ToDoubleFunction<KeyDay> lastValue;

        private long listed;
        private long largest;
        private long sum;
        private long squares;

        Errors(ToDoubleFunction<KeyDay> lastValue) {
            this.lastValue = lastValue;
        }

        void add(KeyDay key) {
            double value = lastValue.applyAsDouble(key);
            boolean isListed = !Double.isNaN(value);
            long error = Math.abs((isListed ? (long) value : 0) - key.total());
            listed += isListed ? 1 : 0;
            largest = Math.max(largest, error);
            sum += error;
            squares += error * error;
        }
    }
}
