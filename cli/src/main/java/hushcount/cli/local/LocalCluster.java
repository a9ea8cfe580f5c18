package hushcount.cli.local;

import hushcount.cli.api.Access;
import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.DirectoryLock;
import hushcount.cli.setup.Hosts;
import hushcount.cli.setup.PrivateFiles;
import hushcount.client.HushcountClient;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Status;
import hushcount.server.control.link.RosterKeeper;
import hushcount.server.identity.Ceiling;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.identity.Role;
import hushcount.server.settings.Settings;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/** A cluster of real node processes on loopback. Its nodes stop when it is closed or this JVM exits. */
public final class LocalCluster implements AutoCloseable {
    /** For nodes under light load, to which the optimizing compiler costs more than it gives. */
    public static final String QUICK_START = "-XX:TieredStopAtLevel=1";

    static final String TEMPORARY_PREFIX = "hushcount-";

    private static final int MOST_NODES = 100;
    private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(15);
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(8);

    private final Path dir;
    private final @Nullable Process janitor;
    private final Duration patience;
    private final DirectoryLock lock;
    private final Access access;
    private final HttpClient http;
    private final Thread stopOnExit = new Thread(this::stopNodes, "stop-nodes");
    private volatile List<LocalNode> nodes;
    private volatile boolean stopping;

    /** The layout of {@code cluster.json}. */
    record Listing(List<ListedNode> nodes, Access.Tokens tokens) {}

    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    record ListedNode(String id, URI url, long pid, String dataDir, List<String> command) {}

    /** Nodes, port, settings and clock apply to a new cluster only. A directory that holds one is resumed. */
    public static final class Builder {
        private final Path dir;
        private final boolean temporary;
        private int nodes = 3;
        private IntFunction<String> zoneOf = _ -> "";
        private @Nullable Integer port;
        private Settings settings = Settings.DEFAULT;
        private @Nullable Ceiling ceiling;
        private @Nullable Instant testClock;
        private @Nullable Genesis original;
        private boolean neverGrowing;
        private boolean tls;
        private List<String> javaOptions = List.of();
        private Duration patience = Duration.ofMinutes(2);

        private Builder(Path dir, boolean temporary) {
            this.temporary = temporary;
            this.dir = dir.toAbsolutePath().normalize();
        }

        public Builder nodes(int count) {
            if (count < 1 || count > MOST_NODES) {
                throw Failure.misuse("--nodes must be from 1 to " + MOST_NODES);
            }
            nodes = count;
            return this;
        }

        /** Deals the nodes to so many zones in turn. */
        public Builder zones(int count) {
            zoneOf = node -> "z" + (node % count + 1);
            return this;
        }

        /** The first node's port. Without it, free ports are found. */
        public Builder port(int first) {
            port = first;
            return this;
        }

        public Builder settings(Settings first) {
            settings = first;
            return this;
        }

        public Builder ceiling(@Nullable Ceiling limit) {
            ceiling = limit;
            return this;
        }

        public Builder testClock(@Nullable Instant start) {
            testClock = start;
            return this;
        }

        /** It can exchange closed days with that cluster, and like one that replaces a lost cluster, plans no day until it is told to begin. */
        public Builder standingInFor(Genesis other) {
            original = other;
            return this;
        }

        /** No node will be added to it. */
        public Builder neverGrowing() {
            neverGrowing = true;
            return this;
        }

        /** Serves HTTPS, as a cluster of several machines does. */
        public Builder tls() {
            tls = true;
            return this;
        }

        public Builder javaOptions(String... options) {
            javaOptions = List.of(options);
            return this;
        }

        /** How long each of the cluster's waits may last. */
        public Builder patience(Duration limit) {
            patience = limit;
            return this;
        }

        /** Returns once every node is ready and {@code cluster.json} is written. */
        public LocalCluster start() throws IOException {
            DirectoryLock lock = DirectoryLock.acquire(PrivateFiles.createDirectories(dir));
            // Before any key is written.
            Process janitor = temporary ? Janitor.watch(dir) : null;
            LocalCluster cluster = null;
            try {
                Files.deleteIfExists(listingFile(dir));
                ClusterDirectory directory = new ClusterDirectory(dir);
                boolean resuming = directory.exists();
                if (!resuming) {
                    create(directory);
                }
                cluster = new LocalCluster(this, directory, lock, janitor);
                cluster.launch(resuming, original == null ? CATCH_UP_PATIENCE : Duration.ZERO);
                return cluster;
            } catch (IOException | RuntimeException e) {
                if (cluster != null) {
                    cluster.close();
                }
                lock.close();
                if (janitor != null) {
                    Directories.deleteTree(dir);
                    janitor.destroyForcibly();
                }
                throw e;
            }
        }

