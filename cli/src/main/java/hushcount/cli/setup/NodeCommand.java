package hushcount.cli.setup;

import ch.qos.logback.classic.LoggerContext;
import hushcount.cli.api.Failure;
import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Json;
import hushcount.server.identity.NodeConfig;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.node.Node;
import hushcount.server.store.SystemCalls;
import hushcount.server.view.Worker;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.channels.UnresolvedAddressException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "node",
        header = "Run one node.",
        description =
                "Runs in the foreground until Ctrl-C or SIGTERM, and logs to standard error. It hands over what it leads before it stops.")
public final class NodeCommand implements Callable<Integer> {
    /** A node loses nothing by stopping abruptly, so a slow shutdown is cut short. */
    private static final Duration SHUTDOWN_PATIENCE = Duration.ofSeconds(5);

    /** An idle node takes about 640 MiB. With less it would start, refuse every event, and ask for more nodes. */
    private static final long LEAST_MEBIBYTES = 768;
    /** Ahead of the compilers, which on one core would else spend most of the start on code that runs only once. */
    private static final int STARTING_NICE = -11;

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            description = "The node's folder, as 'init' or 'admin add-node' wrote it, or with --join an empty one.")
    Path dir = Path.of("");

    @Option(
            names = "--bind",
            paramLabel = "ADDRESS",
            description = "Listen there, such as on 0.0.0.0 in a container or behind NAT (default: the host that"
                    + " the node was given, which others still use).")
    @Nullable
    String bind;

    @ArgGroup(exclusive = false, heading = "%nFor identical nodes:%n")
    JoinedFolder.@Nullable Options join;

    @Override
    public Integer call() throws Exception {
        NodeDirectory directory = new NodeDirectory(dir.toAbsolutePath());
        JoinedFolder joined = join == null ? null : new JoinedFolder(directory, join);
        if (joined == null && !Files.exists(directory.config())) {
            throw new Failure(dir + " is not a node's folder: it has no node.json. 'hushcount init' writes one for each"
                    + " machine, such as DIR/nodes/n1.");
        }
        requireMemory(Environment.SYSTEM.memoryBytes());
        SystemCalls.setOwnNiceValue(STARTING_NICE);
        adoptJdkLogs();
        Logger log = LoggerFactory.getLogger(NodeCommand.class);
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, error) -> log.error("Thread {} died", thread.getName(), error));
        try (NodeLog output = new NodeLog((LoggerContext) LoggerFactory.getILoggerFactory());
                DirectoryLock _ = DirectoryLock.acquire(PrivateFiles.createDirectories(dir))) {
            if (joined != null) {
                joined.prepare(bind);
            }
            PrivateFiles.makePrivate(directory.data());
            Node node = Node.start(directory, bind, new PrometheusRegistry());
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node, log, output), "shutdown"));
            try (Worker _ = joined == null ? null : joined.watch(node)) {
                throw new Failure(node.awaitFailure());
            }
        } catch (UnresolvedAddressException e) {
            NodeConfig config = Json.read(Files.readAllBytes(directory.config()), NodeConfig.class);
            throw new Failure(
                    "cannot listen on %s, since that name does not resolve on this machine. Add it to DNS or /etc/hosts, or name an address with --bind, such as 0.0.0.0."
                            .formatted(bind == null ? config.self().host() : bind));
        }
    }

    static void requireMemory(long bytes) {
        if (bytes >> 20 < LEAST_MEBIBYTES) {
            throw new Failure(
                    "this node has %d MiB of memory, and needs %d MiB before it holds any listener. Give it 4 GiB or more."
                            .formatted(bytes >> 20, LEAST_MEBIBYTES));
        }
    }

    /** The wire layer logs through the JDK, whose own format has local time and lets a message forge a line. */
    static void adoptJdkLogs() {
        SLF4JBridgeHandler.removeHandlersForRootLogger();
        SLF4JBridgeHandler.install();
    }

    private static void stop(AutoCloseable node, Logger log, NodeLog output) {
        Thread closing = Thread.ofPlatform().name("closing").daemon().start(() -> {
            // On a busy core it would otherwise stand behind all the work that it is to end.
            Urgency.RELEASE.adopt();
            try {
                node.close();
            } catch (Exception e) {
                log.warn("The node did not close cleanly", e);
            }
        });
        try (output) {
            log.info(closing.join(SHUTDOWN_PATIENCE) ? "Stopped" : "Stopped without waiting for all work to end");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
