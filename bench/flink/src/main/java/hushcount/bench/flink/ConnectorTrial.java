package hushcount.bench.flink;

import hushcount.generator.load.Tally;
import hushcount.bench.speed.CountCheck;
import java.time.temporal.ChronoUnit;
import hushcount.bench.Processes;
import hushcount.bench.speed.FlinkOrder;
import hushcount.bench.speed.LagWatch;
import hushcount.bench.speed.Window;
import hushcount.bench.speed.Workload;
import hushcount.cli.Main;
import hushcount.cli.api.Access;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.formats.Json;
import hushcount.generator.Event;
import hushcount.generator.EventLines;
import hushcount.generator.Model;
import hushcount.generator.Traffic;
import hushcount.generator.load.LoadDriver;
import hushcount.generator.load.Sender;
import hushcount.generator.load.Share;
import hushcount.server.identity.Role;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Feeds a hushcount cluster from a topic of JSON records, through {@code hushcount send --kafka}, and prints the
 * figures. Events per CPU-second are over the nodes and the connector: the topic is there whether or not hushcount
 * reads it.
 */
public final class ConnectorTrial {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private ConnectorTrial() {}

    public static void main(String[] args) {
        FlinkOrder order = Json.MAPPER.readValue(args[0], FlinkOrder.class);
        Workload workload = order.workload();
        List<Process> connectors = new ArrayList<>();
        int exitCode = 0;
        try (KafkaFeed topic = new KafkaFeed(Path.of(order.scratch()));
                LocalCluster cluster =
                        Workload.cluster(order.nodes(), workload.parameters()).start()) {
            cluster.awaitSettled();
            while (connectors.size() < order.nodes()) {
                connectors.add(startConnector(topic, cluster));
                Runtime.getRuntime().addShutdownHook(new Thread(connectors.getLast()::destroyForcibly));
            }
            measure(workload, topic, cluster, connectors);
        } catch (Exception e) {
            System.err.println("The connector's trial failed: " + Failure.describe(e));
            exitCode = 1;
        }
        System.exit(exitCode);
    }

