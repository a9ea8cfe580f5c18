package hushcount.server.raft.host;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.raft.ErasableEntries;
import hushcount.server.raft.LogEnd;
import hushcount.server.raft.LogRewriter;
import hushcount.server.raft.RaftHost;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.gate.Gate;
import hushcount.server.raft.gate.Testimonies;
import hushcount.server.raft.link.Detour;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.log.LeftKeys;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.log.ReplicaRewrite;
import hushcount.server.raft.log.SnapshotFetcher;
import hushcount.server.raft.log.StoredReplica;
import hushcount.server.raft.run.AppenderThread;
import hushcount.server.raft.run.RatisRun;
import hushcount.server.raft.run.ReplicaParts;
import hushcount.server.raft.run.Snapshotter;
import hushcount.server.raft.standing.GroupView;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.server.store.DayKeys;
import hushcount.server.store.Directories;
import hushcount.server.store.FileCopier;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** The Raft replicas of one node, each in a subdirectory named for its group. */
public final class RatisHost implements RaftHost {
    private final Path directory;
    private final Peers peers;
    private final FileCopier copier;
    private final Tuning tuning;
    private final RaftMetrics metrics;
    private final LeftKeys leftKeys;
    private final AtomicInteger firstKeptDay = new AtomicInteger();
    private final Map<Long, RatisReplica> replicas = new ConcurrentHashMap<>();
    /** Those that {@linkplain #loadAhead load ahead}, and that no call reaches. */
    private final Map<Long, RatisReplica> ahead = new ConcurrentHashMap<>();

    private final Set<Long> unborn = ConcurrentHashMap.newKeySet();
    private final AppenderThread appenders = new AppenderThread();
    private final Semaphore snapshotTurn = new Semaphore(1);
    private final Semaphore restoreTurns = new Semaphore(Environment.SYSTEM.processors());
    /** Never shut down, so that late answers still fail their futures; its threads end when idle. */
    private final Executor pool = Executors.newCachedThreadPool(Urgency.VERDICT.daemons("raft-pool"));

    private boolean closed;
    private boolean adoptsCopies;

    public RatisHost(Path directory, Peers peers, FileCopier copier, PrometheusRegistry registry) throws IOException {
        this(
                directory,
                peers,
                copier,
                registry,
                Tuning.forDisk(Directories.create(directory).toFile().getTotalSpace())
                        .forProcessors(Environment.SYSTEM.processors()));
    }

    RatisHost(Path directory, Peers peers, FileCopier copier, PrometheusRegistry registry, Tuning tuning) {
        this.directory = directory;
        this.peers = peers;
        this.copier = copier;
        this.tuning = tuning;
        this.leftKeys = new LeftKeys(directory);
        this.metrics = RaftMetrics.register(registry, replicas);
        for (var method : GroupLink.Method.values()) {
            peers.register(
                    method.number,
                    request -> replica(GroupLink.groupOf(request)).handle(method, request));
        }
        peers.register(
                PeerMethod.RAFT_FOLD,
                request -> replica(GroupLink.groupOf(request)).answerFolded(request));
        Detour.serve(peers, tuning);
        peers.whenBroken(node -> pool.execute(() -> replicas.values().stream()
                .map(RatisReplica::supervisor)
                .forEach(supervisor -> supervisor
                        .run()
                        .ifPresent(run -> run.earlyElection()
                                .suspect(node, supervisor.view().members())))));
        copier.serve(SnapshotFetcher.KIND, name -> replica(Long.parseLong(name)).offerSnapshot());
        copier.serve(
                SnapshotFetcher.DOUBTED_KIND,
                name -> replica(Long.parseLong(name)).offerDoubtedSnapshot());
    }

    @Override
    public synchronized Replica open(
            long groupId, List<String> members, boolean mayStartEmpty, ReplicatedMachine machine) {
        if (closed) {
            throw new IllegalStateException("the Raft host is closed");
        }
        var view = new GroupView(members, mayStartEmpty);
        RatisReplica replica = replicas.get(groupId);
        if (replica == null) {
            replica = takeAhead(groupId, members, machine).orElseGet(() -> create(groupId, view, machine));
            if (adoptsCopies) {
                replica.adoptCopy();
            }
            replicas.put(groupId, replica);
        }
        replica.supervisor().takePart(view);
        return replica;
    }

    @Override
    public synchronized void loadAhead(long groupId, List<String> likelyMembers, ReplicatedMachine machine) {
        if (!closed && !replicas.containsKey(groupId) && !ahead.containsKey(groupId) && !unborn.contains(groupId)) {
            RatisReplica replica = create(groupId, new GroupView(likelyMembers, false), machine);
            ahead.put(groupId, replica);
            replica.supervisor().start();
        }
    }

    private Optional<RatisReplica> takeAhead(long groupId, List<String> members, ReplicatedMachine machine) {
        RatisReplica loading = ahead.get(groupId);
        if (loading != null && !loading.supervisor().wasMadeFor(members, machine)) {
            stop(groupId, ahead);
        }
        return Optional.ofNullable(ahead.remove(groupId));
    }

