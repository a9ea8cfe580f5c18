package hushcount.server.node;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.server.bucket.Bucket;
import hushcount.server.bucket.S3Bucket;
import hushcount.server.bucket.StoreCredentials;
import hushcount.server.counter.journal.Journal;
import hushcount.server.http.HttpApi;
import hushcount.server.http.Lanes;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.ledger.LedgerLimits;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.PeerNetwork;
import hushcount.server.raft.host.RatisHost;
import hushcount.server.settings.StoreAddress;
import hushcount.server.store.FileIdentity;
import hushcount.server.store.SystemCalls;
import hushcount.server.tls.NodeCredentials;
import hushcount.server.tls.TlsFiles;
import hushcount.server.view.RealTime;
import hushcount.server.view.Worker;
import hushcount.wire.Program;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node on a real machine: its {@link Services}, with Ratis, and the sockets for peers, producers and HTTP. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final Running running = new Running();
    private final CompletableFuture<String> failure = new CompletableFuture<>();

    private BooleanSupplier removedEarlier = () -> false;
    private Supplier<RealTime> realTime = () -> RealTime.UNKNOWN;

    private Node() {}

    /** Listens on {@code bind} if that is given, and else on the host that others reach it at. */
    public static Node start(NodeDirectory directory, @Nullable String bind, PrometheusRegistry metrics)
            throws IOException {
        DataFolder.requireReadable(directory.data());
        FileIdentity.requireKeptIn(directory.root());
        if (Files.exists(directory.data())) {
            FileIdentity.requireKeptIn(directory.data());
        }
        CopiedFiles.sync(directory);
        Node node = new Node();
        try {
            node.wire(directory, Json.read(Files.readAllBytes(directory.config()), NodeConfig.class), bind, metrics);
        } catch (IOException | RuntimeException e) {
            node.close();
            throw e;
        }
        CopiedFiles.noteSettled(directory.data());
        return node;
    }

    private void wire(NodeDirectory directory, NodeConfig config, @Nullable String bind, PrometheusRegistry metrics)
            throws IOException {
        NodeAddress self = config.self();
        String host = bind == null ? self.host() : bind;
        TlsFiles certificates = new TlsFiles(directory.tls());
        SSLContext tls = certificates.context();
        PeerNetwork peers = running.keep(new PeerNetwork(self.id(), new InetSocketAddress(host, self.peerPort()), tls));
        peers.registerWithCaller(
                PeerMethod.RENEW_CERTIFICATE,
                (caller, request) -> caller.equals(self.id())
                        ? CompletableFuture.supplyAsync(() -> install(request, directory), Environment.SYSTEM::spawn)
                        : CompletableFuture.failedFuture(new IOException("it takes a certificate of " + self.id())));
        peers.register(
                PeerMethod.JOIN_SECRET_IN_USE,
                _ -> CompletableFuture.supplyAsync(
                        () -> Json.write(certificates.joinSecretValidFrom()), Environment.SYSTEM::spawn));
        Lanes lanes = new Lanes();
        Services services = running.keep(new Services(
                Environment.SYSTEM,
                SystemCalls::isClockSynchronized,
                directory,
                config,
                TlsFiles.authorityKey(directory.tls()),
                peers,
                peers,
                (raftDirectory, copier) -> new RatisHost(raftDirectory, peers, copier, metrics),
                lanes,
                LedgerLimits.of(Environment.SYSTEM),
                buckets(directory),
                Journal.USUAL_LEAST_BYTES,
                metrics));
        certificates.fallBackOn(() -> Instant.ofEpochMilli(
                services.link.realTime(Environment.SYSTEM).earliestOr(Environment.SYSTEM.currentTimeMillis())));
        ProducerPort producers = running.keep(new ProducerPort(config, host, tls, services.ingest));
        new NodeMetrics(metrics, services.link).register(certificates, services, peers);
        running.keep(new HttpApi(
                config,
                host,
                certificates.httpContext(),
                services.link,
                services.link,
                services.counter.reader(),
                services.ingest,
                services.backups,
                services.catalogue,
                directory.data().resolve("look-ups"),
                services.ledger::awaitTime,
                new SelfCheck(services, peers),
                lanes,
                metrics));
        services.join(
                () -> Stream.concat(peers.incompatibleCallers().stream(), producers.incompatibleCallers().stream())
                        .toList());
        running.keep(services::resign);
        running.keep(new Worker(Environment.SYSTEM, "data-watch", () -> watch(directory.data())))
                .start();
        realTime = () -> services.link.realTime(Environment.SYSTEM);
        removedEarlier = () ->
                services.link.current() == null && services.rosters.current().hasRemoved(self.id());
        var _ = services.rosters.stopped().thenAccept(failure::complete);
        LOG.info(
                "Node {} of cluster {} runs hushcount {} on port {}",
                self.id(),
                config.genesis().clusterId(),
                Program.VERSION,
                self.port());
    }

    /** The store's client is loaded at its first use, so that it costs a start nothing. */
    private static Bucket.Opener buckets(NodeDirectory directory) {
        Map<StoreAddress, Bucket> opened = new ConcurrentHashMap<>();
        return address -> opened.computeIfAbsent(
                address,
                _ -> new S3Bucket(address, new StoreCredentials(System::getenv, directory.storeCredentials())));
    }

    private static byte[] install(byte[] credentials, NodeDirectory directory) {
        try {
            Json.read(credentials, NodeCredentials.class).writeTo(directory.tls());
            return new byte[0];
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Only a start creates all that the services need, and tells them what they have lost. */
    private Duration watch(Path data) {
        if (DataFolder.hasLostItsMark(data)) {
            failure.complete(data + " was emptied while the node ran. Start the node again, and it refills.");
        }
        return Duration.ofSeconds(1);
    }

    /** Returns only if the node must stop, with the reason. */
    public String awaitFailure() {
        return failure.join();
    }

    public void fail(String reason) {
        failure.complete(reason);
    }

    /** By its peers' clocks and its own. Empty unless most of them agree on it to a day. */
    public Optional<Instant> clusterTime() {
        return Optional.of(realTime.get())
                .filter(time -> time.isKnown()
                        && time.latestMillis() - time.earliestMillis()
                                < Duration.ofDays(1).toMillis())
                .map(time -> Instant.ofEpochMilli(time.earliestMillis()));
    }

    /** Whether it has learned that it left the cluster before this start. */
    public boolean wasRemovedEarlier() {
        return removedEarlier.getAsBoolean();
    }

    @Override
    public void close() {
        running.close();
    }
}
