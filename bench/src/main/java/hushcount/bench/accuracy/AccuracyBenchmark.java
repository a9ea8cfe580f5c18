package hushcount.bench.accuracy;

import hushcount.bench.Figures;
import hushcount.generator.Shape;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the product's own caps, noise, listing and estimates over whole simulated days, without a cluster. */
@Command(
        name = "accuracy",
        description = "Measures accuracy on DP-SQLP's benchmark and on two generated days, against baselines.")
public final class AccuracyBenchmark implements Runnable {
    @Option(names = "--listeners", description = "Listeners in each day.")
    private int listeners = 10_000_000;

    @Option(names = "--seed", description = "Decides the days and the noise. The settings were chosen on seed 1.")
    private long seed = 2;

    @Override
    public void run() {
        Figures figures = new Figures();
        System.err.println("1/3 DP-SQLP's benchmark");
        SqlpComparison.run(listeners, seed, figures);
        System.err.println("2/3 the realistic day");
        new DayComparison(Shape.REALISTIC.withListeners(listeners), seed).addTo(figures);
        System.err.println("3/3 the casual day");
        figures.put("casual_day", new DayComparison(Shape.CASUAL.withListeners(listeners), seed).addTo(new Figures()));
        figures.print();
    }
}