        private void create(ClusterDirectory directory) throws IOException {
            Genesis other = original;
            if (other == null) {
                directory.create(
                        addresses(),
                        settings,
                        testClock,
                        !tls,
                        genesis -> (neverGrowing ? genesis.neverGrowing() : genesis).under(ceiling));
            } else {
                directory.create(addresses(), settings, testClock, !tls, genesis -> genesis.countingLike(other));
                directory.spendPermits();
            }
            for (NodeDirectory node : directory.nodes()) {
                RosterKeeper.noteNeverRun(ClusterDirectory.readConfig(node.config()), node.roster());
            }
        }

        private List<NodeAddress> addresses() {
            int first = port == null ? FreePorts.find(nodes) : port;
            List<NodeAddress> addresses = IntStream.range(0, nodes)
                    .mapToObj(i -> new NodeAddress(
                            "n" + (i + 1), Hosts.LOOPBACK, first + i * Hosts.PORTS_APART, zoneOf.apply(i)))
                    .toList();
            // The ports are the cluster's for good, so a clash must show before anything is written.
            addresses.forEach(FreePorts::require);
            return addresses;
        }
    }

    public static Builder builder(Path dir) {
        return new Builder(dir, false);
    }

    /** A cluster in a new temporary folder, which is deleted when the cluster stops or this JVM is killed. */
    public static Builder temporary() throws IOException {
        return new Builder(Files.createTempDirectory(TEMPORARY_PREFIX), true);
    }

    private LocalCluster(Builder builder, ClusterDirectory directory, DirectoryLock lock, @Nullable Process janitor)
            throws IOException {
        this.dir = builder.dir;
        this.patience = builder.patience;
        this.lock = lock;
        this.access = Access.read(dir);
        this.http = Api.httpClient(Access.caFile(dir));
        List<NodeDirectory> directories = withoutDisplaced(directory);
        this.nodes = directories.stream()
                .map(node -> new LocalNode(node, directories.size(), builder.javaOptions))
                .toList();
        this.janitor = janitor;
    }

    /** Members never share ports, so of two nodes that do, one was removed before the other came. */
    static List<NodeDirectory> withoutDisplaced(ClusterDirectory directory) throws IOException {
        // A folder of 2.0.0 records the founders as its members for good.
        List<NodeAddress> founders = directory.template().genesis().nodes();
        List<NodeAddress> known = directory.knownNodes().stream()
                .sorted(Comparator.comparing(founders::contains))
                .toList();
        return directory.nodes().stream()
                .filter(folder -> {
                    NodeAddress node =
                            ClusterDirectory.readConfig(folder.config()).self();
                    return known.stream()
                            .takeWhile(other -> !other.id().equals(node.id()))
                            .noneMatch(other -> Hosts.overlap(node, other));
                })
                .toList();
    }

    private void launch(boolean resuming, Duration forCatchingUp) throws IOException {
        Runtime.getRuntime().addShutdownHook(stopOnExit);
        startNodes();
        if (resuming && !nodes.isEmpty()) {
            dropRemovedNodes();
        }
        awaitReady();
        // Until its copies have heard from their peers, a cluster cannot spare a node. One that needs its operator
        // never gets that far, and must still be served.
        Api operator = api(Role.OPERATOR);
        Deadline.after(forCatchingUp).await(() -> holds(() -> isCaughtUp(operator.status())));
        List<ListedNode> listed = nodes.stream()
                .map(node -> new ListedNode(
                        node.id(),
                        node.url(),
                        node.pid(),
                        node.directory().data().toString(),
                        node.command()))
                .toList();
        PrivateFiles.writeJson(file(), new Listing(listed, access.tokens()));
    }

    /** A drained node's folder may still be here, and its drain may end only now. That node never gets ready. */
    private void dropRemovedNodes() throws IOException {
        try (MemberList controller = new MemberList(nodes)) {
            Deadline.after(patience).await(() -> {
                controller.ask().ifPresent(this::keepOnly);
                return !nodes.stream().allMatch(LocalNode::isAlive)
                        || nodes.stream().allMatch(this::isReady);
            });
        }
    }

    private void keepOnly(List<String> members) {
        nodes.stream().filter(node -> !members.contains(node.id())).forEach(LocalNode::stop);
        nodes = nodes.stream().filter(node -> members.contains(node.id())).toList();
    }

