package hushcount.cli.local;

import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.CreationOptions;
import hushcount.cli.setup.Hosts;
import hushcount.formats.Json;
import hushcount.server.admin.Status;
import hushcount.server.identity.Ceiling;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Role;
import hushcount.server.settings.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        header = "Run a cluster on this machine.",
        description = "Runs one process for each node until Ctrl-C or SIGTERM, and resumes what DIR holds. Once the"
                + " cluster serves, DIR/cluster.json has its addresses and tokens, and the command that starts each"
                + " node. A node that dies is not restarted.",
        footer = {"", "Example:", "  hushcount up --dir local", "  hushcount send --dir local events.ndjson"},
        sortOptions = false)
public final class UpCommand implements Callable<Integer> {
    private static final int DEFAULT_NODES = 3;
    private static final int UNAUTHORIZED = 401;
    private static final Duration BETWEEN_QUESTIONS = Duration.ofSeconds(1);

    /** Resuming a large day takes as long as it takes, and giving up would only start it over. */
    private static final Duration START_PATIENCE = Duration.ofDays(1);

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where the cluster keeps its files.")
    Path dir = Path.of("");

    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes (default: 3).")
    @Nullable
    Integer nodes;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "The first node's HTTP port (default: 7700). Each further node's is 10 higher.")
    @Nullable
    Integer port;

    @Mixin
    CreationOptions creation = new CreationOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Settings settings = creation.settings();
        ClusterDirectory directory = new ClusterDirectory(dir);
        if (directory.exists()) {
            explainResuming(directory.template().genesis(), settings);
        }
        try (LocalCluster cluster = LocalCluster.builder(dir)
                .nodes(nodes == null ? DEFAULT_NODES : nodes)
                .port(port == null ? Hosts.DEFAULT_PORT : port)
                .settings(settings)
                .ceiling(creation.ceiling())
                .testClock(creation.testClock())
                .patience(START_PATIENCE)
                .start()) {
            for (LocalNode node : cluster.nodes()) {
                System.out.printf("%s  %s  pid %d  log %s%n", node.id(), node.url(), node.pid(), node.log());
            }
            cluster.reportExits(System.err::println);
            awaitEndOfHalt(cluster.api(Role.OPERATOR));
            System.out.printf("Serving. Tokens are in %s. Ctrl-C stops the cluster.%n", cluster.file());
            Thread.currentThread().join();
        }
        return 0;
    }

    /** The nodes of a halted cluster are ready, since its operator needs them. */
    private static void awaitEndOfHalt(Api operator) {
        Status.Withheld told = null;
        while (true) {
            try {
                Api.Response answer = operator.get("/v1/status");
                // The folder's token may be a revoked one.
                if (answer.status() == UNAUTHORIZED) {
                    return;
                }
                Status.Withheld halt =
                        Json.MAPPER.treeToValue(answer.require(), Status.class).withheld();
                if (halt == null || !halt.halted()) {
                    return;
                }
                if (!halt.equals(told)) {
                    System.out.printf("The nodes run, but take no events yet. %s %s%n", halt.reason(), halt.remedy());
                }
                told = halt;
            } catch (Failure noControllerJustNow) {
                // It is asked again.
            }
            Deadline.sleep(BETWEEN_QUESTIONS);
        }
    }

    private void explainResuming(Genesis genesis, Settings settings) throws IOException {
        if (creation.testClock() != null && !genesis.onTestClock()) {
            throw new Failure(dir + " holds a cluster on the real clock, which can never become a test cluster."
                    + " Leave out --test-clock, or give another --dir.");
        }
        System.err.println("Resuming the " + (genesis.onTestClock() ? "test " : "") + "cluster in " + dir + ".");
        if (nodes != null && nodes != genesis.nodes().size()) {
            System.err.println("--nodes is ignored: 'admin add-node' and 'admin drain' resize a cluster.");
        }
        if (port != null && port != genesis.nodes().getFirst().port()) {
            System.err.println("--port is ignored: a node keeps its ports.");
        }
        Ceiling asked = creation.ceiling();
        if (asked != null && !asked.equals(genesis.ceiling())) {
            throw new Failure("this cluster was created with another ceiling, or none, and that never changes");
        }
        if (creation.hasConfig() && !settings.equals(genesis.settings())) {
            System.err.println("--config is ignored: 'admin config apply' changes a cluster's settings.");
        }
    }
}
