package hushcount.bench.speed;

import hushcount.bench.Figures;
import hushcount.cli.api.Failure;
import hushcount.cli.generate.Amounts;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.client.HushcountClient;
import hushcount.generator.Pace;
import hushcount.generator.Traffic;
import hushcount.generator.load.ClientSender;
import hushcount.generator.load.LoadDriver;
import hushcount.generator.load.Score;
import hushcount.generator.load.Share;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Goodput counts an event once its whole batch has verdicts, as an application does. One stuck shard thus brings it to nothing. */
@Command(
        name = "overload",
        description =
                "The goodput of local nodes at several offered rates, each on a fresh cluster. It fails if a count is"
                        + " wrong. Takes about 2 minutes for each rate.")
public final class OverloadBenchmark implements Callable<Integer> {
    private static final Duration WARM_UP = Duration.ofSeconds(30);
    private static final Duration STRETCH = Duration.ofSeconds(10);
    private static final Duration LONGEST_DRAIN = Duration.ofMinutes(3);
    private static final double HOT_SHARE = 1 / 3.0;
    private static final int CLIENT_BYTES = 4 << 20;

    @Option(
            names = "--rates",
            split = ",",
            converter = Amounts.Quantity.class,
            defaultValue = "400k,600k,1.2M,2.4M",
            description =
                    "Events a second. The first should be about the peak, and the nodes warm up at a third of it.")
    private List<Double> rates = List.of();

    @Option(
            names = "--node-cores",
            split = ",",
            defaultValue = "1,2,3",
            description = "A node is pinned to each, with taskset. Name a core twice for two slow nodes.")
    private List<String> nodeCores = List.of();

    @Option(names = "--producers", description = "Java clients, each with a thread of its own.")
    private int producers = 48;

    @Option(names = "--minutes", description = "Measured minutes at each rate.")
    private int minutes = 1;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (minutes < 1 || producers < 1) {
            throw new Failure("--minutes and --producers must be at least 1");
        }
        List<Figures> points = new ArrayList<>();
        for (double rate : rates) {
            points.add(measure(new Workload(rate, minutes, HOT_SHARE, Workload.Kind.COUNTED)));
            System.err.println(points.getLast().json());
        }
        new Figures().put("points", points.stream().map(Figures::json).toList()).print();
        return ExitCode.OK;
    }

    private Figures measure(Workload workload) throws IOException, InterruptedException {
        List<HushcountClient> clients = new ArrayList<>();
        try (LocalCluster cluster =
                Workload.cluster(nodeCores.size(), workload.parameters()).start()) {
            pin(cluster);
            while (clients.size() < producers) {
                clients.add(cluster.client().memoryBytes(CLIENT_BYTES).connect());
            }
            return drive(cluster, clients.iterator(), workload);
        } finally {
            clients.forEach(HushcountClient::abort);
        }
    }

    /** A node sizes its threads by the cores that it has at its start. */
    private void pin(LocalCluster cluster) {
        cluster.awaitSettled();
        cluster.nodes().forEach(LocalNode::kill);
        for (int node = 0; node < nodeCores.size(); node++) {
            cluster.nodes().get(node).startUnder(List.of("taskset", "-c", nodeCores.get(node)));
        }
        cluster.awaitSettled();
    }

    private Figures drive(LocalCluster cluster, Iterator<HushcountClient> clients, Workload workload) {
        Instant begin = Instant.now();
        Duration end = WARM_UP.plusMinutes(minutes);
        Traffic traffic = workload.traffic(
                new Pace(List.of(
                        new Pace.Stage(rates.getFirst() / 3, WARM_UP),
                        new Pace.Stage(workload.eventsPerSecond(), end.minus(WARM_UP)))),
                begin);
        LagWatch lags = new LagWatch(cluster, cluster.nodes(), begin.plus(WARM_UP), minutes);
        LoadDriver driver = LoadDriver.start(
                traffic, Share.ALL, producers, begin, () -> new ClientSender(clients.next(), traffic.model()));
        List<Long> goodputs;
        try (driver) {
            goodputs = goodputsUntil(end, driver);
        }
        if (!driver.awaitUntil(end.plus(LONGEST_DRAIN))) {
            throw new Failure("events still had no verdict " + LONGEST_DRAIN.toSeconds() + " s after the load");
        }
        double drainSeconds = driver.age().minus(end).toMillis() / 1e3;
        return new Figures()
                .put("offered_per_s", workload.eventsPerSecond())
                .put(
                        "goodput_per_s",
                        goodputs.stream().mapToLong(Long::longValue).sum() / goodputs.size())
                .put("worst_10s_per_s", Collections.min(goodputs))
                .put("drain_s", drainSeconds)
                .put("lags_s", lags.seconds())
                .put("checked", CountCheck.run(cluster.api(Role.ANALYST), driver.tally(), lags.minutes()));
    }

    /** One for each stretch after the warm-up, in events a second. */
    private static List<Long> goodputsUntil(Duration end, LoadDriver driver) {
        List<Long> goodputs = new ArrayList<>();
        driver.awaitUntil(WARM_UP);
        Score last = driver.score();
        for (Duration age = WARM_UP.plus(STRETCH); age.compareTo(end) <= 0; age = age.plus(STRETCH)) {
            driver.awaitUntil(age);
            Score now = driver.score();
            Score stretch = now.since(last);
            System.err.println(stretch.describe());
            goodputs.add(Math.round(stretch.perSecond(stretch.acknowledged())));
            last = now;
        }
        return goodputs;
    }
}
