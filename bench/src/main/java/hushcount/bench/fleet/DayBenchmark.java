package hushcount.bench.fleet;

import hushcount.bench.Figures;
import hushcount.bench.Latest;
import hushcount.bench.Processes;
import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.server.identity.Role;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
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
    private static final int NOON = DayLoad.DAY_MINUTES / 2;
    private static final int RESTART_MINUTE = DayLoad.DAY_MINUTES - 10;
    private static final Duration RESTART_PATIENCE = Duration.ofMinutes(3);

    @Option(names = "--scale", description = "The share of the full listeners and tracks.")
    private double scale = 0.0002;

    @Option(names = "--shape", description = "A shape of 'hushcount generate'.")
    private String shape = "tidewell";

    @Option(names = "--nodes", description = "Node processes.")
    private int nodes = 4;

    @Option(names = "--minute-ms", description = "The least real time that a minute takes.")
    private int minuteMillis = 150;

    @Option(names = "--restart", description = "Destroy no node, but kill one at 23:50 and time its restart.")
    private boolean restart;

    @Override
    public Integer call() throws IOException {
        if (nodes < 3 && !restart) {
            throw new Failure("fewer than 3 nodes cannot lose one: add --restart");
        }
        try (LocalCluster cluster = LocalCluster.temporary()
                .nodes(nodes)
                .tls()
                .testClock(DayLoad.MIDNIGHT.minusSeconds(60))
                .start()) {
            cluster.awaitSettled();
            Path out = cluster.directory().resolve("results");
            List<String> shared = List.of(
                    "--dir=" + cluster.directory(),
                    "--out=" + out,
                    "--scale=" + BigDecimal.valueOf(scale).toPlainString(),
                    "--shape=" + shape);
            List<CompletableFuture<Integer>> producers = Stream.of("0/2", "1/2")
                    .map(share -> start(new DayProducer(), shared, "--producer=" + share))
                    .toList();
            CompletableFuture<Integer> conductor = start(new DayConductor(), shared, "--minute-ms=" + minuteMillis);
            Figures figures = new Figures();
            LocalNode victim = cluster.nodes().getLast();
            if (reach(restart ? RESTART_MINUTE : NOON, cluster.api(victim, Role.ANALYST), conductor)) {
                if (restart) {
                    figures.put("restart", timeRestart(cluster, victim));
                } else {
                    victim.kill();
                    Directories.deleteTree(victim.directory().data());
                }
            }
            if (conductor.join() != 0) {
                cluster.nodes().forEach(node -> System.err.printf("%s's log:%n%s%n", node.id(), node.logTail()));
                return conductor.join();
            }
            producers.forEach(CompletableFuture::join);
            return DayReport.print(new RunFiles(out), figures);
        }
    }

    private static CompletableFuture<Integer> start(Callable<Integer> command, List<String> shared, String own) {
        String[] arguments = Stream.concat(shared.stream(), Stream.of(own)).toArray(String[]::new);
        return CompletableFuture.supplyAsync(
                () -> new CommandLine(command).execute(arguments),
                task -> Thread.ofPlatform().daemon().start(task));
    }

    /** Returns false if the conductor stopped before this minute was published. */
    private static boolean reach(int minute, Api node, CompletableFuture<Integer> conductor) {
        while (!conductor.isDone() && !Latest.hasReached(Latest.ask(node), DayLoad.SPAN.minute(minute))) {
            Deadline.sleep(Duration.ofMillis(200));
        }
        return !conductor.isDone();
    }

    /** Until it serves a chart, which other copies may help with, and until all its own have caught up. */
    private static Figures timeRestart(LocalCluster cluster, LocalNode node) {
        Api api = cluster.api(node, Role.OPERATOR);
        node.kill();
        long began = System.nanoTime();
        node.start();
        await(api, "/v1/top?n=1", _ -> true);
        Figures figures = new Figures().put("serves_s", (System.nanoTime() - began) / 1e9);
        // Until it is ready, the controller may still go by what the killed process last reported.
        await(api, "/readyz", _ -> true);
        await(
                api,
                "/v1/status",
                status -> status.json().required("nodes").findValuesAsString("state").stream()
                        .allMatch("up"::equals));
        Duration cpu = Processes.of(node.process()).cpu();
        return figures.put("caught_up_s", (System.nanoTime() - began) / 1e9).put("cpu_s", cpu.toMillis() / 1e3);
    }

    private static void await(Api node, String path, Predicate<Api.Response> wanted) {
        if (!Deadline.after(RESTART_PATIENCE)
                .await(() -> Nodes.tryOnce(node, api -> api.get(path))
                        .filter(answer -> answer.status() == 200 && wanted.test(answer))
                        .isPresent())) {
            throw new Failure("the restarted node still fails " + path);
        }
    }
}
