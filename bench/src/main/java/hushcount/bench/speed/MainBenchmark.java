package hushcount.bench.speed;

import hushcount.bench.Figures;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "main",
        description =
                "A local cluster at default settings under open-loop load, with every event counted. It fails if a"
                        + " count is wrong. Takes about 5 minutes.")
public final class MainBenchmark implements Callable<Integer> {
    @Mixin
    private SpeedOptions options = new SpeedOptions();

    @Option(names = "--minutes", description = "Measured minutes, after 20 seconds of warming up.")
    private int minutes = 3;

    @Option(names = "--quick", description = "Check the measured minutes only: skip the last one and the exact run.")
    private boolean quick;

    @Option(names = "--probe", description = "Also time look-ups under the load, and a node's restart after it.")
    private boolean probe;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Workload workload = options.workload(minutes);
        Figures figures;
        try (ClusterTrial trial = ClusterTrial.start(options, workload)) {
            LookUpWatch lookUps = probe ? trial.watchLookUps() : null;
            figures = trial.measure(ClusterTrial.Route.JAVA_CLIENT);
            if (lookUps != null) {
                figures.put("look_ups", lookUps.figures()).put("restart", trial.timeRestart());
            }
            if (!quick) {
                System.err.println("Checking exact counts on a cluster without noise, and then the last minute.");
                figures.put("checked_exactly", ClusterTrial.checkExactly(options, workload))
                        .put("checked_at_end", trial.checkLastMinute());
            }
        }
        figures.put("offered_per_s", workload.eventsPerSecond())
                .put("cores", SpeedOptions.CORES)
                .print();
        return ExitCode.OK;
    }
}