    private boolean isReady(LocalNode node) {
        return holds(() -> api(node, Role.ANALYST).get("/readyz").status() == 200);
    }

    private static boolean isCaughtUp(Status status) {
        return status.nodes().stream()
                .allMatch(node -> Set.of("up", "draining", "revoked").contains(node.state()));
    }

    private synchronized void startNodes() {
        if (!stopping) {
            nodes.forEach(LocalNode::start);
        }
    }

    public boolean isStopping() {
        return stopping;
    }

    public Path directory() {
        return dir;
    }

    public Path file() {
        return listingFile(dir);
    }

    private static Path listingFile(Path dir) {
        return dir.resolve("cluster.json");
    }

    public List<LocalNode> nodes() {
        return nodes;
    }

    public List<URI> urls() {
        return nodes.stream().map(LocalNode::url).toList();
    }

    public String token(Role role) {
        return access.tokens().of(role);
    }

    /** Asks the first node that takes the connection. */
    public Api api(Role role) {
        return new Api(http, urls(), token(role));
    }

    public Api api(LocalNode node, Role role) {
        return api(node, token(role));
    }

    public Api api(LocalNode node, String token) {
        return Api.ofNode(http, node.url(), token);
    }

    public HushcountClient.Builder client() {
        return HushcountClient.builder().urls(urls()).token(token(Role.INGEST)).trust(Access.caFile(dir));
    }

    public void awaitReady() {
        nodes.forEach(node -> awaitReady(node, nodes));
    }

    /** Fails at once if the node's process has ended. */
    public void awaitReady(LocalNode node) {
        awaitReady(node, List.of(node));
    }

    private void awaitReady(LocalNode node, List<LocalNode> needed) {
        boolean ready =
                Deadline.after(patience).await(() -> !needed.stream().allMatch(LocalNode::isAlive) || isReady(node));
        LocalNode suspect =
                needed.stream().filter(other -> !other.isAlive()).findFirst().orElse(node);
        if (!ready || !suspect.isAlive()) {
            throw new Failure("node %s %s. The end of %s:%n%s"
                    .formatted(suspect.id(), ready ? "exited" : "did not get ready", suspect.log(), suspect.logTail()));
        }
    }

    /** Waits until every node is up with all its copies caught up, so that any one may fail next. */
    public void awaitSettled() {
        awaitReady();
        Api operator = api(Role.OPERATOR);
        if (!Deadline.after(patience).await(() -> holds(() -> operator.status().settled()))) {
            throw new Failure("the cluster did not settle: " + operator.status());
        }
    }

    /** Moves a test cluster's clock, and waits out a failover if need be. */
    public void setClock(Instant now) {
        api(Role.OPERATOR).admin(new AdminRequest.SetClock(now));
    }

    /** Waits until the minute that starts at this time can be read. */
    public void awaitPublished(Instant minute) {
        Api analyst = api(Role.ANALYST);
        BooleanSupplier published = () -> !Instant.parse(analyst.get("/v1/releases/latest")
                        .require()
                        .required("minute")
                        .asString())
                .isBefore(minute);
        if (!Deadline.after(patience).await(() -> holds(published))) {
            throw new Failure(minute + " was not published: "
                    + api(Role.OPERATOR).get("/v1/status").body());
        }
    }

    /** Tells of each running node that ends before the cluster is stopped. */
    public void reportExits(Consumer<String> report) {
        for (LocalNode node : nodes) {
            var _ = node.onExit().thenAccept(code -> {
                // Ctrl-C reaches the nodes and this process together.
                Deadline.sleep(Duration.ofMillis(200));
                if (!stopping) {
                    report.accept("Node %s exited with code %d. Its command in %s starts it again."
                            .formatted(node.id(), code, file()));
                }
            });
        }
    }

    private static boolean holds(BooleanSupplier question) {
        try {
            return question.getAsBoolean();
        } catch (Failure notYet) {
            return false;
        }
    }

    private synchronized void stopNodes() {
        stopping = true;
        nodes.forEach(LocalNode::terminate);
        Deadline deadline = Deadline.after(STOP_PATIENCE);
        nodes.forEach(node -> node.awaitExit(deadline));
        if (janitor != null) {
            try {
                Directories.deleteTree(dir);
                janitor.destroyForcibly();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    @Override
    public void close() {
        stopNodes();
        http.shutdownNow();
        try (lock) {
            Runtime.getRuntime().removeShutdownHook(stopOnExit);
        } catch (IllegalStateException exiting) {
            // The hook is running already.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
