package hushcount.bench.speed;

import hushcount.cli.api.Failure;
import hushcount.cli.generate.Amounts;
import hushcount.cli.local.LocalCluster;
import hushcount.privacy.Parameters;
import java.io.IOException;
import picocli.CommandLine.Option;

/** The options that the speed benchmarks share. */
final class SpeedOptions {
    static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final double RATE_PER_CORE = 1_500_000 / 32.0;

    @Option(
            names = "--rate",
            converter = Amounts.Quantity.class,
            description = "Events a second, such as 400k. The default is 1.5M for every 32 cores.")
    private double rate = RATE_PER_CORE * CORES;

    @Option(names = "--hot", description = "The share of events on one key. The caps are raised so that all count.")
    private double hot;

    @Option(names = "--nodes", description = "Node processes.")
    private int nodes = 3;

    @Option(names = "--producers", description = "Java clients, which take the events in turn.")
    private int producers = 1;

    Workload workload(int minutes) {
        if (minutes < 1 || producers < 1) {
            throw new Failure("--minutes and --producers must be at least 1");
        }
        return new Workload(rate, minutes, hot, Workload.Kind.COUNTED);
    }

    int producers() {
        return producers;
    }

    int nodes() {
        return nodes;
    }

    LocalCluster.Builder cluster(Parameters parameters) throws IOException {
        return Workload.cluster(nodes, parameters);
    }
}
