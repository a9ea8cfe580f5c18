package hushcount.cli.setup;

import hushcount.cli.api.Failure;
import hushcount.env.Environment;
import hushcount.server.control.link.RosterKeeper;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.node.Node;
import hushcount.server.view.Roster;
import hushcount.server.view.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The folder of a node that is started with {@code --join}: the node makes it from the join secret, and keeps its certificate current. */
final class JoinedFolder {
    private static final Logger LOG = LoggerFactory.getLogger(JoinedFolder.class);
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);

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
    void prepare(@Nullable String bind) throws IOException {
        Optional<Roster> removal = Optional.empty();
        if (Files.exists(directory.config())) {
            NodeConfig old = ClusterDirectory.readConfig(directory.config());
            removal = Optional.of(rosterFor(old))
                    .filter(roster -> roster.hasRemoved(old.self().id()));
            if (removal.isPresent()) {
                FormerMembers.setAside(directory, old.self().id());
            }
        }
        FormerMembers.eraseListeners(directory);
        boolean isNew = !Files.exists(directory.config());
        NodeConfig config = isNew
                ? join(Objects.requireNonNullElse(bind, given.host()), removal)
                : ClusterDirectory.readConfig(directory.config());
        NodeAddress self = config.self();
        if (!self.equals(new NodeAddress(self.id(), given.host(), given.port(), given.zone()))) {
            throw new Failure(
                    "this is node %s, whose address and zone are %s. They cannot change: give the same --address, or drain that node first."
                            .formatted(self.id(), Hosts.format(self)));
        }
        certify(config, Optional.empty());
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
                certify(config, node.clusterTime());
                return BETWEEN_LOOKS;
            } catch (IOException | Failure e) {
                LOG.warn("Keeping the certificate in use: {}", Failure.describe(e));
                return Duration.ofSeconds(30);
            }
        });
        watcher.start();
        return watcher;
    }

    /** Begins again if the file is replaced meanwhile. */
    private NodeConfig join(String listenOn, Optional<Roster> hint) throws IOException {
        Optional<NodeConfig> joined = Optional.empty();
        while (joined.isEmpty()) {
            JoinSecret secret = JoinSecret.read(options.secret);
            if (Hosts.isLoopback(given)
                    != Hosts.isLoopback(secret.genesis().nodes().getFirst())) {
                throw Failure.misuse("either all nodes of a cluster have loopback addresses, or none");
            }
            try (Applicant applicant = applicantWith(secret)) {
                hint.ifPresent(applicant::consider);
                joined = applicant.join(listenOn, () -> isCurrent(secret));
            }
        }
        return joined.get();
    }

    private boolean isCurrent(JoinSecret secret) {
        try {
            return JoinSecret.read(options.secret).equals(secret);
        } catch (IOException | Failure halfWritten) {
            return true;
        }
    }

    private Applicant applicantWith(JoinSecret secret) throws IOException {
        return new Applicant(secret, given, directory.root().resolve("joining"));
    }

    private JoinSecret secretFor(NodeConfig config) throws IOException {
        JoinSecret secret = JoinSecret.read(options.secret);
        if (!secret.genesis().clusterId().equals(config.genesis().clusterId())) {
            throw new Failure("%s is the secret of cluster %s, and %s belongs to cluster %s"
                    .formatted(
                            options.secret,
                            secret.genesis().clusterId(),
                            directory.root(),
                            config.genesis().clusterId()));
        }
        return secret;
    }

    private void certify(NodeConfig config, Optional<Instant> clusterTime) throws IOException {
        List<String> hosts = Stream.concat(
                        Stream.of(given.host()),
                        options.aliases.stream()
                                .map(alias ->
                                        Hosts.parse("alias", alias, List.of()).host()))
                .toList();
        secretFor(config)
                .authority()
                .issueIfDue(
                        PrivateFiles.createDirectories(directory.tls()),
                        config.self().id(),
                        hosts,
                        clusterTime);
    }

    private boolean isRemoved(NodeConfig config) throws IOException {
        return RosterKeeper.load(config, directory.roster())
                .hasRemoved(config.self().id());
    }

    /** It may have been removed while it was down, with all the nodes that it knows. Then only the secret names others. */
    private Roster rosterFor(NodeConfig config) throws IOException {
        JoinSecret secret = secretFor(config);
        Roster known = RosterKeeper.load(config, directory.roster());
        if (secret.members().contains(config.self())
                || secret.membersUnknownTo(known).findAny().isEmpty()) {
            return known;
        }
        try (Applicant applicant = applicantWith(secret)) {
            applicant.consider(known);
            return applicant.newestRoster();
        }
    }
}
