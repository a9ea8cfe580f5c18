package hushcount.bench.day;

import hushcount.bench.Figures;
import hushcount.bench.fleet.RunFiles;
import hushcount.cli.api.Failure;
import hushcount.cli.generate.Amounts;
import hushcount.cli.local.LocalCluster;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "day",
        description = "Whole days and the midnight after them, on a test clock. Alone, it runs a scaled-down day with"
                + " faults on a local cluster. The subcommands run it on any.",
        subcommands = {DayProducer.class, DayConductor.class, DayAwait.class, DayReport.class})
public final class DayBenchmark implements Callable<Integer> {
    private static final int ZONES = 3;

    @Option(names = "--scale", description = "The share of the full listeners and tracks.")
    private String scale = "0.0002";

    @Option(names = "--shape", description = "A shape of 'hushcount generate'.")
    private String shape = "tidewell-fans";

    @Option(names = "--days", description = "Whole days. The faults strike on the last.")
    private int days = 1;

    @Option(names = "--config", description = "Settings. Without it, the defaults and the shape's expected events.")
    private @Nullable Path config;

    @Option(names = "--nodes", description = "Node processes, in three zones.")
    private int nodes = 6;

    @Option(names = "--minute-ms", description = "The least real time that a minute takes.")
    private int minuteMillis = 500;

    @Option(names = "--rate", description = "The most events in a real second.")
    private String rate = "200k";

    @Option(names = "--without", split = ",", description = "Faults to leave out: ${COMPLETION-CANDIDATES}.")
    private Set<DayFault> without = EnumSet.noneOf(DayFault.class);

    @Option(names = "--cut", converter = Amounts.Length.class, description = "How long the zone is cut off.")
    private Duration cutLength = Duration.ofMinutes(2);

    @Override
    public Integer call() throws IOException {
        List<DayFault> faults = Stream.of(DayFault.values())
                .filter(fault -> !without.contains(fault))
                .toList();
        if (nodes < 2 * ZONES && (faults.contains(DayFault.DESTROY) || faults.contains(DayFault.CUT))) {
            throw new Failure("fewer than " + 2 * ZONES + " nodes need --without destroy,cut");
        }
        try (LocalCluster cluster = LocalCluster.temporary()
                .nodes(nodes)
                .zones(ZONES)
                .tls()
                .settings(SettingsToml.parse(config == null ? defaultSettings() : Files.readString(config)))
                .testClock(Instant.parse(DayLoad.CLOCK_START))
                .start()) {
            try {
                return run(cluster, faults);
            } catch (Failure failure) {
                cluster.nodes().forEach(node -> System.err.printf("%s's log:%n%s%n", node.id(), node.logTail()));
                throw failure;
            }
        }
    }

    private String defaultSettings() {
        return "caps.expected_events = "
                + Math.round(new Amounts.ShapeName().convert(shape).eventsPerListener());
    }

    private int run(LocalCluster cluster, List<DayFault> faults) throws IOException {
        cluster.awaitSettled();
        for (DayFault fault : faults) {
            fault.prepare(cluster);
        }
        Path out = cluster.directory().resolve("results");
        String dir = "--dir=" + cluster.directory();
        List<String> shared = List.of(
                dir,
                "--out=" + out,
                "--scale=" + scale,
                "--shape=" + shape,
                "--days=" + days,
                "--conductor=http://127.0.0.1:" + freePort());
        List<CompletableFuture<Integer>> producers = Stream.of("0/2", "1/2")
                .map(share -> start(new DayProducer(), shared, "--producer=" + share))
                .toList();
        CompletableFuture<Integer> conductor =
                start(new DayConductor(), shared, "--rate=" + rate, "--minute-ms=" + minuteMillis);
        for (DayFault fault : faults) {
            CompletableFuture<Integer> due =
                    start(new DayAwait(), List.of(dir), String.valueOf(24 * (days - 1) + fault.hour));
            CompletableFuture.anyOf(due, conductor).join();
            if (conductor.isDone() || due.join() != 0) {
                throw new Failure("the run ended before the cluster was ready for the fault " + fault);
            }
            System.err.println("fault: " + fault);
            fault.strike(cluster, cutLength);
        }
        if (conductor.join() != 0) {
            throw new Failure("the conductor gave up");
        }
        producers.forEach(CompletableFuture::join);
        return DayReport.print(new RunFiles(out), new Figures().put("faults", faults));
    }

    private static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0)) {
            return socket.getLocalPort();
        }
    }

    private static CompletableFuture<Integer> start(Callable<Integer> command, List<String> shared, String... own) {
        String[] arguments = Stream.concat(shared.stream(), Stream.of(own)).toArray(String[]::new);
        return CompletableFuture.supplyAsync(
                () -> new CommandLine(command).execute(arguments),
                task -> Thread.ofPlatform().daemon().start(task));
    }
}
