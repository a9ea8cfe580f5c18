package hushcount.bench.scale;

import hushcount.bench.Figures;
import hushcount.bench.speed.Workload;
import hushcount.cli.api.Failure;
import hushcount.cli.generate.Amounts;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "scale",
        description =
                "Clusters of many node processes under checked load: lag, memory, messages, connections and the"
                        + " controller's work at each size. Needs 0.3 GB and a quarter of a core for each node. Takes 4 minutes a size.")
public final class ScaleBenchmark implements Callable<Integer> {
    @Option(names = "--nodes", split = ",", description = "The sizes. The last one's figures are the main ones.")
    private List<Integer> nodes = List.of(12, 48);

    @Option(names = "--rate-per-node", converter = Amounts.Quantity.class, description = "Events a second.")
    private double ratePerNode = 2_000;

    @Option(names = "--producers", description = "Clients, each with its own connections.")
    private int producers = 1;

    @Option(names = "--minutes", description = "Measured minutes, after 20 seconds of warming up.")
    private int minutes = 2;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (minutes < 1 || producers < 1) {
            throw new Failure("--minutes and --producers must be at least 1");
        }
        Figures smaller = new Figures();
        for (int size : nodes.subList(0, nodes.size() - 1)) {
            smaller.put(Integer.toString(size), measure(size));
        }
        measure(nodes.getLast()).put("other_sizes", smaller).print();
        return ExitCode.OK;
    }

    private Figures measure(int size) throws IOException, InterruptedException {
        System.err.printf("Starting %d nodes.%n", size);
        return ScaleTrial.run(size, producers, new Workload(ratePerNode * size, minutes, 0, Workload.Kind.COUNTED));
    }
}
