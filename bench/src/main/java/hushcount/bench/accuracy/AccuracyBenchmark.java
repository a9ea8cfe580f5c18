package hushcount.bench.accuracy;

import hushcount.bench.Figures;
import hushcount.generator.Shape;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the product's own caps, noise, listing and estimates over whole simulated days, without a cluster. */
@Command(
        name = "accuracy",
        description = "Measures accuracy on DP-SQLP's benchmark and on generated days, against baselines.")
public final class AccuracyBenchmark implements Runnable {
    @Option(names = "--listeners", description = "Listeners in DP-SQLP's benchmark and in each ordinary day.")
    private int listeners = 10_000_000;

    @Option(
            names = "--seed",
            description = "Decides the days and the noise. The settings were chosen on seed 1 of albums.")
    private long seed = 2;

    @Option(names = "--region-events", description = "The most events that are simulated of one region of a heavy day.")
    private double regionEvents = 1e9;

    @Option(names = "--parts", split = ",", description = "sqlp, and the generator's days.")
    private List<String> parts =
            List.of("sqlp", "playlists", "albums", "fans", "full-rate", "tidewell", "tidewell-fans");

    @Override
    public void run() {
        Figures figures = new Figures();
        for (String part : parts) {
            System.err.printf("%d/%d %s%n", parts.indexOf(part) + 1, parts.size(), part);
            switch (part) {
                case "sqlp" -> SqlpComparison.run(listeners, seed, figures);
                case "playlists" -> ordinary(Shape.PLAYLISTS).addTo(figures);
                case "albums" ->
                    figures.put("albums_day", ordinary(Shape.ALBUMS).addTo(new Figures()));
                case "fans" -> figures.put("fans_day", ordinary(Shape.FANS).addTo(new Figures()));
                case "full-rate" -> {
                    HeavyDay fullRate = heavy(Shape.FULL_RATE);
                    figures.put("full_rate_useful_share", fullRate.second().usefulShare())
                            .put(
                                    "full_rate_first_day_useful_share",
                                    fullRate.first().usefulShare())
                            .put("full_rate", fullRate.figures());
                }
                case "tidewell" -> figures.put("tidewell", heavy(Shape.TIDEWELL).figures());
                case "tidewell-fans" ->
                    figures.put("tidewell_fans", heavy(Shape.TIDEWELL_FANS).figures());
                default -> throw new IllegalArgumentException("--parts has no " + part);
            }
        }
        figures.print();
    }

    private DayComparison ordinary(Shape shape) {
        return new DayComparison(shape.withListeners(listeners), seed);
    }

    private HeavyDay heavy(Shape shape) {
        return HeavyDay.of(shape, seed, regionEvents);
    }
}
