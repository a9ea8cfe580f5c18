package hushcount.bench.accuracy;

import hushcount.bench.Figures;
import hushcount.generator.Shape;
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

    @Override
    public void run() {
        Figures figures = new Figures();
        System.err.println("1/5 DP-SQLP's benchmark");
        SqlpComparison.run(listeners, seed, figures);
        System.err.println("2/5 the playlists day");
        new DayComparison(Shape.PLAYLISTS.withListeners(listeners), seed).addTo(figures);
        System.err.println("3/5 the albums day");
        figures.put("albums_day", new DayComparison(Shape.ALBUMS.withListeners(listeners), seed).addTo(new Figures()));
        System.err.println("4/5 the full-rate day");
        HeavyDay fullRate = HeavyDay.of(Shape.FULL_RATE, seed, regionEvents);
        figures.put("full_rate_useful_share", fullRate.second().usefulShare())
                .put("full_rate_first_day_useful_share", fullRate.first().usefulShare())
                .put("full_rate", fullRate.figures());
        System.err.println("5/5 Tidewell's day");
        figures.put("tidewell", HeavyDay.of(Shape.TIDEWELL, seed, regionEvents).figures());
        figures.print();
    }
}
