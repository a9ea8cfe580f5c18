package hushcount.cli.setup;

import hushcount.cli.api.Failure;
import hushcount.env.Environment;
import hushcount.server.control.link.RosterKeeper;
import hushcount.server.control.orders.Joins;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.node.Node;
import hushcount.server.store.DayKeys;
import hushcount.server.store.Directories;
import hushcount.server.view.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The folder of a node that is started with {@code --join}: the node makes it from the join secret, and keeps its certificate current. */
final class JoinedFolder {
    private static final Logger LOG = LoggerFactory.getLogger(JoinedFolder.class);
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);
    private static final String SET_ASIDE = "removed-";

    static final class Options {
        @Option(
                names = "--join",
                required = true,
                paramLabel = "FILE",
                description =
                        "The cluster's join secret. The folder may then be empty: the node signs its own certificate, and joins.")
        Path secret = Path.of("");

        @Option(
                names = "--address",
                required = true,
                paramLabel = Hosts.FORM,
                description = "Where other nodes and clients reach this one.")
        String address = "";

        @Option(
                names = "--alias",
                paramLabel = "HOST",
                split = ",",
                description = "Further names for its certificate, such as a load balancer's.")
        List<String> aliases = List.of();
    }

    private final NodeDirectory directory;
    private final Options options;
    private final NodeAddress given;

    JoinedFolder(NodeDirectory directory, Options options) {
        this.directory = directory;
        this.options = options;
        given = Hosts.parse("this", options.address, List.of());
    }

    /** The caller holds the folder's lock. */
    void prepare() throws IOException {
        JoinSecret secret = JoinSecret.read(options.secret);
        if (Files.exists(directory.config())) {
            setAsideIfRemoved(ClusterDirectory.readConfig(directory.config()));
        }
        eraseListenersSetAside(directory.root());
        boolean isNew = !Files.exists(directory.config());
        NodeConfig config = isNew ? join(secret) : ClusterDirectory.readConfig(directory.config());
        NodeAddress self = config.self();
        if (!self.equals(new NodeAddress(self.id(), given.host(), given.port(), given.zone()))) {
            throw new Failure(
                    "this is node %s, whose address and zone are %s. They cannot change: give the same --address, or drain that node first."
                            .formatted(self.id(), Hosts.format(self)));
        }
        certify(secret, config);
        if (isNew) {
            PrivateFiles.writeJson(directory.config(), config);
        }
    }

    /** Follows a new secret without a restart. A node that finds it had been removed stops, and joins anew at its next start. */
    Worker watch(Node node) {
        NodeConfig config = ClusterDirectory.readConfig(directory.config());
        Worker watcher = new Worker(Environment.SYSTEM, "join-secret", () -> {
            if (node.wasRemovedEarlier() && isRemoved(config)) {
                node.fail(config.self().id()
                        + " has left the cluster. Start this node again, and it joins as a new member.");
            }
            try {
                certify(JoinSecret.read(options.secret), config);
                return BETWEEN_LOOKS;
            } catch (IOException | Failure e) {
                LOG.warn("Keeping the certificate in use: {}", Failure.describe(e));
                return Duration.ofSeconds(30);
            }
        });
        watcher.start();
        return watcher;
    }

    private NodeConfig join(JoinSecret secret) throws IOException {
        if (Hosts.isLoopback(given) != Hosts.isLoopback(secret.genesis().nodes().getFirst())) {
            throw Failure.misuse("either all nodes of a cluster have loopback addresses, or none");
        }
        Joins.Request address = new Joins.Request(given.host(), given.port(), given.zone());
        try (Applicant applicant =
                new Applicant(secret, address, directory.root().resolve("joining"))) {
            return applicant.join();
        }
    }

    private void certify(JoinSecret secret, NodeConfig config) throws IOException {
        if (!secret.genesis().clusterId().equals(config.genesis().clusterId())) {
            throw new Failure("%s is the secret of cluster %s, and %s belongs to cluster %s"
                    .formatted(
                            options.secret,
                            secret.genesis().clusterId(),
                            directory.root(),
                            config.genesis().clusterId()));
        }
        List<String> hosts = Stream.concat(
                        Stream.of(given.host()),
                        options.aliases.stream()
                                .map(alias ->
                                        Hosts.parse("alias", alias, List.of()).host()))
                .toList();
        secret.authority()
                .issueIfDue(
                        PrivateFiles.createDirectories(directory.tls()),
                        config.self().id(),
                        hosts);
    }

    private boolean isRemoved(NodeConfig config) throws IOException {
        return RosterKeeper.load(config, directory.roster())
                .hasRemoved(config.self().id());
    }

    /** A removed member's ledgers never serve again, and no erasure would find them here. Its counts stay readable. */
    static void eraseListenersSetAside(Path root) throws IOException {
        for (Path entry : Directories.list(root)) {
            if (entry.getFileName().toString().startsWith(SET_ASIDE)) {
                DayKeys.destroyBefore(entry, Integer.MAX_VALUE);
            }
        }
    }

    /** Nothing is deleted, since a node that was given up may hold the last copy of a day. One that was drained has little left. */
    private void setAsideIfRemoved(NodeConfig config) throws IOException {
        if (!isRemoved(config)) {
            return;
        }
        Path aside = Files.createTempDirectory(
                directory.root(), SET_ASIDE + config.self().id() + "-");
        LOG.warn(
                "{} has left the cluster, so its files are moved to {}",
                config.self().id(),
                aside);
        // The configuration goes last, so that a folder without it holds nothing of the old member.
        for (Path path : List.of(
                directory.data(),
                directory.witness(),
                directory.knownTokens(),
                directory.startMark(),
                directory.roster(),
                directory.config())) {
            if (Files.exists(path)) {
                Directories.move(path, aside.resolve(path.getFileName()));
            }
        }
    }
}