    private RatisReplica create(long groupId, GroupView view, ReplicatedMachine machine) {
        var link = new GroupLink(peers, groupId, tuning);
        var files = files(link);
        if (machine instanceof ErasableEntries entries) {
            files.log().encrypt(entries);
        }
        var snapshotter = new Snapshotter(files, tuning, snapshotTurn, metrics.snapshotsWritten());
        var gate = new Gate(
                Environment.SYSTEM,
                link.self(),
                tuning,
                files,
                link.survey(),
                relay -> link.through(relay)::standing,
                link::announceSuccession,
                new Testimonies(Environment.SYSTEM, tuning));
        if (unborn.remove(groupId)) {
            gate.beginWithoutPast(view);
        }
        var parts = new ReplicaParts(link, files, gate, snapshotter, pool, appenders, restoreTurns);
        return new RatisReplica(parts, machine, view, copier, metrics);
    }

    /** The replica adopts or deletes the seed when it runs. No lock is taken, since a machine calls this from an apply. */
    @Override
    public void seed(long groupId, Path prepared) throws IOException {
        files(new GroupLink(peers, groupId, tuning)).takeSeed(prepared);
    }

    @Override
    public synchronized void expectNew(long groupId) throws IOException {
        stop(groupId, ahead);
        if (!replicas.containsKey(groupId) && !unborn.contains(groupId)) {
            files(new GroupLink(peers, groupId, tuning)).markUnborn();
            unborn.add(groupId);
        }
    }

    @Override
    public synchronized void noteNeverJoined(long groupId) throws IOException {
        stop(groupId, ahead);
        if (!replicas.containsKey(groupId)) {
            files(new GroupLink(peers, groupId, tuning)).markUnborn();
        }
    }

    @Override
    public void stop(long groupId) {
        stop(groupId, ahead);
        stop(groupId, replicas);
    }

    private static void stop(long groupId, Map<Long, RatisReplica> among) {
        RatisReplica replica = among.get(groupId);
        if (replica != null) {
            replica.supervisor().beginClosing();
            replica.supervisor().awaitClosed();
            among.remove(groupId);
        }
    }

    @Override
    public void remove(long groupId) throws IOException {
        stop(groupId);
        files(new GroupLink(peers, groupId, tuning)).delete();
        leftKeys.sweep(copier::isLending);
    }

    @Override
    public void destroyKeysBefore(int day) throws IOException {
        DayKeys.destroyBefore(directory, day);
        leftKeys.sweep(copier::isLending);
        if (firstKeptDay.getAndSet(day) < day) {
            replicas.values().stream()
                    .flatMap(replica -> replica.supervisor().run().stream())
                    .forEach(run -> run.log().emptyCache());
        }
    }

    @Override
    public boolean needsRewrite(long groupId, LogRewriter rewriter) throws IOException {
        return new ReplicaRewrite(files(new GroupLink(peers, groupId, tuning)), rewriter).isWanted();
    }

    @Override
    public void rewrite(long groupId, LogRewriter rewriter) throws IOException {
        if (replicas.containsKey(groupId)) {
            throw new IllegalStateException("group " + groupId + " is open");
        }
        new ReplicaRewrite(files(new GroupLink(peers, groupId, tuning)), rewriter).run();
    }

    @Override
    public Set<Long> storedGroups() throws IOException {
        return ReplicaFiles.groupsIn(directory);
    }

    @Override
    public LogEnd logEnd(long groupId) throws IOException {
        Optional<ReplicaStanding> running = Optional.ofNullable(replicas.get(groupId))
                .flatMap(replica -> replica.supervisor().run())
                .flatMap(RatisRun::readableStanding);
        return LogEnd.of(
                running.isPresent()
                        ? running.get().last()
                        : StoredReplica.lastEntry(files(new GroupLink(peers, groupId, tuning))));
    }

    @Override
    public void resign() {
        awaitAll(replicas.values().stream().map(replica -> replica.voters().prepareToStop()), tuning.patience());
        awaitAll(
                replicas.values().stream()
                        .flatMap(replica -> replica.supervisor().run().stream())
                        .map(run -> CompletableFuture.runAsync(
                                () -> run.resignTo(run.members().current()), pool)),
                tuning.electionTimeout().multipliedBy(2));
    }

    @Override
    public void goOnWithout(Set<String> dead) {
        replicas.values().forEach(replica -> pool.execute(() -> replica.goOnWithout(dead)));
    }

    @Override
    public synchronized void adoptCopies() {
        adoptsCopies = true;
        replicas.values().forEach(Replica::adoptCopy);
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        ahead.keySet().forEach(groupId -> stop(groupId, ahead));
        replicas.values().forEach(replica -> replica.supervisor().beginClosing());
        replicas.values().forEach(replica -> replica.supervisor().awaitClosed());
        leftKeys.sweep(copier::isLending);
    }

    private static void awaitAll(Stream<CompletableFuture<Void>> work, Duration longest) {
        CompletableFuture.allOf(work.toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, longest.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    private RatisReplica replica(long groupId) {
        RatisReplica replica = replicas.get(groupId);
        if (replica == null) {
            throw new IllegalStateException("group " + groupId + " is not open on " + peers.self());
        }
        return replica;
    }

    private ReplicaFiles files(GroupLink link) {
        return new ReplicaFiles(directory.resolve(Long.toString(link.groupId())), link.ratisId());
    }
}
