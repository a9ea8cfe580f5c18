package hushcount.simulation.raft;

import hushcount.server.peer.Peers;
import hushcount.server.raft.LogEnd;
import hushcount.server.raft.RaftHost;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.link.Detour;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.log.SnapshotFetcher;
import hushcount.server.raft.log.StoredReplica;
import hushcount.server.raft.standing.GroupView;
import hushcount.server.store.DayKeys;
import hushcount.server.store.FileCopier;
import hushcount.simulation.machine.SimulatedProcess;
import hushcount.wire.ByteReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;

/** A simulated node's replicas. {@code RaftContract} holds it and {@code RatisHost} to the same behaviour. */
public final class ModelHost implements RaftHost {
    private final SimulatedProcess process;
    private final Path directory;
    private final Peers peers;
    private final FileCopier copier;
    private final Tuning tuning;
    private final Map<Long, ModelReplica> replicas = new HashMap<>();
    private final Set<Long> unborn = new HashSet<>();
    private final Semaphore snapshotTurn = new Semaphore(1);
    private boolean closed;
    private boolean adoptsCopies;

    /** @param logBytes how much a replica applies between two snapshots */
    public ModelHost(SimulatedProcess process, Path directory, Peers peers, FileCopier copier, long logBytes) {
        this(
                process,
                directory,
                peers,
                copier,
                new Tuning(Tuning.forDisk(0).electionTimeout(), logBytes, Duration.ZERO));
    }

    ModelHost(SimulatedProcess process, Path directory, Peers peers, FileCopier copier, Tuning tuning) {
        this.process = process;
        this.directory = directory;
        this.peers = peers;
        this.copier = copier;
        this.tuning = tuning;
        for (GroupLink.Method method : GroupLink.Method.values()) {
            peers.register(method.number, request -> {
                ByteReader in = new ByteReader(request);
                return replica(in.readVarlong()).handle(method, in);
            });
        }
        Detour.serve(peers, tuning);
        copier.serve(
                SnapshotFetcher.KIND,
                name -> replica(Long.parseLong(name)).snapshots().offer());
    }

    @Override
    public Replica open(long groupId, List<String> members, boolean mayStartEmpty, ReplicatedMachine machine) {
        if (closed) {
            throw new IllegalStateException("the Raft host is closed");
        }
        GroupView view = new GroupView(members, mayStartEmpty);
        ModelReplica replica = replicas.get(groupId);
        if (replica == null) {
            ModelLink link = new ModelLink(process, peers, groupId, tuning);
            replica = new ModelReplica(process, link, files(groupId), machine, view, copier, snapshotTurn);
            replicas.put(groupId, replica);
            if (adoptsCopies) {
                replica.adoptCopy();
            }
            replica.start(unborn.remove(groupId));
        }
        replica.setView(view);
        return replica;
    }

    @Override
    public void seed(long groupId, Path prepared) throws IOException {
        files(groupId).takeSeed(prepared);
        Optional.ofNullable(replicas.get(groupId))
                .ifPresent(replica -> replica.snapshots().seedArrived());
    }

    @Override
    public void expectNew(long groupId) throws IOException {
        if (!replicas.containsKey(groupId) && !unborn.contains(groupId)) {
            files(groupId).markUnborn();
            unborn.add(groupId);
        }
    }

    @Override
    public void noteNeverJoined(long groupId) throws IOException {
        if (!replicas.containsKey(groupId)) {
            files(groupId).markUnborn();
        }
    }

    @Override
    public void stop(long groupId) {
        Optional.ofNullable(replicas.get(groupId))
                .ifPresent(replica -> replica.close().join());
        replicas.remove(groupId);
    }

    @Override
    public void remove(long groupId) throws IOException {
        stop(groupId);
        files(groupId).delete();
    }

    @Override
    public void destroyKeysBefore(int day) throws IOException {
        DayKeys.destroyBefore(directory, day);
    }

    @Override
    public Set<Long> storedGroups() throws IOException {
        return ReplicaFiles.groupsIn(directory);
    }

    /** The model's log cannot be read without opening it, so a stopped replica is as far as its snapshot. */
    @Override
    public LogEnd logEnd(long groupId) throws IOException {
        Optional<TermIndex> running = Optional.ofNullable(replicas.get(groupId)).flatMap(ModelReplica::lastEntry);
        return LogEnd.of(running.isPresent() ? running.get() : StoredReplica.lastEntry(files(groupId)));
    }

    @Override
    public void goOnWithout(Set<String> dead) {
        replicas.values().forEach(replica -> replica.goOnWithout(dead));
    }

    @Override
    public void adoptCopies() {
        adoptsCopies = true;
        replicas.values().forEach(Replica::adoptCopy);
    }

    @Override
    public void resign() {
        replicas.values().stream()
                .map(replica -> replica.voters().prepareToStop())
                .toList()
                .forEach(CompletableFuture::join);
        replicas.values().forEach(ModelReplica::resign);
        long deadlineNanos = process.nanoTime() + 2 * tuning.electionTimeout().toNanos();
        while (process.nanoTime() < deadlineNanos && replicas.values().stream().anyMatch(Replica::isLeader)) {
            process.parkNanos(tuning.heartbeat().toNanos());
        }
    }

    @Override
    public void close() {
        closed = true;
        replicas.values().stream().map(ModelReplica::close).toList().forEach(CompletableFuture::join);
    }

    private ModelReplica replica(long groupId) {
        ModelReplica replica = replicas.get(groupId);
        if (replica == null) {
            throw new IllegalStateException("group " + groupId + " is not open on " + peers.self());
        }
        return replica;
    }

    private ReplicaFiles files(long groupId) {
        return new ReplicaFiles(directory.resolve(Long.toString(groupId)), RaftGroupId.emptyGroupId());
    }
}
