package hushcount.bench.accuracy;

import hushcount.bench.Figures;
import hushcount.cli.plan.Forecast;
import hushcount.cli.plan.GeneratedPopulation;
import hushcount.cli.plan.PlannedDay;
import hushcount.cli.plan.Population;
import hushcount.cli.plan.Simulation;
import hushcount.cli.plan.Trial;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Parameters;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The other benchmarks of accuracy call the product's caps, noise, listing and estimates without a cluster. This one checks that
 * short cut: the same events go through it and through {@code hushcount replay}, whose cluster plans each day by itself.
 */
@Command(
        name = "replayed",
        description = "Compares simulated days' accuracy with that of a real replay of their events.")
public final class ReplayedBenchmark implements Callable<Integer> {
    @Option(names = "--shape", description = "One of the generator's days.")
    private String shapeName = "fans";

    @Option(names = "--listeners", description = "Listeners in each day.")
    private int listeners = 300_000;

    @Option(names = "--days", description = "Days in a row.")
    private int days = 2;

    @Option(names = "--seed", description = "Decides the days and the simulation's noise. A replay draws its own.")
    private long seed = 7;

    @Option(names = "--epsilon", description = "A larger one stands for a larger audience than can be replayed.")
    private double epsilon = 20;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Shape shape =
                Objects.requireNonNull(Shape.NAMED.get(shapeName), () -> "the shapes are " + Shape.NAMED.keySet());
        Model model = new Model(shape.withListeners(listeners), seed);
        try (Replay replay = new Replay()) {
            compare(model, ReplayedDays.run(model, days, epsilon, replay)).print();
        }
        return 0;
    }

    private Figures compare(Model model, ReplayedDays replayed) throws IOException {
        Figures figures = new Figures();
        PlannedDay planned =
                PlannedDay.first(Forecast.firstDay(model, Integer.MAX_VALUE, Parameters.DEFAULT.withEpsilon(epsilon)));
        for (int day = 0; day < days; day++) {
            Population population = new GeneratedPopulation(model.onDay(day));
            Trial trial = planned.trial(population, seed * days + day);
            Simulation simulation = new Simulation(population, 1, List.of(trial));
            Forecast simulated = Forecast.of(simulation, trial, planned.knownKeys());
            figures.put(
                    "day_" + (day + 1),
                    new Figures()
                            .put(
                                    "simulated",
                                    DayComparison.describe(simulated, new Figures())
                                            .put("rises", planned.calibration().rises()))
                            .put("replayed", replayed.score(day, simulation)));
            planned = DayBefore.of(simulation, trial, planned.knownKeys()).plan(0, List.of());
        }
        return figures;
    }
}
