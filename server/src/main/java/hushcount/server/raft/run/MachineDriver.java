package hushcount.server.raft.run;

import hushcount.env.Urgency;
import hushcount.server.raft.Health;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.raft.log.EntryBytes;
import hushcount.server.raft.log.EntryLog;
import hushcount.server.raft.log.SnapshotLabel;
import hushcount.server.raft.standing.ReplicaStanding;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * Ratis's state machine. It passes over committed entries until a {@link Loader} has brought the {@link ReplicatedMachine}
 * up to them. From then on it decides: it applies each one, on Ratis's thread.
 */
public final class MachineDriver extends BaseStateMachine {
    private static final CompletableFuture<Message> DONE = CompletableFuture.completedFuture(Message.EMPTY);
    /** A follower does not put off entries up to this size, such as seals and the controller's releases. */
    private static final int LIGHT_ENTRY_BYTES = 64 << 10;

    /** A snapshot's place in the log, and the work that is left to write it. */
    record Capture(SnapshotLabel label, ReplicatedMachine.Remainder remainder) {}

    /** What the driver needs of its run. */
    interface Run {
        EntryLog log();

        Backlog backlog();

        /** It has won an election, and passed every entry of earlier leaders. Must not block. */
        void elected();

        /** It has passed an entry without applying it. Must not block. */
        void passed();
    }

    private record Waiter(long index, CompletableFuture<Boolean> applied) {}

    private final ReplicatedMachine machine;
    private final ReplicaParts parts;
    private final Run run;
    private final Proposals proposals;
    private final Health health;
    private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
    /** Guards the start of deciding. Unlike the driver's own monitor, it is not held while an entry is applied. */
    private final Object passing = new Object();

    private volatile long passedIndex;
    private volatile SnapshotLabel applied = SnapshotLabel.NONE;
    private volatile boolean decides;
    private volatile boolean leads;
    private volatile boolean putOff;

    MachineDriver(ReplicatedMachine machine, ReplicaParts parts, Run run, Proposals proposals, Health health) {
        this.machine = machine;
        this.parts = parts;
        this.run = run;
        this.proposals = proposals;
        this.health = health;
        passedIndex = parts.files().snapshotLabel().index();
        setLastAppliedTermIndex(parts.files().snapshotLabel().position());
    }

    public boolean decides() {
        return decides;
    }

    /** See {@link ReplicatedMachine#keepsStateInFiles}. */
    public boolean keepsStateInFiles() {
        return machine.keepsStateInFiles();
    }

    /** See {@link ReplicatedMachine#bytesSparedByWaiting}. */
    long bytesSparedByWaiting() {
        return machine.bytesSparedByWaiting();
    }

    /** -1 unless it decides. */
    public long appliedIndex() {
        return decides ? applied.index() : SnapshotLabel.NONE.index();
    }

    /** How far the machine has come, also while it is being loaded. */
    public long loadedIndex() {
        return applied.index();
    }

    /** Puts the machine in the state of the files' snapshot. Returns false if the machine will not have it now. */
    synchronized boolean restore() throws IOException {
        health.check();
        putOff = !machine.mayLoad(parts.files().snapshot());
        if (putOff) {
            return false;
        }
        parts.files().restore(machine);
        applied = parts.files().snapshotLabel();
        return true;
    }

    /** See {@link ReplicatedMachine#loadsLater}. */
    boolean loadsLater() {
        return machine.loadsLater();
    }

    /** See {@link ReplicatedMachine#checksLater}. */
    public boolean checksLater() {
        return machine.checksLater();
    }

    /** Whether the machine refused the last attempt to load it. */
    boolean isPutOff() {
        return putOff;
    }

    /** Applies the next entry that was passed. Returns false if there is none. */
    synchronized boolean replayNext() throws IOException {
        if (applied.index() >= passedIndex) {
            return false;
        }
        applyNext();
        return true;
    }

