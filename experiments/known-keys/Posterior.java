import hushcount.cli.plan.GeneratedPopulation;
import hushcount.cli.plan.Releases;
import hushcount.cli.plan.Simulation;
import hushcount.cli.plan.Trial;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Activity;
import hushcount.privacy.CapChooser;
import hushcount.privacy.Normal;
import hushcount.privacy.Parameters;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.DoubleFunction;
import java.util.stream.IntStream;

/** Compares rules for listing yesterday's keys, each moved until three in four listed rows are within 10%. */
class Posterior {
    static final int TESTS = 45;
    static final int PLANNED = Activity.MINUTE / 32;

    /** A key of the second day. By test, and last for the usual rule: what it adds if it is listed from then on. */
    record Key(long name, int region, int weight, long[] raw, long[] count, Worth[] worth) {}

    record Worth(double useful, double right, double rows) {}

    interface Rule {
        boolean lists(Key key, int test, double yesterday);
    }

    final Map<Long, long[]> listedBefore = new ConcurrentHashMap<>();
    final Queue<Key> keys = new ConcurrentLinkedQueue<>();
    final double[][] regionsBefore = new double[256][TESTS];
    final double[] meanKeyBefore = new double[TESTS];
    final double[] stddevs = new double[TESTS];
    double scale;

    void main(String[] arguments) {
        Model model = new Model(Shape.NAMED.get(arguments[0]).withListeners(Integer.parseInt(arguments[1])), 1);
        runSecondDay(model.onDay(1), runFirstDay(model));
        report("no known keys", _ -> (_, _, _) -> false);
        for (double fall : new double[] {1, 2, 3}) {
            report("a ladder that falls by " + fall, shift -> (key, test, yesterday) -> key.count[test] / stddevs[test]
                    >= Math.max(3, 10 + shift - fall * Math.log(yesterday / scale / 30) / Math.log(2)));
        }
        report("the posterior at each test", shift -> (key, test, yesterday) ->
                key.count[test] > 3 * stddevs[test] && pays(posterior(key, test, yesterday), test, shift));
        report("the truth at each test", shift -> (key, test, _) ->
                key.count[test] > 3 * stddevs[test] && pays(0.9 * key.raw[test], test, shift));
    }

    /** The key is expected to run as its region did yesterday, within a quarter. */
    double posterior(Key key, int test, double yesterday) {
        double prior = yesterday * regionsBefore[key.region][test] / regionsBefore[key.region][PLANNED];
        double variance = prior * prior / 16 + 2 * Math.abs(prior);
        return prior + (key.count[test] - prior) * variance / (variance + stddevs[test] * stddevs[test]);
    }

    /** A right row earns its share of the events, and every row owes three quarters of a right one. */
    boolean pays(double count, int test, double shift) {
        double right = 1 - 2 * Normal.tail(0.1 * count / Math.hypot(stddevs[test], 0.06 * count));
        return count > 0 && right * (1 + count / meanKeyBefore[test] * Math.exp(-shift / 2)) >= 0.75;
    }

    void report(String name, DoubleFunction<Rule> byShift) {
        double low = -6;
        double high = 12;
        while (high - low > 0.01) {
            Worth worth = score(byShift.apply((low + high) / 2));
            if (worth.right >= 0.75 * worth.rows) {
                high = (low + high) / 2;
            } else {
                low = (low + high) / 2;
            }
        }
        Worth worth = score(byShift.apply(high));
        System.out.printf("%-30s %.2f%% (%.1f%%)%n", name, worth.useful / 14.4, 100 * worth.right / worth.rows);
    }

    Worth score(Rule rule) {
        double useful = 0;
        double right = 0;
        double rows = 0;
        for (Key key : keys) {
            long[] before = listedBefore.get(key.name);
            Worth worth = key.worth[TESTS];
            for (int test = 0; before != null && key.worth[test].rows > worth.rows && test < TESTS; test++) {
                worth = rule.lists(key, test, before[PLANNED]) ? key.worth[test] : worth;
            }
            useful += key.weight * worth.useful;
            right += key.weight * worth.right;
            rows += key.weight * worth.rows;
        }
        return new Worth(useful, right, rows);
    }

    Parameters runFirstDay(Model model) {
        var population = new GeneratedPopulation(model);
        var trial = new Trial(CapChooser.choose(Parameters.DEFAULT, null, CapChooser.Memory.UNLIMITED), population, ~1);
        var simulation = new Simulation(population, 1, List.of(trial));
        simulation.forEachKey(() -> new Releases(simulation, trial), (releases, key) -> {
            if (releases.mayList(key) && releases.publish(key) <= Activity.MINUTE) {
                listedBefore.put(key.key(), atTests(releases.counts()));
            }
        });
        listedBefore.forEach((key, counts) -> IntStream.range(0, TESTS).forEach(test -> {
            regionsBefore[GeneratedPopulation.regionOf(key)][test] += counts[test];
            meanKeyBefore[test] += (double) counts[test] / listedBefore.size();
        }));
        scale = trial.plan().calibration().scale(0);
        return trial.dayAfter(1);
    }

    void runSecondDay(Model model, Parameters parameters) {
        var population = new GeneratedPopulation(model);
        var trial = new Trial(parameters, population, 1);
        var simulation = new Simulation(population, 1, List.of(trial));
        long[] all = simulation.raw();
        Arrays.setAll(stddevs, test -> trial.plan().calibration().stddev(0, 32 * test + 31));
        simulation.forEachKey(() -> new Releases(simulation, trial), (releases, key) -> {
            int usual = releases.mayList(key) || listedBefore.containsKey(key.key()) ? releases.publish(key) : 1440;
            if (usual < 1440 || listedBefore.containsKey(key.key())) {
                long[] estimates = releases.estimates(key, 0);
                Worth[] worth = new Worth[TESTS + 1];
                Arrays.setAll(worth, test -> worthFrom(test == TESTS ? usual : 32 * test + 31, key.raw(), estimates, all));
                keys.add(new Key(key.key(), key.group(), key.weight(), atTests(key.raw()), atTests(releases.counts()), worth));
            }
        });
    }

    static Worth worthFrom(int first, long[] raw, long[] estimates, long[] all) {
        double useful = 0;
        double right = 0;
        for (int minute = first; minute < 1440; minute++) {
            if (10 * Math.abs(estimates[minute] - raw[minute]) <= raw[minute]) {
                useful += (double) raw[minute] / all[minute];
                right++;
            }
        }
        return new Worth(useful, right, 1440 - first);
    }

    static long[] atTests(long[] byMinute) {
        return IntStream.range(0, TESTS).mapToLong(test -> byMinute[32 * test + 31]).toArray();
    }
}
