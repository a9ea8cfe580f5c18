package hushcount.simulation.raft;

import hushcount.env.Signal;
import hushcount.env.Urgency;
import hushcount.rpc.RpcException;
import hushcount.server.raft.Continuity;
import hushcount.server.raft.NotLeaderException;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.gate.Gate;
import hushcount.server.raft.gate.Testifier;
import hushcount.server.raft.gate.Testimonies;
import hushcount.server.raft.gate.Voters;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.log.SnapshotFacts;
import hushcount.server.raft.log.SnapshotLabel;
import hushcount.server.raft.standing.GroupView;
import hushcount.server.raft.standing.Membership;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.server.raft.standing.Successions;
import hushcount.server.store.Directories;
import hushcount.server.store.FileCopier;
import hushcount.simulation.machine.Costs;
import hushcount.simulation.machine.SimulatedProcess;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of the model, and the thread that keeps it running and applies its entries. As in the product, every
 * mishap has the same cure: end the run, mend the files, start again behind the gate, and load the machine.
 */
final class ModelReplica implements Replica {
    private static final Logger LOG = LoggerFactory.getLogger(ModelReplica.class);

    private final SimulatedProcess process;
    private final ModelLink link;
    private final ReplicaFiles files;
    private final ReplicatedMachine machine;
    private final Gate gate;
    private final ModelSnapshots snapshots;
    private final Voters voters;
    private final Testifier testifier;
    private final Signal wakeUp;
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private GroupView view;
    private @Nullable ModelVoter run;
    private @Nullable ModelLoader loader;
    private @Nullable CompletableFuture<Void> override;
    private List<String> imposed = List.of();
    private boolean overrideMayLose;
    private String problem = "starting";
    private boolean closing;
    private long nextQuestionNanos;
    private long ledTerm;

    ModelReplica(
            SimulatedProcess process,
            ModelLink link,
            ReplicaFiles files,
            ReplicatedMachine machine,
            GroupView view,
            FileCopier copier,
            Semaphore snapshotTurn) {
        this.process = process;
        this.link = link;
        this.files = files;
        this.machine = machine;
        this.view = view;
        gate = new Gate(
                process,
                link.self(),
                link.tuning(),
                files,
                link::standing,
                relay -> link.through(relay)::standing,
                (node, number) -> link.call(node, GroupLink.Method.SUCCESSION, link.request(number)),
                new Testimonies(process, link.tuning()));
        testifier = new Testifier(
                process,
                link.self(),
                link.tuning(),
                (node, testimony) -> link.call(
                                node,
                                GroupLink.Method.TESTIMONY,
                                link.request(0).writeBytes(testimony))
                        .thenApply(reply -> new ByteReader(reply).readLong()),
                () -> running().map(this::standing));
        voters = new Voters(process, link.self(), link.groupId(), link.tuning(), link::standing, new Voter());
        wakeUp = new Signal(process);
        snapshots = new ModelSnapshots(link, files, copier, snapshotTurn, wakeUp::raise);
    }

    void start(boolean unborn) {
        if (unborn) {
            gate.beginWithoutPast(view);
        }
        process.threads("raft-" + link.groupId(), Urgency.VERDICT)
                .newThread(this::supervise)
                .start();
    }

    void setView(GroupView newView) {
        view = newView;
        wake();
    }

    void wake() {
        wakeUp.raise();
    }

    ModelSnapshots snapshots() {
        return snapshots;
    }

    CompletableFuture<Void> close() {
        closing = true;
        wake();
        return closed;
    }

    Optional<TermIndex> lastEntry() {
        return running().map(voter -> voter.log.last());
    }

    Voters voters() {
        return voters;
    }

    void goOnWithout(Set<String> dead) {
        gate.trustDiskWithout(dead);
        voters.goOnWithout(dead);
    }

    void resign() {
        running().flatMap(ModelVoter::asLeader).ifPresent(leader -> leader.resignTo(status().members()));
    }

