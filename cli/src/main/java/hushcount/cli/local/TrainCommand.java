package hushcount.cli.local;

import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.client.HushcountClient;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Quirks;
import hushcount.generator.Shape;
import hushcount.generator.Traffic;
import hushcount.generator.load.ClientSender;
import hushcount.generator.load.LoadDriver;
import hushcount.generator.load.Share;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Makes the JVM's ahead-of-time cache for nodes. journal/ledger-recovery.md has what it gains. */
@Command(
        name = "train",
        header = "Make this installation's nodes start faster.",
        description = "Runs a small temporary cluster for about two minutes, and saves the classes and profiles of one"
                + " node beside the program. Run it again after upgrading hushcount or Java.")
public final class TrainCommand implements Callable<Integer> {
    private static final int NODES = 3;
    private static final int LISTENERS = 2_000;
    private static final double EVENTS_PER_SECOND = 10_000;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            description = "How long the node is watched under load (default: 1m, which takes in a release).")
    Duration duration = Duration.ofMinutes(1);

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path cache = NodeJvm.cache().orElseThrow();
        Path folder = Objects.requireNonNull(cache.getParent());
        if (!Files.isWritable(folder)) {
            throw new Failure("cannot write to " + folder + ": run this as the user who installed hushcount");
        }
        // A node cannot record for a new cache while it uses an old one.
        for (Path file : Directories.list(folder)) {
            if (file.toString().endsWith(".aot")) {
                Files.delete(file);
            }
        }
        Path draft = folder.resolve("node.draft");
        try (LocalCluster cluster = LocalCluster.temporary()
                .nodes(NODES)
                .tls()
                .settings(SettingsToml.parse("caps.expected_events = 2500"))
                .javaOptions(LocalCluster.QUICK_START)
                .start()) {
            LocalNode trainee = cluster.nodes().getFirst();
            String recording = "-XX:AOTConfiguration=" + cluster.directory().resolve("recording");
            load(cluster, duration.dividedBy(6));
            // After a kill of all the first node leads the controller, so the cache gets that code too.
            cluster.nodes().forEach(LocalNode::kill);
            cluster.nodes().stream().skip(1).forEach(LocalNode::start);
            watchRestart(cluster, new LocalNode(trainee.directory(), NODES, List.of("-XX:AOTMode=record", recording)));
            assemble(new LocalNode(
                    trainee.directory(),
                    NODES,
                    // Without machine code, the file also fits a machine with another processor.
                    List.of(
                            "-XX:AOTMode=create",
                            recording,
                            "-XX:AOTCache=" + draft,
                            "-XX:+UnlockDiagnosticVMOptions",
                            "-XX:-AOTAdapterCaching")));
        }

        Directories.sync(draft);
        Directories.move(draft, cache);
        System.out.println("Nodes that start from now on use " + cache + ".");
        return 0;
    }

    /** The JVM writes its recording as it exits. */
    private void watchRestart(LocalCluster cluster, LocalNode node) throws IOException, InterruptedException {
        node.start();
        cluster.awaitReady(node);
        load(cluster, duration);
        Api api = cluster.api(node, Role.OPERATOR);
        for (String path : List.of("/v1/status", "/metrics", "/v1/top", "/v1/counts?track=a&region=SE")) {
            var _ = api.get(path);
        }
        node.process().destroy();
        node.onExit().join();
    }

    /** With its options the JVM only turns the recording into a cache, and runs no node. */
    private static void assemble(LocalNode jvm) {
        jvm.start();
        if (jvm.onExit().join() != 0) {
            throw new Failure("Java could not make its cache:\n" + jvm.logTail());
        }
    }

    private static void load(LocalCluster cluster, Duration length) throws IOException, InterruptedException {
        Model model = new Model(Shape.TIDEWELL.withListeners(LISTENERS), 1);
        try (HushcountClient client = cluster.client().oneOff().connect()) {
            Instant start = Instant.now();
            Traffic traffic =
                    new Traffic(model, Pace.steady(EVENTS_PER_SECOND, length), Quirks.USUAL, start.toEpochMilli());
            try (var _ = LoadDriver.start(traffic, Share.ALL, 1, start, () -> new ClientSender(client, model))) {
                Deadline.sleep(length);
            } finally {
                client.abort();
            }
        }
    }
}
