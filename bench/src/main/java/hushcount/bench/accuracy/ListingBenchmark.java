package hushcount.bench.accuracy;

import hushcount.bench.Figures;
import hushcount.cli.plan.Forecast;
import hushcount.cli.plan.GeneratedPopulation;
import hushcount.cli.plan.Population;
import hushcount.cli.plan.Releases;
import hushcount.cli.plan.Simulation;
import hushcount.cli.plan.Trial;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.CapChooser;
import hushcount.privacy.Parameters;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Follows a cluster's first days, each with the caps and known keys that the one before gives it, until those have settled. */
@Command(name = "listing", description = "Measures what known keys and their thresholds give, day after day.")
public final class ListingBenchmark implements Runnable {
    @Option(names = "--shape", description = "One of the generator's days.")
    private String shapeName = "playlists";

    @Option(names = "--listeners", description = "Listeners in each day.")
    private int listeners = 10_000_000;

    @Option(names = "--days", description = "Days in a row.")
    private int days = 3;

    @Option(
            names = "--seed",
            description = "Decides the days and the noise. The ladder was fitted on seed 1 of albums.")
    private long seed = 2;

    @Option(names = "--epsilon", description = "A larger one stands for a larger audience than can be simulated.")
    private double epsilon = 2;

    @Override
    public void run() {
        Shape shape =
                Objects.requireNonNull(Shape.NAMED.get(shapeName), () -> "the shapes are " + Shape.NAMED.keySet());
        Model model = new Model(shape.withListeners(listeners), seed);
        Figures figures = new Figures();
        DayBefore before = null;
        for (int day = 0; day < days; day++) {
            System.err.printf("Day %d of %d%n", day + 1, days);
            Figures ofDay = new Figures();
            before = measure(model.onDay(day), seed * days + day, before, ofDay);
            figures.put("day_" + (day + 1), ofDay);
        }
        figures.print();
    }

    private DayBefore measure(Model model, long noiseSeed, @Nullable DayBefore before, Figures figures) {
        Parameters parameters = before == null
                ? CapChooser.choose(Parameters.DEFAULT.withEpsilon(epsilon), null, CapChooser.Memory.UNLIMITED)
                : before.next();
        Population population = new GeneratedPopulation(model);
        Trial trial = new Trial(parameters, population, noiseSeed);
        Day day = new Day(model, new Simulation(population, 1, List.of(trial)), trial);
        Map<Long, Double> known = before == null ? Map.of() : before.knownKeys(List.of());
        day.describe(known, figures);
        if (before != null) {
            double threshold = before.thresholdOfCatalogue();
            figures.put("threshold_of_catalogue", threshold)
                    .put("without_known_keys", day.describe(Map.of(), new Figures()))
                    .put("with_every_key_known", day.describe(day.withEveryKey(known, threshold), new Figures()));
        }
        return DayBefore.of(day.simulation, trial, known);
    }

    private record Day(Model model, Simulation simulation, Trial trial) {
        Figures describe(Map<Long, Double> known, Figures figures) {
            EstimateScore intervals = simulation
                    .forEachKey(
                            () -> new EstimateScore(new Releases(simulation, trial).knowing(known)), EstimateScore::add)
                    .stream()
                    .reduce(EstimateScore::merge)
                    .orElseThrow();
            return DayComparison.describe(Forecast.of(simulation, trial, known), figures)
                    .put("minutes_to_list_hits", DayComparison.minutesToListHits(model, simulation, trial, known))
                    .put("intervals", intervals.figures());
        }

        /** As if a whole catalogue could be tested in all regions, however large it is. */
        Map<Long, Double> withEveryKey(Map<Long, Double> known, double threshold) {
            Map<Long, Double> all = new ConcurrentHashMap<>(known);
            simulation.forEachKey(() -> all, (keys, key) -> keys.putIfAbsent(key.key(), threshold));
            return all;
        }
    }
}