    /** Returns false, and changes nothing, if an entry is left to replay. */
    boolean beginDeciding() {
        synchronized (passing) {
            decides = applied.index() == passedIndex;
        }
        machine.mayLead();
        return decides;
    }

    /** The machine keeps its state, and an entry that is being applied is finished. */
    void stopDeciding() {
        decides = false;
        releaseWaiters();
    }

    /** Completes with true once the index is applied, or with false if it stops deciding first. Indexes must not fall. */
    CompletableFuture<Boolean> whenApplied(long index) {
        var waiter = new Waiter(index, new CompletableFuture<>());
        waiters.add(waiter);
        releaseWaiters();
        return waiter.applied();
    }

    synchronized Capture capture(Path directory) throws IOException {
        health.check();
        return new Capture(applied, machine.snapshot(directory));
    }

    /** Returns once the machine will not be called again. */
    void halt() {
        synchronized (this) {
            health.end();
        }
        releaseWaiters();
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        // An outline is not light: its entry is one of a backlog.
        int bytes = entry.getStateMachineLogEntry().getLogData().size();
        (leads || !decides || (bytes > 0 && bytes <= LIGHT_ENTRY_BYTES)
                        ? Urgency.VERDICT
                        : run.backlog().urgency())
                .adopt();
        notifyTermIndexUpdated(entry.getTerm(), entry.getIndex());
        return DONE;
    }

    /** Comes before Ratis calls a new leader ready, which {@link #notifyTermIndexUpdated} does not. */
    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
        take(index);
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        take(index);
        updateLastAppliedTermIndex(term, index);
        releaseWaiters();
    }

    /** A last guard, since a sole member would elect itself without a message. Elections are paused while gated. */
    @Override
    public void notifyLeaderChanged(RaftGroupMemberId self, RaftPeerId leader) {
        leads = leader.equals(self.getPeerId());
        if (leads && !parts.gate().isOpen()) {
            var failure = new IllegalStateException("elected behind the restart gate");
            health.fail(failure);
            throw failure;
        }
    }

    @Override
    public void notifyLeaderReady() {
        run.elected();
        machine.mayLead();
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        TermIndex position = parts.files().snapshotLabel().position();
        return position.equals(ReplicaStanding.NOTHING) ? null : new FileListSnapshotInfo(List.of(), position);
    }

    private void take(long index) {
        boolean applies;
        synchronized (passing) {
            passedIndex = index;
            applies = decides;
        }
        if (applies) {
            applyOrFail(index).ifPresent(Runnable::run);
        } else {
            run.passed();
        }
    }

    /**
     * Returns what answers the proposer. A failure ends the run under the lock, or a waiting snapshot could capture half an
     * entry.
     */
    private synchronized Optional<Runnable> applyOrFail(long index) {
        try {
            return decides && applied.index() < index ? Optional.of(applyNext()) : Optional.empty();
        } catch (IOException | RuntimeException | Error e) {
            // Never thrown at Ratis, whose thread would spin for good if the replica were closing.
            health.fail(e);
            return Optional.empty();
        }
    }

    private Runnable applyNext() throws IOException {
        health.check();
        LogEntryProto entry = Objects.requireNonNull(run.log().read(applied.index() + 1), "a committed entry");
        StateMachineLogEntryProto proposal = entry.getStateMachineLogEntry();
        byte[] answer =
                entry.hasStateMachineLogEntry() ? machine.apply(entry.getIndex(), EntryBytes.of(entry)) : new byte[0];
        applied = applied.after(entry);
        return () -> proposals.answer(proposal, answer);
    }

    private void releaseWaiters() {
        for (Waiter first; (first = waiters.peek()) != null && (first.index() <= appliedIndex() || !mayApply()); ) {
            waiters.remove(first);
            first.applied().complete(mayApply() && first.index() <= appliedIndex());
        }
    }

    private boolean mayApply() {
        return health.isUp() && decides;
    }
}
