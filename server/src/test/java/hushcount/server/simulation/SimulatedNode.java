package hushcount.server.simulation;

import hushcount.env.Environment;
import hushcount.server.cluster.LedgerShard;
import hushcount.server.cluster.NodeReport;
import hushcount.server.cluster.NodeReport.CounterCopy;
import hushcount.server.cluster.NodeReport.LedgerCopy;
import hushcount.server.cluster.View;
import hushcount.server.counter.copy.Archivist;
import hushcount.server.counter.copy.OpenArchives;
import hushcount.server.counter.copy.PeerFiles;
import hushcount.server.counter.copy.ShardCopy;
import hushcount.server.counter.copy.ShardStore;
import hushcount.server.counter.file.Pages;
import hushcount.server.peer.Peers;
import hushcount.server.store.Directories;
import hushcount.server.store.FileCopier;
import hushcount.wire.Program;
import hushcount.wire.RpcException;
import hushcount.wire.RpcHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** A node without threads: each method is one step that some thread of a real node would take. */
final class SimulatedNode implements Peers, AutoCloseable {
    final NavigableMap<Integer, LedgerReplica> ledgers = new TreeMap<>();
    final NavigableMap<Integer, ShardCopy> counters = new TreeMap<>();
    /** Null while the node is down. */
    View view;

    private final World world;
    private final String id;
    private final Map<Integer, RpcHandler> handlers = new HashMap<>();
    private final Map<Integer, LedgerReplica.Snapshot> snapshots = new HashMap<>();
    private final OpenArchives archives = new OpenArchives();
    private final FileCopier copier;
    private final PeerFiles peerFiles;
    private Path disk;
    private String donor = "";

    SimulatedNode(World world, String id) {
        this.world = world;
        this.id = id;
        this.disk = world.newPath();
        this.copier = new FileCopier(Environment.SYSTEM, this);
        this.peerFiles = new PeerFiles(this, copier, shard -> Optional.ofNullable(counters.get(shard)));
    }

    boolean up() {
        return view != null;
    }

    void crash() throws IOException {
        for (LedgerReplica replica : ledgers.values()) {
            replica.close();
        }
        counters.values().forEach(copy -> copy.store().close());
        ledgers.clear();
        counters.clear();
        view = null;
    }

    void loseDisk() throws IOException {
        crash();
        snapshots.clear();
        disk = world.newPath();
    }

    /** Starts the node if it is down, takes the newest view, and opens and drops copies to match it. */
    void followController() throws IOException {
        view = world.controller.viewAfter(view);
        for (LedgerShard shard : view.topology().ledgers()) {
            if (shard.placement().heldBy(id) && !ledgers.containsKey(shard.id())) {
                LedgerLog log = world.logs.get(shard.id());
                ledgers.put(
                        shard.id(),
                        new LedgerReplica(
                                world,
                                log,
                                snapshots.getOrDefault(
                                        shard.id(),
                                        world.pick(world.nodes.values())
                                                .snapshots
                                                .get(shard.id()))));
            } else if (!shard.placement().heldBy(id) && ledgers.containsKey(shard.id())) {
                ledgers.remove(shard.id()).close();
                snapshots.remove(shard.id());
            }
        }
        for (int shard = 0; shard < view.topology().counters().size(); shard++) {
            Path directory = disk.resolve(Integer.toString(shard));
            if (!view.topology().counters().get(shard).heldBy(id)) {
                Optional.ofNullable(counters.remove(shard))
                        .ifPresent(copy -> copy.store().close());
                Directories.deleteTree(directory);
            } else if (!counters.containsKey(shard)) {
                counters.put(
                        shard,
                        new ShardCopy(new ShardStore(
                                shard,
                                directory,
                                world.hasher,
                                new Pages(directory, Environment.SYSTEM.memoryBytes()),
                                archives,
                                new Semaphore(1))));
            }
        }
        for (LedgerReplica replica : ledgers.values()) {
            replica.outbox.trimThrough(view.progress().durableMinute());
        }
    }

    void snapshotSome(LedgerReplica replica) throws IOException {
        replica.snapshotSome().ifPresent(snapshot -> snapshots.put(replica.log.shard, snapshot));
    }

    /** Closes minutes, recovering first if it must. */
    void count(ShardCopy copy) {
        if (copy.recoveryDelay().isPresent()) {
            donor = world.pick(world.nodes.keySet());
            copy.recover(view, peerFiles);
        }
        copy.advance(view, Long.MAX_VALUE);
    }

    void save(ShardCopy copy) throws IOException {
        copy.store().save(view);
        Archivist archivist = new Archivist(copy);
        archivist.archiveClosedDays(view);
        donor = world.pick(world.nodes.keySet());
        for (int day : archivist.missingDays(view)) {
            try {
                archivist.repair(view, day, peerFiles);
            } catch (IOException donorHasNone) {
                return;
            }
        }
    }

    NodeReport report() {
        List<LedgerCopy> ledgerCopies = ledgers.values().stream()
                .map(replica -> new LedgerCopy(
                        replica.log.shard,
                        world.leaderOf(replica.log).filter(this::equals).isPresent(),
                        true,
                        replica.log.members,
                        replica.ledger.end().sealedMinute(),
                        replica.ledger.standing().children(),
                        0,
                        null))
                .toList();
        List<CounterCopy> counterCopies =
                counters.values().stream().map(copy -> copy.report(view)).toList();
        return new NodeReport(id, Program.VERSION, List.of(), false, 0, 0, ledgerCopies, counterCopies);
    }

    @Override
    public String self() {
        return id;
    }

    /** Only file copies come this way. One peer answers, so that the seed and not the product chooses which. */
    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        return node.equals(donor) && world.nodes.get(node).up()
                ? world.nodes.get(node).handlers.get(method).handle(request)
                : CompletableFuture.failedFuture(new RpcException(RpcException.Kind.UNREACHABLE, node + " is cut off"));
    }

    @Override
    public void register(int method, RpcHandler handler) {
        handlers.put(method, handler);
    }

    @Override
    public void close() throws IOException {
        crash();
        copier.close();
        archives.close();
    }
}
