package hushcount.bench.faults;

import hushcount.bench.faults.judge.Judge;
import hushcount.bench.faults.judge.Judge.Ruling;
import hushcount.bench.faults.load.Nodes;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.server.settings.SettingsToml;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A {@link Rollout} under the fault checker's load. */
@Command(
        name = "upgrade",
        description =
                "Builds a next release, then upgrades to it, goes back, upgrades and finalizes, node by node under"
                        + " the fault checker's load. Exits with 1 on a violation or a missed target.")
public final class UpgradeBenchmark implements Callable<Integer> {
    private static final Instant START = Instant.parse("2026-03-05T22:00:00Z");

    @Option(names = "--nodes", description = "The cluster's size, at least 3.")
    int nodes = 3;

    @Option(names = "--rate", description = "New events a second.")
    int rate = 1000;

    @Option(names = "--untimed", description = FaultOptions.UNTIMED)
    boolean untimed;

    @Option(names = "--port", description = "The first port, instead of free ones.")
    @Nullable
    Integer port;

    @Override
    public Integer call() throws IOException, InterruptedException {
        FaultOptions options = new FaultOptions();
        options.rate = rate;
        Path work = Files.createTempDirectory("hushcount-upgrade-");
        System.err.println("The cluster and its logs are in " + work + ", which is kept after a violation.");
        String next = NextRelease.build(Path.of(System.getProperty("hushcount.root", "")), work.resolve("next"));
        Ruling ruling;
        try (LocalCluster cluster = cluster(work.resolve("cluster"), options).start();
                Nodes clients = new Nodes(cluster.directory())) {
            Trial trial = new Trial(clients, options);
            trial.history.knowsFaults = true;
            Fleet fleet = new Fleet(cluster, trial);
            Rollout rollout = new Rollout(cluster, trial, fleet, next);
            try (fleet;
                    trial) {
                try {
                    rollout.run();
                } catch (Failure e) {
                    trial.history.stalls.add(String.valueOf(e.getMessage()));
                }
                trial.finish(rollout::isWorthReading);
            }
            ruling = Judge.judge(trial.history, trial.rules, trial.keys);
            ruling.findings().examples().forEach(System.err::println);
            Scorecard scorecard = new Scorecard(trial);
            scorecard.printDisturbances();
            scorecard
                    .figures(options, ruling)
                    .put("restarts", rollout.restarts())
                    .put("max_ack_wait_s", scorecard.longestWaitSeconds())
                    .print();
        }
        if (!ruling.findings().passes(untimed)) {
            return 1;
        }
        Directories.deleteTree(work);
        return 0;
    }

    private LocalCluster.Builder cluster(Path dir, FaultOptions options) throws IOException {
        LocalCluster.Builder builder = LocalCluster.builder(dir)
                .nodes(nodes)
                .javaOptions(LocalCluster.QUICK_START)
                .settings(SettingsToml.parse("privacy.epsilon = 1e7\n" + Files.readString(options.config)))
                .testClock(START);
        return port == null ? builder : builder.port(port);
    }
}
