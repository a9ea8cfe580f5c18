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
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.RuleVersions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Holds estimates and their intervals against the raw counts of whole simulated days, without a cluster. */
@Command(name = "estimates", description = "Measures how often the intervals of estimates hold the raw count.")
public final class EstimatesBenchmark implements Runnable {
    private static final int EVENTS_FOR_CAPS = 10_000_000;

    @Option(names = "--shapes", split = ",", description = "The generator's days.")
    private List<String> shapes = List.of("albums", "playlists", "realistic", "casual", "full-rate", "tidewell");

    @Option(names = "--events", description = "Events in each day, which decides its listeners.")
    private double events = 3e8;

    @Option(names = "--seed", description = "Decides the days and the noise. The intervals were tuned on seed 1.")
    private long seed = 2;

    @Option(names = "--epsilon", description = "A larger one stands for a larger audience than can be simulated.")
    private double epsilon = 2;

    @Override
    public void run() {
        Figures figures = new Figures();
        for (String name : shapes) {
            System.err.println(name);
            Shape shape = Objects.requireNonNull(Shape.NAMED.get(name), () -> "the shapes are " + Shape.NAMED.keySet());
            figures.put(name, measure(shape.withListeners((int) (events / shape.eventsPerListener()))));
        }
        figures.print();
    }

    private Figures measure(Shape shape) {
        Population population = new GeneratedPopulation(new Model(shape, seed));
        Map<String, Trial> trials = new LinkedHashMap<>();
        settings(shape).forEach((name, calibration) -> trials.put(name, new Trial(calibration, population, seed)));
        Simulation simulation = new Simulation(population, 1, List.copyOf(trials.values()));
        Figures figures = new Figures().put("listeners", shape.listeners());
        trials.forEach((name, trial) -> figures.put(
                name,
                simulation
                        .forEachKey(() -> new EstimateScore(new Releases(simulation, trial)), EstimateScore::add)
                        .stream()
                        .reduce(EstimateScore::merge)
                        .orElseThrow()
                        .figures()));
        return figures;
    }

    private Map<String, Calibration> settings(Shape shape) {
        Parameters defaults = Parameters.DEFAULT.withEpsilon(epsilon);
        Model model = new Model(shape, seed);
        Calibration first = Forecast.firstDay(model, EVENTS_FOR_CAPS, defaults);
        Parameters fixed = defaults.withCaps(new Caps(120, 4, 0, Repeats.SPACED));
        Map<String, Calibration> settings = new LinkedHashMap<>();
        settings.put("first_day", first);
        settings.put("second_day", Calibration.of(Forecast.dayAfter(model, EVENTS_FOR_CAPS, first.parameters())));
        settings.put("first_estimator", Calibration.of(fixed, RuleVersions.FIRST));
        return settings;
    }
}
