package hushcount.server.node;

import hushcount.env.Environment;
import hushcount.server.cluster.ClusterClock;
import hushcount.server.cluster.NodeReport;
import hushcount.server.cluster.View;
import hushcount.server.config.Genesis;
import hushcount.server.config.Json;
import hushcount.server.config.NodeAddress;
import hushcount.server.config.NodeConfig;
import hushcount.server.config.NodeDirectory;
import hushcount.server.controller.ControllerLink;
import hushcount.server.controller.ControllerService;
import hushcount.server.controller.Inquest;
import hushcount.server.controller.RosterKeeper;
import hushcount.server.controller.SampledClock;
import hushcount.server.controller.SealedBackups;
import hushcount.server.counter.CounterService;
import hushcount.server.http.HttpApi;
import hushcount.server.ingest.IngestService;
import hushcount.server.ledger.LedgerService;
import hushcount.server.peer.PeerNetwork;
import hushcount.server.raft.RaftHost;
import hushcount.server.raft.RatisHost;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.FileCopier;
import hushcount.server.tls.TlsFiles;
import hushcount.wire.Program;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a node's services in the order that they depend on each other, and stops them in reverse. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final Deque<AutoCloseable> running = new ArrayDeque<>();

    private Node() {}

    public static Node start(NodeDirectory directory) throws IOException {
        DataFolder.requireReadable(directory.data());
        Node node = new Node();
        try {
            node.wire(directory, Json.read(Files.readAllBytes(directory.config()), NodeConfig.class));
        } catch (IOException | RuntimeException e) {
            node.close();
            throw e;
        }
        return node;
    }

    private void wire(NodeDirectory directory, NodeConfig config) throws IOException {
        Environment env = Environment.SYSTEM;
        Genesis genesis = config.genesis();
        NodeAddress self = config.self();
        Path data = directory.data();
        DataFolder.claim(data, genesis.clusterId(), self.id());
        SSLContext tls = TlsFiles.load(directory.tls());
        DiskGuard disk = DiskGuard.of(data);
        PrometheusRegistry metrics = new PrometheusRegistry();

        PeerNetwork peers = keep(new PeerNetwork(self.id(), new InetSocketAddress(self.host(), self.peerPort()), tls));
        FileCopier copier = keep(new FileCopier(env, peers));
        RaftHost raft = keep(new RatisHost(data.resolve("raft"), peers, copier, metrics));
        RosterKeeper rosters = new RosterKeeper(config, directory.roster(), peers, peers::know);
        ControllerLink link = keep(new ControllerLink(env, peers, rosters, directory.witness()));
        ClusterClock wallClock = new SampledClock(env, peers);
        ClusterClock clock = genesis.onTestClock() ? _ -> testClock(link.current()) : wallClock;

        LedgerService ledger =
                keep(new LedgerService(env, genesis, data.resolve("ledger"), raft, peers, link, clock, disk, metrics));
        // Replicas must stop before the ledger frees the memory that they apply entries to.
        running.remove(raft);
        keep(raft);
        CounterService counter = keep(
                new CounterService(env, genesis, data.resolve("counter"), link, peers, ledger.feed(), copier, metrics));
        ledger.shareMemory(counter::residentBytes, counter::hasRoom);
        ControllerService controller = keep(new ControllerService(
                env, genesis, peers, raft, rosters, wallClock, new Inquest(env, peers, link, ledger, counter)));
        IngestService ingest =
                keep(new IngestService(env, config, tls, data.resolve("ingest"), link, peers, ledger::ingest, metrics));
        Readiness ready = new Readiness(env, self.id(), link, controller::ready, ledger::report);
        new NodeMetrics(metrics, link).register(directory, disk, peers, controller);
        SealedBackups backups = new SealedBackups(genesis, link, counter.backups());
        keep(new HttpApi(
                config, tls, link, link, counter.reader(), ingest, backups, ledger::awaitTime, ready, metrics));

        link.start(() -> new NodeReport(
                self.id(),
                Program.VERSION,
                Stream.concat(peers.incompatibleCallers().stream(), ingest.incompatibleCallers().stream())
                        .toList(),
                !disk.hasRoom(),
                ledger.roomBytes(),
                ledger.report(),
                counter.report()));
        // Each group that this node still leads when it stops would wait for an election.
        keep(() -> {
            ledger.declineToLead();
            raft.resign();
        });
        LOG.info(
                "Node {} of cluster {} runs hushcount {} on port {}",
                self.id(),
                genesis.clusterId(),
                Program.VERSION,
                self.port());
    }

    @Override
    public void close() {
        while (!running.isEmpty()) {
            try {
                running.pop().close();
            } catch (Exception e) {
                LOG.warn("A service did not stop cleanly", e);
            }
        }
    }

    private <T extends AutoCloseable> T keep(T service) {
        running.push(service);
        return service;
    }

    private static OptionalLong testClock(@Nullable View view) {
        return view == null
                ? OptionalLong.empty()
                : OptionalLong.of(view.progress().testClockMillis());
    }
}
