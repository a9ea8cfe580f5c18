package hushcount.bench.fleet;

import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.local.FreePorts;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.Hosts;
import hushcount.env.Environment;
import hushcount.generator.load.Share;
import hushcount.server.identity.NodeAddress;
import hushcount.server.settings.SettingsToml;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "recovery",
        description = "The waits after faults, with heavy listeners and under load. Alone, it runs local nodes on one"
                + " core each. The subcommands run it on separate machines, which must all get the same options before"
                + " the subcommand's name.")
public final class RecoveryBenchmark implements Callable<Integer> {
    /** A host's node outlives the timetable by this much, for the check of the counts. */
    private static final Duration AFTERWARDS = Duration.ofMinutes(6);

    @Mixin
    private RecoveryPlan plan = new RecoveryPlan();

    @Mixin
    private RecoveryDriver driver = new RecoveryDriver();

    @Option(names = "--launcher", description = "The program that the nodes run, such as a release archive's.")
    private Path launcher = Path.of(System.getProperty("hushcount.root", ""), "bin", "hushcount");

    @Option(names = "--out", description = "The folder for the nodes' logs.")
    private Path out = Path.of("target", "recovery");

    @Option(names = "--cores", split = ",", description = "For local nodes: the core of each (default: from 0 on).")
    private List<Integer> cores = List.of();

    @Option(names = "--memory-mib", description = "For local nodes: the memory of each.")
    private long memoryMebibytes = 4096;

    @Command(name = "settings", description = "Prints the settings for 'hushcount init'.")
    void settings() {
        System.out.print(RecoveryPlan.SETTINGS);
    }

    @Command(name = "host", description = "Runs this machine's node, and strikes it when the timetable says so.")
    void host(
            @Option(names = "--start", required = true, description = "A whole minute.") Instant start,
            @Option(names = "--node", required = true, description = "Its number, from 0.") int node,
            @Option(names = "--dir", required = true, description = "The node's folder.") Path folder,
            @Option(names = "--drop-caches", description = "Empty the page cache in a power cut. Takes root.")
                    boolean dropsCaches)
            throws IOException {
        var launch = new ProcessBuilder(launcher.toString(), "node", "--bind=0.0.0.0", "--dir=" + folder);
        try (var own = new ScheduledNode(RecoveryWatch.nameOf(node), launch, out, dropsCaches)) {
            own.follow(plan.actions(node, start));
            Deadline.sleepUntil(plan.end(start).plus(AFTERWARDS));
        }
    }

    @Command(name = "drive", description = "Loads the cluster from now on, and reports. It needs a core for each node.")
    int drive(
            @Option(names = "--start", required = true, description = "A whole minute.") Instant start,
            @Mixin Connection connection)
            throws IOException, InterruptedException, ExecutionException {
        Clients.connect(connection, Share.ALL).close();
        return driver.drive(connection, plan, start);
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (plan.nodes < 3 || (!cores.isEmpty() && cores.size() != plan.nodes)) {
            throw Failure.misuse("it takes at least 3 nodes, and --cores must name one core for each");
        }
        Path folder = Files.createTempDirectory("hushcount-recovery-");
        List<ScheduledNode> nodes = new ArrayList<>();
        try {
            new ClusterDirectory(folder)
                    .create(localAddresses(), SettingsToml.parse(RecoveryPlan.SETTINGS), null, null, false);
            Instant start = Instant.now().plusSeconds(30).truncatedTo(ChronoUnit.MINUTES);
            for (int node = 0; node < plan.nodes; node++) {
                nodes.add(startLocally(folder, node, start));
            }
            return drive(start, CommandLine.populateCommand(new Connection(), "--dir=" + folder));
        } finally {
            nodes.forEach(ScheduledNode::close);
            Directories.deleteTree(folder);
        }
    }

    private List<NodeAddress> localAddresses() {
        int firstPort = FreePorts.find(plan.nodes);
        return IntStream.range(0, plan.nodes)
                .mapToObj(node -> new NodeAddress(
                        RecoveryWatch.nameOf(node), Hosts.LOOPBACK, firstPort + node * Hosts.PORTS_APART, ""))
                .toList();
    }

    private ScheduledNode startLocally(Path cluster, int node, Instant start) throws IOException {
        String name = RecoveryWatch.nameOf(node);
        String core = String.valueOf(cores.isEmpty() ? node : cores.get(node));
        Path folder = cluster.resolve("nodes").resolve(name);
        var launch = new ProcessBuilder("taskset", "-c", core, launcher.toString(), "node", "--dir=" + folder);
        String memory = "-Xmx%dm -D%s=%d"
                .formatted(Math.max(768, memoryMebibytes / 4), Environment.MEMORY_PROPERTY, memoryMebibytes << 20);
        launch.environment().merge("HUSHCOUNT_JAVA_OPTS", memory, (given, own) -> own + " " + given);
        var started = new ScheduledNode(name, launch, out, false);
        Thread.ofPlatform().daemon().start(() -> {
            try {
                started.follow(plan.actions(node, start));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return started;
    }
}
