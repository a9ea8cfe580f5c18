package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.admin.NodeReport;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.leader.LeaderFitness;
import hushcount.server.ledger.leader.PlacementReconciler;
import hushcount.server.ledger.leader.Proposer;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Ledger;
import hushcount.server.ledger.state.Standing;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.raft.RaftHost;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.shuffle.feed.DeltaFeed;
import hushcount.server.shuffle.feed.FeedServer;
import hushcount.server.shuffle.feed.PeerFeed;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.server.store.DiskGuard;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.ClusterView;
import hushcount.server.view.NodeMemory;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import hushcount.wire.Ingest;
import hushcount.wire.MalformedException;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's ledgers. Two threads run them: one keeps the right copies and does all that may wait for the disk, and one
 * writes the logs of the shards that this node leads, and never waits. {@link Splits} has a third.
 */
public final class LedgerService implements AutoCloseable {
    private static final Duration UPKEEP_GAP = Duration.ofMillis(500);
    /** How soon a new leader seals a minute that is over. */
    private static final Duration LEADER_GAP = Duration.ofMillis(25);

    private final ClusterView cluster;
    private final ClusterClock clock;
    private final Capacity capacity;
    private final Map<Integer, Copy> copies = new ConcurrentHashMap<>();
    private final Worker upkeep;
    private final Worker leader;
    private final LedgerReplicas replicas;
    private final Splits splits;
    private final PeerCapacity room;
    private final FeedServer feedServer;
    private final PeerFeed feed;
    private final TimeBarrier barrier;
    private final LedgerMetrics metrics;
    private volatile List<DayRules> openDays = List.of();
    private volatile boolean stopping;

    /** Starts at once. The directory must be on the same file system as Raft's, which links to files in it. */
    public LedgerService(
            Environment env,
            Genesis genesis,
            Path directory,
            RaftHost raft,
            Peers peers,
            ClusterView cluster,
            ClusterClock clock,
            DiskGuard disk,
            PrometheusRegistry registry) {

        upkeep = new Worker(env, "ledger-upkeep", this::keepUp);
        leader = new Worker(env, "ledger-leader", Urgency.VERDICT, this::lead);

        this.cluster = cluster;
        this.clock = clock;
        capacity = new Capacity(env, disk, () -> copyBytes().getSum());
        feedServer = new FeedServer(env, peers, copies);
        feed = new PeerFeed(env, peers, cluster, feedServer);
        barrier = new TimeBarrier(env, peers, cluster, copies, leader::wake);
        metrics = new LedgerMetrics(registry, copies.values());
        room = new PeerCapacity(env, peers, capacity::hasDisk, this::fullShards);
        // A node that would refuse all events is not fit to lead.
        LeaderFitness fitness = new LeaderFitness(
                env,
                peers,
                shard -> Optional.ofNullable(copies.get(shard))
                        .filter(copy -> capacity.hasDisk() && !stopping && !copy.machine.storesOnly())
                        .map(copy -> copy.replica));
        splits = new Splits(env, peers.self(), copies, cluster, clock);
        replicas = new LedgerReplicas(
                env, genesis, peers.self(), fitness, directory, raft, copies, new Surroundings(raft), leader::wake);
        peers.register(PeerMethod.INGEST, this::ingest);
        cluster.onChange(upkeep::wake);
        upkeep.start();
        leader.start();
    }