    CompletableFuture<byte[]> handle(GroupLink.Method method, ByteReader in) {
        ModelVoter voter =
                running().orElseThrow(() -> new IllegalStateException("the replica does not answer: " + problem));
        testifier.answeredCall();
        String sender = in.readString();
        long term = in.readVarlong();
        switch (method) {
            case APPEND, HEARTBEAT -> {
                return voter.append(sender, term, in, method == GroupLink.Method.HEARTBEAT);
            }
            case VOTE -> {
                return voter.vote(sender, term, in);
            }
            case STANDING -> {
                voters.askedBy(sender, voter.leaderHint());
                voter.observe(term);
                CompletableFuture<Void> saved = term == 0 ? CompletableFuture.completedFuture(null) : voter.sync();
                return saved.thenApply(_ -> standing(voter).encode());
            }
            case DESCRIBE_SNAPSHOT -> {
                return CompletableFuture.completedFuture(snapshots.describe().encode());
            }
            case TESTIMONY -> {
                return CompletableFuture.completedFuture(new ByteWriter()
                        .writeLong(gate.hear(sender, in.readBytes()))
                        .toByteArray());
            }
            case SUCCESSION -> {
                return CompletableFuture.supplyAsync(() -> learn(Successions.one(sender, term)), process::spawn);
            }
            case BACKLOG -> throw new UnsupportedOperationException("the model's loads have one urgency");
            case SHRINK -> voters.shrinkNow();
            case TAKE_OVER -> voter.takeOver(term);
            case OFFER_SNAPSHOT -> {
                if (in.readVarlong() > voter.commitIndex()) {
                    snapshots.fetchFrom(sender);
                }
            }
        }
        return CompletableFuture.completedFuture(new byte[0]);
    }

    @Override
    public CompletableFuture<byte[]> propose(byte[] entry) {
        if (entry.length > MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException("an entry of " + entry.length + " bytes is over " + MAX_ENTRY_BYTES);
        }
        return leading().map(leader -> leader.propose(entry)).orElseGet(this::notLeader);
    }

    @Override
    public CompletableFuture<Void> readBarrier() {
        return leading().map(ModelLeader::readBarrier).orElseGet(this::notLeader);
    }

    @Override
    public boolean isLeader() {
        return leading().isPresent();
    }

    @Override
    public Optional<String> leaderHint() {
        return running().flatMap(ModelVoter::leaderHint);
    }

    @Override
    public void transferLeadership(String nodeId) {
        leading().ifPresent(leader -> leader.handOver(nodeId));
    }

    @Override
    public void changeMembers(List<String> members) {
        voters.steerTowards(members);
    }

    @Override
    public boolean missesAVoter() {
        return voters.missOne();
    }

    @Override
    public void snapshotSoon() {
        snapshots.request();
    }

    @Override
    public void shortenLog() {
        snapshots.hurry();
    }

    @Override
    public CompletableFuture<Void> continueAlone() {
        return impose(List.of(link.self()), true);
    }

    @Override
    public void allowCopies() {
        gate.allowCopies();
    }

    @Override
    public boolean restsOnCopies() {
        return gate.restsOnCopies();
    }

    @Override
    public Continuity continuity() {
        return gate.continuity();
    }

    @Override
    public long indexAtStart() {
        return gate.indexAtStart();
    }

    @Override
    public void adoptCopy() {
        gate.adoptCopy();
        wake();
    }

    @Override
    public long unappliedBytes() {
        return run == null ? 0 : run.unappliedBytes();
    }

    @Override
    public ReplicaStatus status() {
        long snapshot = files.snapshotLabel().position().getIndex();
        ReplicaStatus.Role following =
                run != null && run.decides ? ReplicaStatus.Role.FOLLOWER : ReplicaStatus.Role.LOADING;
        ReplicaStatus.Role working = isLeader() ? ReplicaStatus.Role.LEADER : following;
        return running()
                .map(voter -> new ReplicaStatus(
                        gate.isOpen() ? working : ReplicaStatus.Role.GATED,
                        voter.log.term(),
                        voter.log.members().all(),
                        voter.isSettled(),
                        voter.log.lastIndex(),
                        voter.reportedIndex(),
                        snapshot,
                        gate.isOpen() ? "" : gate.reason()))
                .orElseGet(() ->
                        new ReplicaStatus(ReplicaStatus.Role.STOPPED, 0, List.of(), false, -1, -1, snapshot, problem));
    }

