package hushcount.bench.fleet;

import hushcount.cli.api.Deadline;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.server.config.Role;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "day",
        description = "A whole day and the next midnight on a test clock, at default settings. Alone, it runs a"
                + " scaled-down day on a local cluster and destroys a node at noon. The subcommands run it on any.",
        subcommands = {DayProducer.class, DayConductor.class, DayReport.class})
public final class DayBenchmark implements Callable<Integer> {
    @Option(names = "--scale", description = "The share of the full listeners and tracks.")
    private double scale = 0.01;

    @Option(names = "--nodes", description = "Node processes.")
    private int nodes = 4;

    @Option(names = "--minute-ms", description = "The least real time that a minute takes.")
    private int minuteMillis = 150;

    @Override
    public Integer call() throws IOException {
        try (LocalCluster cluster = LocalCluster.temporary()
                .nodes(nodes)
                .tls()
                .testClock(DayLoad.MIDNIGHT.minusSeconds(60))
                .start()) {
            cluster.awaitSettled();
            Path out = cluster.directory().resolve("results");
            List<String> shared = List.of("--dir=" + cluster.directory(), "--out=" + out, "--scale=" + scale);
            List<CompletableFuture<Integer>> producers = Stream.of("0/2", "1/2")
                    .map(share -> start(new DayProducer(), shared, "--producer=" + share))
                    .toList();
            CompletableFuture<Integer> conductor = start(new DayConductor(), shared, "--minute-ms=" + minuteMillis);
            destroyAtNoon(cluster, conductor);
            if (conductor.join() != 0) {
                cluster.nodes().forEach(node -> System.err.printf("%s's log:%n%s%n", node.id(), node.logTail()));
                return conductor.join();
            }
            producers.forEach(CompletableFuture::join);
            return new CommandLine(new DayReport()).execute(out.toString());
        }
    }

    private static CompletableFuture<Integer> start(Callable<Integer> command, List<String> shared, String own) {
        String[] arguments = Stream.concat(shared.stream(), Stream.of(own)).toArray(String[]::new);
        return CompletableFuture.supplyAsync(
                () -> new CommandLine(command).execute(arguments),
                task -> Thread.ofPlatform().daemon().start(task));
    }

    private static void destroyAtNoon(LocalCluster cluster, CompletableFuture<Integer> conductor) throws IOException {
        LocalNode victim = cluster.nodes().getLast();
        while (!conductor.isDone()
                && !Analyst.isPublished(
                        cluster.api(victim, Role.ANALYST).get("/v1/releases/latest"),
                        DayLoad.SPAN.minute(DayLoad.DAY_MINUTES / 2))) {
            Deadline.sleep(Duration.ofSeconds(1));
        }
        victim.kill();
        Directories.deleteTree(victim.directory().data());
    }
}
