package hushcount.cli.plan;

import hushcount.cli.api.Failure;
import hushcount.cli.generate.Amounts;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What the cost depends on, and a sample of listeners cannot tell. */
final class CostOptions {
    @Option(names = "--node-memory", paramLabel = "GIB", description = "Each node's memory (default: 16).")
    int nodeGib = 16;

    @Option(names = "--node-cores", paramLabel = "N", description = "Each node's cores (default: 4).")
    int nodeCores = 4;

    @Option(
            names = "--node-disk",
            paramLabel = "GIB",
            description = "Each node's disk (default: as large as is needed).")
    @Nullable
    Integer nodeDiskGib;

    @Option(
            names = "--peak",
            paramLabel = "N",
            converter = Amounts.Quantity.class,
            description = "The most events a second, spikes included (default: the busiest hour's mean).")
    @Nullable
    Double peak;

    @Option(
            names = "--keys",
            paramLabel = "N",
            converter = Amounts.Quantity.class,
            description = "The distinct keys of a day, the rollups' included (default: 8 for each listener).")
    @Nullable
    Double keys;

    void check() {
        if (nodeGib < 4 || nodeCores < 1) {
            throw Failure.misuse("a node needs a --node-memory of at least 4, and at least one core");
        }
        if (nodeDiskGib != null && nodeDiskGib < 8) {
            throw Failure.misuse("a node needs a --node-disk of at least 8");
        }
    }
}