    private byte[] learn(Successions successions) {
        try {
            files.learn(successions);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new byte[0];
    }

    private Optional<ModelVoter> running() {
        return run != null && run.health.isUp() ? Optional.of(run) : Optional.empty();
    }

    private Optional<ModelLeader> leading() {
        return run == null || !run.decides ? Optional.empty() : run.asLeader();
    }

    private <T> CompletableFuture<T> notLeader() {
        return CompletableFuture.failedFuture(new NotLeaderException(link.groupId(), leaderHint()));
    }

    private ReplicaStanding standing(ModelVoter voter) {
        return new ReplicaStanding(
                voter.log.term(),
                voter.log.last(),
                voter.log.members(),
                voter.asLeader().isPresent(),
                gate.state(),
                files.markState(),
                files.successions(),
                voter.log.diskHangs(link.tuning().patience()),
                voter.reportedIndex(),
                files.snapshotLabel().position().getIndex());
    }

    private void supervise() {
        Tuning tuning = link.tuning();
        try {
            if (gate.awaitsOnlySeed() && !Files.exists(files.seed())) {
                wakeUp.await(tuning.patience());
            }
            while (!closing) {
                try {
                    testifier.offerIfUnheard(view.members());
                    step();
                    wakeUp.await(
                            gate.isOpen() && run != null && run.decides && !snapshots.isDue()
                                    ? tuning.patience()
                                    : tuning.electionTimeout().dividedBy(8));
                } catch (IOException | RuntimeException e) {
                    failed(e);
                    process.sleep(tuning.electionTimeout());
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        stopRun();
        finishOverride(done -> done.completeExceptionally(new IOException("the replica was closed")));
        closed.complete(null);
    }

    private void step() throws IOException {
        if (override != null) {
            obeyOverride();
        }
        ModelVoter voter = run == null ? startRun() : run;
        voter.health.check();
        if (voter.decides) {
            machine.check();
        }
        loader().load();
        advance(voter);
        if (isLeader() && ledTerm != voter.log.term()) {
            ledTerm = voter.log.term();
            machine.mayLead();
        }
    }

    private ModelLoader loader() {
        return Objects.requireNonNull(loader);
    }

    private void advance(ModelVoter voter) throws IOException {
        if (snapshots.takeSeed()) {
            installIfAhead(files.seed(), voter.log.lastIndex());
        } else if (snapshots.takeFetched()) {
            takeCopiedSnapshot(voter);
        } else {
            gate.advance(() -> standing(voter), voter.log::synced, view);
            applyCommitted(voter);
            if (voter.decides) {
                snapshots.writeIfDue(voter, machine);
            } else {
                loader().goOn();
                resign();
                askForLeadersSnapshot(voter);
            }
        }
    }

    private long coveredIndex(ModelVoter voter) {
        return voter.decides
                ? voter.commitIndex()
                : Math.max(files.snapshotLabel().index(), loader().loadedIndex());
    }

    /** Unlike the product, it copies every snapshot that is ahead, so that short runs meet copying often. */
    private void askForLeadersSnapshot(ModelVoter voter) {
        String leader = voter.leaderHint().orElse(link.self());
        if (!leader.equals(link.self()) && process.nanoTime() >= nextQuestionNanos) {
            nextQuestionNanos = process.nanoTime() + link.tuning().purgeDelay().toNanos();
            var _ = link.call(leader, GroupLink.Method.DESCRIBE_SNAPSHOT, link.request(0))
                    .thenAccept(answer -> {
                        if (voter.health.isUp() && SnapshotFacts.decode(answer).index() > coveredIndex(voter)) {
                            snapshots.fetchFrom(leader);
                        }
                    });
        }
    }

    private void takeCopiedSnapshot(ModelVoter voter) throws IOException {
        if (!voter.decides) {
            loader().pause();
        }
        long index = SnapshotLabel.checkedIndex(files.incoming());
        if (index > coveredIndex(voter) && index <= voter.appliedIndex()) {
            snapshots.adoptFetched(voter);
        } else {
            installIfAhead(files.incoming(), coveredIndex(voter));
        }
    }

    private void applyCommitted(ModelVoter voter) throws IOException {
        while (voter.health.isUp() && !closing && voter.appliedIndex() < voter.commitIndex()) {
            long index = voter.appliedIndex() + 1;
            ModelEntry entry = voter.log.entry(index);
            if (!voter.decides) {
                voter.applied(index, new byte[0]);
                continue;
            }
            process.work(Costs.APPLIED_BYTE * entry.data().length);
            voter.applied(index, entry.isData() ? machine.apply(index, entry.data()) : entry.data());
            snapshots.applied(entry.data().length);
        }
    }

    private ModelVoter startRun() throws IOException {
        ModelLog log = recover();
        if (Files.exists(files.seed()) && SnapshotLabel.checkedIndex(files.seed()) > log.lastIndex()) {
            files.adopt(files.seed());
            log = recover();
        }
        testifier.forgetLastRun();
        run = new ModelVoter(link, log, gate, () -> view, this::wake, machine.succeedsLeader());
        loader = new ModelLoader(process, files, machine, run, gate, this::wake);
        return run;
    }

    private ModelLog recover() throws IOException {
        files.recoverQuickly(() -> false);
        ModelLog log = new ModelLog(new RecordFile(process, files), files.snapshotLabel());
        log.sync().join();
        return log;
    }

    private void stopRun() {
        ModelVoter stopping = run;
        if (stopping != null) {
            run = null;
            stopping.stop();
            loader().pause();
            ReplicaStanding reached = standing(stopping);
            gate.close(reached);
            TermIndex synced = stopping.log.synced();
            testifier.runEnded(reached, stopping.log.membersIndex() <= synced.getIndex() ? synced : reached.last());
            stopping.log.sync().exceptionally(_ -> null).join();
            snapshots.awaitIdle();
        }
    }

    private void installIfAhead(Path snapshot, long index) throws IOException {
        if (SnapshotLabel.checkedIndex(snapshot) <= index) {
            Directories.deleteTree(snapshot);
        } else {
            problem = "installing a snapshot";
            stopRun();
            files.adopt(snapshot);
        }
        wake();
    }

    private CompletableFuture<Void> impose(List<String> next, boolean mayLose) {
        override = override == null ? new CompletableFuture<>() : override;
        imposed = next;
        overrideMayLose = mayLose;
        wake();
        return override;
    }

    private void obeyOverride() throws IOException {
        stopRun();
        ModelLog log = recover();
        if (!overrideMayLose) {
            files.requireIntact();
        }
        testifier.forgetLastRun();
        log.vote(log.term() + 1, "");
        log.put(log.lastIndex() + 1, ModelEntry.of(log.term(), Membership.of(imposed)));
        log.sync().join();
        files.markIntact();
        gate.waive();
        finishOverride(done -> done.complete(null));
    }

    private void failed(Exception cause) {
        String message = RpcException.describe(cause);
        if (!message.equals(problem)) {
            LOG.warn("Group {} failed here, and will start again", link.groupId(), cause);
        }
        problem = message;
        finishOverride(done -> done.completeExceptionally(cause));
        stopRun();
    }

    private void finishOverride(Consumer<CompletableFuture<Void>> finish) {
        CompletableFuture<Void> done = override;
        override = null;
        Optional.ofNullable(done).ifPresent(finish);
    }

    private final class Voter implements Voters.Local {
        @Override
        public Optional<ReplicaStanding> standing() {
            return running().map(ModelReplica.this::standing);
        }

        @Override
        public List<String> members() {
            return view.members();
        }

        @Override
        public void propose(List<String> next) {
            leading().ifPresent(leader -> leader.changeMembers(next));
        }

        @Override
        public void resignTo(List<String> successors) {
            leading().ifPresent(leader -> leader.resignTo(successors));
        }

        @Override
        public CompletableFuture<Void> impose(List<String> next) {
            return ModelReplica.this.impose(next, false);
        }

        @Override
        public CompletableFuture<Boolean> reaches(String node) {
            return link.call(node, GroupLink.Method.STANDING, link.request(0))
                    .handle((_, failure) -> GroupLink.cameFromTheNode(failure));
        }

        @Override
        public void askToShrink(String leader) {
            var _ = link.call(leader, GroupLink.Method.SHRINK, link.request(0));
        }
    }
}
