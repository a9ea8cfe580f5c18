package hushcount.cli.plan;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.generator.Model;
import hushcount.privacy.Calibration;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.CapChooser;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What one setting gives on one simulated day.
 *
 * @param usefulShare the useful share of rows' estimates, or of their counts where the setting has no estimates
 * @param rightShare the share of listed rows whose same value is within 10%
 * @param usefulShareOfCounts the useful share of rows' counts
 * @param keysListed by the end of the day
 * @param cappedByHour the share of each UTC hour's events that the caps refuse
 */
public record Forecast(
        Parameters parameters,
        double usefulShare,
        double rightShare,
        double usefulShareOfCounts,
        long keysListed,
        double cappedShare,
        List<Double> cappedByHour) {
    /**
     * Simulates up to {@link Simulation#MAX_BOUNDINGS} settings on one day.
     *
     * @param scale how many real listeners each of the population's stands for
     */
    public static List<Forecast> of(Population population, double scale, List<Parameters> settings, long seed) {
        List<Trial> trials = settings.stream()
                .map(setting -> new Trial(Trial.withRises(setting, population, scale, seed), population, seed))
                .toList();
        Simulation simulation = new Simulation(population, scale, trials);
        return trials.stream().map(trial -> of(simulation, trial)).toList();
    }

    /** The settings of the day after the model's, from about so many of its events. */
    public static Parameters dayAfter(Model model, int sampleEvents, Parameters today) {
        Audience audience = Audience.generated(model, sampleEvents);
        return Trial.dayAfter(today, audience.sample(), audience.scale(), 1);
    }

    /** The model's day as a cluster's first, with the rises that about so many of its events call for. */
    public static Calibration firstDay(Model model, int sampleEvents, Parameters settings) {
        Audience audience = Audience.generated(model, sampleEvents);
        return Trial.withRises(CapChooser.firstDay(settings), audience.sample(), audience.scale(), 1);
    }

    /** Scores a trial that was among the simulation's boundings. */
    public static Forecast of(Simulation simulation, Trial trial) {
        return of(simulation, trial, Map.of());
    }

    /** The same for a day with known keys, as {@link Releases#knowing} takes them. */
    public static Forecast of(Simulation simulation, Trial trial, Map<Long, Double> knownKeys) {
        return of(simulation, trial, knownKeys, 1);
    }

    /** The same, scoring one minute in so many. */
    public static Forecast of(Simulation simulation, Trial trial, Map<Long, Double> knownKeys, int step) {
        Score total = simulation
                .forEachKey(() -> new Score(new Releases(simulation, trial).knowing(knownKeys), step), Score::add)
                .stream()
                .reduce(Score::merge)
                .orElseThrow();
        return of(simulation, trial, total.estimates, total.counts, total.listed);
    }

    static Forecast of(Simulation simulation, Trial trial, UsefulShare estimates, UsefulShare counts, long listed) {
        Parameters parameters = trial.plan().calibration().parameters();
        return of(
                parameters, simulation.raw(), simulation.counted(simulation.indexOf(trial)), estimates, counts, listed);
    }

    /** From the running totals of all raw and all counted events. */
    static Forecast of(
            Parameters parameters, long[] raw, long[] counted, UsefulShare estimates, UsefulShare counts, long listed) {
        return new Forecast(
                parameters,
                estimates.of(raw),
                estimates.rightShare(),
                counts.of(raw),
                listed,
                capped(raw, counted, 0, MINUTES),
                IntStream.range(0, 24)
                        .mapToObj(hour -> capped(raw, counted, 60 * hour, 60 * hour + 60))
                        .toList());
    }

    private static double capped(long[] raw, long[] counted, int first, int end) {
        long events = raw[end - 1] - (first == 0 ? 0 : raw[first - 1]);
        long kept = counted[end - 1] - (first == 0 ? 0 : counted[first - 1]);
        return events == 0 ? 0 : 1 - (double) kept / events;
    }

    private static final class Score {
        private final Releases releases;
        private final UsefulShare estimates;
        private final UsefulShare counts;
        private final int step;
        private long listed;

        Score(Releases releases, int step) {
            this.step = step;
            estimates = new UsefulShare(step);
            counts = new UsefulShare(step);
            this.releases = releases;
        }

        void add(KeyDay key) {
            int first = releases.mayList(key) ? releases.publish(key) : MINUTES;
            if (first < MINUTES) {
                listed += key.weight();
                counts.add(key, first, releases.counts());
                estimates.add(key, first, releases.estimates(key.group(), first, step));
            }
        }

        Score merge(Score other) {
            estimates.merge(other.estimates);
            counts.merge(other.counts);
            listed += other.listed;
            return this;
        }
    }
}
