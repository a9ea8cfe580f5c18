package hushcount.bench.scale;

import hushcount.bench.Figures;
import hushcount.bench.Processes;
import hushcount.cli.api.Access;
import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalNode;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.formats.Minutes;
import hushcount.server.admin.Status;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.identity.Role;
import hushcount.server.settings.Settings;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "controller",
        description = "The controller's five real nodes, and stand-ins for all the others: start-up, status, releases"
                + " and the loss of the leader. Needs Linux, where all of 127.0.0.0/8 is loopback. Takes 5 minutes.")
public final class ControllerBenchmark implements Callable<Integer> {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final int MINUTES = 2;

    @Option(names = "--nodes", description = "The cluster's size: enough for the controller's nodes to hold no shards.")
    private int nodes = 800;

    private final List<LocalNode> controllers = new ArrayList<>();
    private final List<StandInNode> standIns = new ArrayList<>();
    private final Figures figures = new Figures();

    @Override
    public Integer call() throws IOException {
        if (!Genesis.sparesController(nodes)) {
            throw new Failure("the controller's nodes would hold shards in so small a cluster; use bench/run scale");
        }
        Path root = Files.createTempDirectory("hushcount-controller");
        try {
            create(new ClusterDirectory(root));
            measure(new Api(
                    Api.httpClient(Access.caFile(root)),
                    controllers.stream().map(LocalNode::url).toList(),
                    Access.read(root).tokens().of(Role.OPERATOR)));
        } finally {
            controllers.stream().filter(LocalNode::isAlive).forEach(LocalNode::kill);
            standIns.forEach(StandInNode::close);
            Directories.deleteTree(root);
        }
        figures.print();
        return ExitCode.OK;
    }

    private void create(ClusterDirectory cluster) throws IOException {
        int port = FreePorts.find(1);
        List<NodeAddress> addresses = IntStream.range(0, nodes)
                .mapToObj(i -> new NodeAddress("n" + (i + 1), "127.0." + (1 + i / 250) + "." + (1 + i % 250), port, ""))
                .toList();
        long start = System.nanoTime();
        cluster.create(addresses, Settings.DEFAULT, null, null, false);
        figures.put("nodes", nodes).put("init_s", secondsSince(start));
        Genesis genesis = cluster.template().genesis();
        for (NodeAddress address : addresses) {
            NodeDirectory directory = cluster.node(address.id());
            if (controllers.size() < Genesis.LARGEST_CONTROLLER) {
                controllers.add(new LocalNode(directory, nodes, List.of("-XX:ActiveProcessorCount=1")));
            } else {
                standIns.add(new StandInNode(new NodeConfig(address, addresses, false, genesis), directory));
            }
        }
    }

    private void measure(Api operator) {
        long start = System.nanoTime();
        controllers.forEach(LocalNode::start);
        standIns.forEach(StandInNode::start);
        await("start", () -> standIns.stream().allMatch(node -> node.nextMinute() > 0));
        figures.put("all_have_a_view_s", secondsSince(start));
        await("settle", () -> operator.status().settled());
        figures.put("settled_s", secondsSince(start));

        start = System.nanoTime();
        Status status = operator.status();
        figures.put("status_s", secondsSince(start));
        LocalNode leader = controllers.stream()
                .filter(node -> node.id().equals(status.controller()))
                .findAny()
                .orElseThrow();
        Processes process = new Processes(List.of(leader.process()));
        List<Double> lags = new ArrayList<>(List.of(release(() -> {})));
        Duration before = process.cpu();
        while (lags.size() <= MINUTES) {
            lags.add(release(() -> {}));
        }
        figures.put("all_told_after_s", lags)
                .put("leader_cpu_s_per_minute", process.cpu().minus(before).toMillis() / 1e3 / MINUTES)
                .put("all_told_after_leader_killed_s", release(leader::kill));
    }

    /** Ends the open minute, and returns the seconds until every stand-in knows that it is published. */
    private double release(Runnable atTheEnd) {
        int minute = Minutes.of(System.currentTimeMillis());
        Deadline.sleep(Duration.ofMillis(Minutes.startMillis(minute + 1) - System.currentTimeMillis() + 1));
        atTheEnd.run();
        standIns.forEach(StandInNode::reportNow);
        await("publish", () -> standIns.stream().allMatch(node -> node.nextMinute() > minute));
        double[] lags =
                standIns.stream().mapToDouble(StandInNode::lagSeconds).sorted().toArray();
        System.err.printf(
                "The first node was told after %.3f s, and the last after %.3f s%n", lags[0], lags[lags.length - 1]);
        return lags[lags.length - 1];
    }

    private void await(String verb, BooleanSupplier done) {
        boolean happened = Deadline.after(PATIENCE).await(() -> {
            try {
                return done.getAsBoolean();
            } catch (Failure notYet) {
                return false;
            }
        });
        if (!happened) {
            controllers.forEach(node -> System.err.printf("The end of %s's log:%n%s%n", node.id(), node.logTail()));
            throw new Failure("the cluster did not " + verb);
        }
    }

    private static double secondsSince(long nanos) {
        return (System.nanoTime() - nanos) / 1e9;
    }
}
