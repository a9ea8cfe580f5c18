package hushcount.bench.accuracy;

import hushcount.bench.Figures;
import hushcount.cli.plan.Bounding;
import hushcount.cli.plan.Forecast;
import hushcount.cli.plan.GeneratedPopulation;
import hushcount.cli.plan.PlannedDay;
import hushcount.cli.plan.Population;
import hushcount.cli.plan.Releases;
import hushcount.cli.plan.Simulation;
import hushcount.cli.plan.Trial;
import hushcount.cli.plan.UsefulShare;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Calibration;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.CapChooser;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Follows a cluster's first days, each with the caps, known keys and prices that the one before gives it, until those have settled. */
@Command(name = "listing", description = "Measures what known keys and prices give, day after day.")
public final class ListingBenchmark implements Runnable {
    @Option(names = "--shape", description = "One of the generator's days.")
    private String shapeName = "playlists";

    @Option(names = "--listeners", description = "Listeners in each day.")
    private int listeners = 10_000_000;

    @Option(names = "--days", description = "Days in a row.")
    private int days = 3;

    @Option(names = "--seed", description = "Decides the days and the noise. The settings were chosen on seed 1.")
    private long seed = 2;

    @Option(names = "--epsilon", description = "A larger one stands for a larger audience than can be simulated.")
    private double epsilon = 2;

    @Option(
            names = "--no-catalogue",
            description = "Plan without the shape's whole catalogue, most of which nobody plays.")
    private boolean withoutCatalogue;

    @Option(
            names = "--baseline",
            description = "Find how many times the audience a tuned DP-SQLP needs to match the last day.")
    private boolean baseline;

    @Option(names = "--quick", description = "Score only the last day, one minute in 13, and no day without prices.")
    private boolean quick;

    @Option(
            names = "--imported",
            description = "Take the first day for an imported one, so that the next is planned across a day between.")
    private boolean imported;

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
            Model ofToday = model.onDay(imported && day > 0 ? day + 1 : day);
            before = measure(ofToday, seed * days + day, before, day == days - 1, ofDay);
            figures.put("day_" + (day + 1), ofDay);
        }
        figures.print();
    }

    private DayBefore measure(
            Model model, long noiseSeed, @Nullable DayBefore before, boolean isLast, Figures figures) {
        Population population = new GeneratedPopulation(model);
        PlannedDay planned = before == null
                ? PlannedDay.first(Calibration.of(CapChooser.firstDay(Parameters.DEFAULT.withEpsilon(epsilon))))
                : before.plan(withoutCatalogue ? 0 : model.shape().tracks(), List.of());
        List<PlannedDay> plans =
                before == null || quick ? List.of(planned) : List.of(planned, before.planWithoutPrices());
        List<Trial> trials =
                plans.stream().map(plan -> plan.trial(population, noiseSeed)).toList();
        boolean compared = baseline && isLast;
        Simulation simulation = new Simulation(
                population,
                1,
                Stream.<Bounding>concat(
                                trials.stream(), BaselineSearch.CAPS.stream().filter(_ -> compared))
                        .toList());
        int step = quick ? UsefulShare.QUICK_STEP : 1;
        if (isLast || !quick) {
            Forecast forecast = Forecast.of(simulation, trials.getFirst(), planned.knownKeys(), step);
            new Day(model, simulation, trials.getFirst()).describe(forecast, planned.knownKeys(), figures);
            if (compared) {
                figures.put(
                        "times_audience_for_sqlp",
                        new BaselineSearch(simulation, seed, step).timesAudienceFor(forecast.usefulShare()));
            }
        }
        if (plans.size() > 1) {
            Map<Long, Double> known = plans.getLast().knownKeys();
            Day unpriced = new Day(model, simulation, trials.getLast());
            figures.put("price_table_bytes", planned.prices().toBytes().length)
                    .put(
                            "without_prices",
                            unpriced.describe(Forecast.of(simulation, trials.getLast(), known), known, new Figures()));
        }
        return DayBefore.of(simulation, trials.getFirst(), planned.knownKeys());
    }

    private record Day(Model model, Simulation simulation, Trial trial) {
        Figures describe(Forecast forecast, Map<Long, Double> known, Figures figures) {
            EstimateScore intervals = simulation
                    .forEachKey(
                            () -> new EstimateScore(new Releases(simulation, trial).knowing(known)), EstimateScore::add)
                    .stream()
                    .reduce(EstimateScore::merge)
                    .orElseThrow();
            return DayComparison.describe(forecast, figures)
                    .put("minutes_to_list_hits", DayComparison.minutesToListHits(model, simulation, trial, known))
                    .put("intervals", intervals.figures());
        }
    }
}