    /** With the JVM options that {@code bin/hushcount} gives it. */
    private static Process startConnector(KafkaFeed topic, LocalCluster cluster) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseParallelGC",
                "-Xmx1g",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "send",
                "--json"));
        command.addAll(topic.connectorOptions());
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment()
                .putAll(Map.of(
                        "HUSHCOUNT_URL",
                                cluster.urls().stream().map(URI::toString).collect(Collectors.joining(",")),
                        "HUSHCOUNT_TOKEN", cluster.token(Role.INGEST),
                        "HUSHCOUNT_CA", String.valueOf(Access.caFile(cluster.directory()))));
        return builder.start();
    }

    private static void measure(Workload workload, KafkaFeed topic, LocalCluster cluster, List<Process> connectors)
            throws IOException {
        Instant begin = Instant.now();
        Traffic traffic = workload.traffic(begin);
        LagWatch lags = new LagWatch(cluster, cluster.nodes(), begin.plus(Workload.WARM_UP), workload.minutes());
        Processes ours = new Processes(Stream.concat(
                        cluster.nodes().stream().map(LocalNode::process),
                        connectors.stream().map(Process::toHandle))
                .toList());
        int threads = LoadDriver.threadsFor(workload.eventsPerSecond());
        Headroom headroom = new Headroom(topic);
        CompletableFuture<Long> doneAtStart = committedAfter(Workload.WARM_UP, topic);
        CompletableFuture<Long> doneAtEnd = committedAfter(workload.end(), topic);
        try (LoadDriver driver = LoadDriver.start(
                traffic, Share.ALL, threads, begin, () -> jsonSender(topic, headroom, traffic.model()))) {
            Window window = Window.measure(driver, workload, ours);
            long produced = driver.score().acknowledged();
            long unread = produced - topic.committedByConnector();
            boolean caughtUp = Deadline.after(PATIENCE).await(() -> topic.committedByConnector() == produced);
            long counted = 0;
            long duplicates = 0;
            for (Process connector : connectors) {
                connector.toHandle().destroy();
                JsonNode totals = Json.MAPPER.readTree(connector.getInputStream());
                counted += totals.required("counted").asLong();
                duplicates += totals.required("duplicate").asLong();
            }
            // After a stall, an event whose first answer was lost is known only as a duplicate.
            if (!caughtUp || counted > produced || counted + duplicates < produced) {
                throw new Failure("of %,d events the cluster counted %,d and took %,d for duplicates"
                        .formatted(produced, counted, duplicates));
            }
            if (counted < produced) {
                requirePublished(cluster, driver.tally(), begin);
            }
            // The producer may be seconds ahead of what the measured minutes have paid for.
            long judged = doneAtEnd.join() - doneAtStart.join();
            window.figures()
                    .put("events_per_cpu_s", judged / (window.serverCpu().toNanos() / 1e9))
                    .put("acknowledged_per_s", window.score().perSecond(judged))
                    .put("unread_at_end", unread)
                    .put("not_reported_as_counted", produced - counted)
                    .put("duplicates", duplicates)
                    .put("max_lag_s", Collections.max(lags.seconds()))
                    .print();
        }
    }

    /** Only the published counts tell a lost answer's duplicate from a false one. The topic's tally knows no counted minutes. */
    private static void requirePublished(LocalCluster cluster, List<Tally.Row> tally, Instant begin) {
        Instant last = Instant.now().truncatedTo(ChronoUnit.MINUTES);
        if (last.truncatedTo(ChronoUnit.DAYS).isAfter(begin)) {
            throw new Failure("duplicates cannot be checked in a trial that passes midnight UTC");
        }
        cluster.awaitPublished(last);
        List<Tally.Row> byThen = tally.stream()
                .map(row -> new Tally.Row(last, row.track(), row.region(), row.count()))
                .toList();
        CountCheck.run(cluster.api(Role.ANALYST), byThen, List.of(last));
    }

    private static CompletableFuture<Long> committedAfter(Duration wait, KafkaFeed topic) {
        return CompletableFuture.supplyAsync(
                topic::committedByConnector, CompletableFuture.delayedExecutor(wait.toNanos(), TimeUnit.NANOSECONDS));
    }

    /** Holds the producer back when the cluster is slower, as the Java client would. Or the brokers would delete unread records. */
    private static final class Headroom {
        /** All of it may be in the partitions of one connector. */
        private static final long MOST_UNREAD_BYTES = KafkaFeed.RETAINED_BYTES / 4;

        private final KafkaFeed topic;
        private long offered;
        private long committed;

        Headroom(KafkaFeed topic) {
            this.topic = topic;
        }

        /** All records have the same length. */
        synchronized void await(int records, int recordBytes) {
            offered += records;
            long needed = offered - MOST_UNREAD_BYTES / recordBytes;
            if (committed < needed && !Deadline.after(PATIENCE).await(() -> hasCommitted(needed))) {
                throw new Failure("the connectors have stopped committing");
            }
        }

        private synchronized boolean hasCommitted(long records) {
            committed = topic.committedByConnector();
            return committed >= records;
        }
    }

    private static Sender jsonSender(Feed topic, Headroom headroom, Model model) {
        EventLines lines = new EventLines(model, EventLines.Format.NDJSON);
        List<byte[]> records = new ArrayList<>();
        return new Sender() {
            @Override
            public void add(Event event) {
                records.add(lines.line(event).clone());
            }

            @Override
            public CompletableFuture<Verdicts> send() throws InterruptedException {
                byte[][] batch = records.toArray(byte[][]::new);
                records.clear();
                headroom.await(batch.length, lines.lineLength());
                return topic.offerAsCounted(batch);
            }
        };
    }
}
