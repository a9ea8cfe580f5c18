package hushcount.bench.scale;

import hushcount.bench.Figures;
import hushcount.simulation.shuffle.ShuffleCluster;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "shuffle",
        description = "What carrying rows from every ledger to every counter costs a node in a minute, directly or in"
                + " two hops. The feed is real, and the machines are simulated.")
public final class ShuffleBenchmark implements Callable<Integer> {
    private static final int WARM_SECONDS = 70;

    @Option(names = "--nodes", description = "The cluster's size, a multiple of 3.")
    private int nodes = 48;

    @Option(names = "--cell-size", description = "A multiple of 3. Without it, rows go directly.")
    private @Nullable Integer cellSize;

    @Option(names = "--rate", description = "Events a second for each node.")
    private int rate = 1_000;

    @Override
    public Integer call() {
        ShuffleCluster.run(new ShuffleCluster.Shape(nodes, cellSize == null ? nodes : cellSize, rate), this::measure)
                .print();
        return ExitCode.OK;
    }

    private Figures measure(ShuffleCluster cluster) throws IOException, InterruptedException {
        cluster.runUntil(WARM_SECONDS);
        double messages = cluster.messages();
        double busySeconds = cluster.busySeconds();
        cluster.runUntil(WARM_SECONDS + 60);
        return new Figures()
                .put("nodes", nodes)
                .put("messages_per_node_s", (cluster.messages() - messages) / 60)
                .put("cpu_ms_per_node_s", (cluster.busySeconds() - busySeconds) * 1000 / 60)
                .put("peers_per_node", cluster.mostPeers())
                .put("lag_s", cluster.lagSeconds(1));
    }
}