    /** Answers an untrusted {@link Ingest} request without blocking. Fails if any of it is malformed. */
    public CompletableFuture<byte[]> ingest(byte[] request) {
        List<CompletableFuture<Ingest.Outcome>> outcomes;
        try {
            outcomes = Ingest.decodeRequest(request).stream().map(this::ingest).toList();
        } catch (MalformedException e) {
            return CompletableFuture.failedFuture(e);
        }
        return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> outcomes.stream().map(CompletableFuture::join).toList())
                .thenApply(all -> {
                    all.forEach(metrics::count);
                    return Ingest.encodeAnswer(all);
                });
    }

    public DeltaFeed feed() {
        return feed;
    }

    public List<NodeReport.LedgerCopy> report() {
        return copies.values().stream()
                .map(copy -> copy.report(capacity.hasMemory(), cluster.current()))
                .toList();
    }

    /** See {@link NodeReport#roomBytes}. */
    public long roomBytes() {
        return capacity.roomBytes();
    }

    public NodeMemory memory() {
        return capacity.memory();
    }

    /** The node's counters need memory too, and only refusing events stops them from growing. */
    public void shareMemory(LongSupplier counterBytes, BooleanSupplier countersHaveRoom) {
        capacity.shareMemory(counterBytes, countersHaveRoom);
    }

    /** For a node that is about to stop. */
    public void declineToLead() {
        stopping = true;
    }

    /** Completes once every shard of the cluster judges events by that time or a later one. Fails after 30 s. */
    public CompletableFuture<Void> awaitTime(long millis) {
        return barrier.await(millis);
    }

    /**
     * Where a cursor lies in the history that a node's copy has applied. The copy extends it if the answer is {@code
     * BEHIND} or {@code AT_END}. A copy that restarted without a leader has applied only its snapshot, so after {@code
     * AHEAD} its log may still reach the cursor.
     */
    public CompletableFuture<Outbox.Relation> locate(String node, Cursor cursor) {
        return feed.locate(node, cursor);
    }

    /** Of this node's copy of a shard, if it has one. */
    public Optional<ReplicaStatus> replicaStatus(int shard) {
        return Optional.ofNullable(copies.get(shard)).map(copy -> copy.replica.status());
    }

    /** Close the Raft host first. */
    @Override
    public void close() throws IOException {
        upkeep.close();
        leader.close();
        feed.close();
        feedServer.close();
        for (Copy copy : copies.values()) {
            copy.proposer.close();
            copy.machine.close();
        }
        splits.close();
    }

    private CompletableFuture<Ingest.Outcome> ingest(Ingest.Part part) {
        Copy copy = copies.get(part.shard());
        View view = cluster.current();
        if (copy != null) {
            return copy.ingest(
                    part.batch(),
                    copy.mayLog(view)
                            && capacity.hasDisk()
                            && capacity.hasMemory()
                            && room.onOtherNodes(part.shard(), copy.shard.placement()));
        }
        boolean starting = view == null || replicas.gives(view, part.shard());
        return CompletableFuture.completedFuture(starting ? new Ingest.NotLeader(null) : new Ingest.StaleRoute());
    }

    private Duration keepUp() throws IOException, InterruptedException {
        measure();
        View view = cluster.current();
        if (view == null) {
            return UPKEEP_GAP;
        }
        openDays = view.schedule().days().stream()
                .filter(day -> !day.closed())
                .map(DayRules::of)
                .toList();
        leader.wake();
        for (Copy copy : copies.values()) {
            copy.outbox().trimThrough(view.progress().durableMinute());
        }
        replicas.follow(view);
        for (Copy copy : copies.values()) {
            copy.compareRules(openDays);
            copy.checkRescue(view.progress().nextMinute());
            Proposer.Orders orders = ordersFor(copy);
            if (orders != null) {
                copy.reconciler.tend(copy.shard, !clock.flows() || PlacementReconciler.isCalm(orders.timeMillis()));
            }
        }
        return UPKEEP_GAP;
    }

    private LongSummaryStatistics copyBytes() {
        return copies.values().stream()
                .mapToLong(copy -> copy.machine.listenerBytes())
                .summaryStatistics();
    }

    private List<Integer> fullShards() {
        return capacity.hasMemory()
                ? List.of()
                : copies.values().stream()
                        .filter(copy -> !copy.machine.storesOnly())
                        .map(copy -> copy.shard.id())
                        .toList();
    }

    private void measure() {
        capacity.measure(
                copyBytes(),
                copies.values().stream()
                        .filter(copy -> !copy.machine.storesOnly())
                        .mapToLong(copy -> copy.replica.unappliedBytes())
                        .sum());
        if (capacity.needsShortLogs()) {
            copies.values().forEach(copy -> copy.replica.shortenLog());
        }
    }

    private Duration lead() {
        long restNanos = LEADER_GAP.toNanos();
        for (Copy copy : copies.values()) {
            Proposer.Orders orders = ordersFor(copy);
            Standing standing = copy.machine.standing();
            if (orders == null || standing == null) {
                copy.proposer.standBy();
            } else {
                restNanos = Math.min(restNanos, copy.proposer.lead(standing, orders));
                // Here, since a slow disk holds up the upkeep.
                if (copy.proposer.isStrained() || !capacity.hasDisk()) {
                    copy.reconciler.seekRelief(copy.shard);
                }
            }
        }
        return Duration.ofNanos(restNanos);
    }

    /** Null unless the copy leads and may log, and enough clocks agree on a time. */
    private Proposer.@Nullable Orders ordersFor(Copy copy) {
        if (!copy.mayLog(cluster.current())) {
            return null;
        }
        // Followers ask too, so that the clocks are sampled already when one of them takes over.
        OptionalLong time = clock.agreedMillis(copy.shard.placement().members());
        return time.isPresent() && copy.replica.isLeader()
                ? new Proposer.Orders(time.getAsLong(), barrier.awaitedMillis(), openDays, splits.childToSplitOff(copy))
                : null;
    }

    private final class Surroundings implements LedgerMachine.Surroundings {
        private final RaftHost raft;

        Surroundings(RaftHost raft) {
            this.raft = raft;
        }

        @Override
        public void chunkAdded() {
            feedServer.wake();
        }

        @Override
        public void sealed() {
            cluster.reportSoon();
        }

        @Override
        public void listenersDropped(int shard) {
            Copy copy = copies.get(shard);
            if (copy != null) {
                copy.replica.snapshotSoon();
            }
        }

        @Override
        public void childBorn(int child, Path snapshot, Ledger state) throws IOException {
            splits.keepFirstState(child, state);
            raft.seed(child, snapshot);
            cluster.reportSoon();
        }

        @Override
        public Optional<Ledger> claimFirstState(int child) {
            return splits.claimFirstState(child);
        }
    }
}
