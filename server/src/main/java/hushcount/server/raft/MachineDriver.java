package hushcount.server.raft;

import hushcount.env.Urgency;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;

/** Ratis's state machine: applies committed entries to a {@link ReplicatedMachine}. */
final class MachineDriver extends BaseStateMachine {
    private static final CompletableFuture<Message> DONE = CompletableFuture.completedFuture(Message.EMPTY);
    /** An entry costs about this much heap and replay time, however small it is. */
    private static final int ENTRY_WEIGHT_BYTES = 1024;
    /** A follower does not put off entries up to this size, such as seals and the controller's releases. */
    private static final int LIGHT_ENTRY_BYTES = 64 << 10;

    /** A snapshot's place in the log, and the work that is left to write it. */
    record Capture(SnapshotLabel label, ReplicatedMachine.Remainder remainder) {}

    private record Waiter(long index, CompletableFuture<Boolean> applied) {}

    private final ReplicatedMachine machine;
    private final boolean storesOnly;
    private final ReplicaParts parts;
    private final Proposals proposals;
    private final Health health;
    private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
    private final AtomicLong logWeight = new AtomicLong();
    private volatile SnapshotLabel applied;
    private volatile boolean leads;

    /** The machine must be in the state of the files' snapshot, unless the run only stores and so never calls it. */
    MachineDriver(
            ReplicatedMachine machine, boolean storesOnly, ReplicaParts parts, Proposals proposals, Health health) {
        this.machine = machine;
        this.storesOnly = storesOnly;
        this.parts = parts;
        this.proposals = proposals;
        this.health = health;
        this.applied = parts.files().snapshotLabel();
        setLastAppliedTermIndex(applied.position());
    }

    static long weightOf(LogEntryProto entry) {
        return (long) ENTRY_WEIGHT_BYTES
                + entry.getStateMachineLogEntry().getLogData().size();
    }

    boolean storesOnly() {
        return storesOnly;
    }

    long appliedIndex() {
        return storesOnly
                ? ReplicaStanding.NOTHING.getIndex()
                : applied.position().getIndex();
    }

    /** The bytes applied since the last capture. */
    long logWeight() {
        return logWeight.get();
    }

    /** Completes with true once the index is applied, or with false if the run ends first. Indexes must not fall. */
    CompletableFuture<Boolean> whenApplied(long index) {
        var waiter = new Waiter(index, new CompletableFuture<>());
        waiters.add(waiter);
        releaseWaiters();
        return waiter.applied();
    }

    synchronized Capture capture(Path directory) throws IOException {
        health.check();
        logWeight.set(0);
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
        boolean awaited = leads || entry.getStateMachineLogEntry().getLogData().size() <= LIGHT_ENTRY_BYTES;
        (awaited ? Urgency.VERDICT : Urgency.BULK).adopt();
        if (!storesOnly) {
            applyOrFail(entry).ifPresent(answer -> proposals.answer(entry.getStateMachineLogEntry(), answer));
        }
        notifyTermIndexUpdated(entry.getTerm(), entry.getIndex());
        return DONE;
    }

    @Override
    public synchronized void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
        if (health.isUp()) {
            var entry = LogEntryProto.newBuilder().setTerm(term).setIndex(index).setConfigurationEntry(members);
            applied = new SnapshotLabel(TermIndex.valueOf(term, index), entry.build());
        }
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        updateLastAppliedTermIndex(term, index);
        releaseWaiters();
    }

    /** A sole member elects itself without a message. Elections are paused while gated, but only just after the start. */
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
    public @Nullable SnapshotInfo getLatestSnapshot() {
        TermIndex position = parts.files().snapshotLabel().position();
        return position.equals(ReplicaStanding.NOTHING) ? null : new FileListSnapshotInfo(List.of(), position);
    }

    /** A failure ends the run under the lock, or a waiting snapshot could capture half an entry. */
    private synchronized Optional<byte[]> applyOrFail(LogEntryProto entry) {
        try {
            return Optional.of(apply(entry));
        } catch (IOException | RuntimeException | Error e) {
            // Never thrown at Ratis, whose thread would spin for good if the replica were closing.
            health.fail(e);
            return Optional.empty();
        }
    }

    private byte[] apply(LogEntryProto entry) throws IOException {
        health.check();
        byte[] answer = machine.apply(
                entry.getIndex(), entry.getStateMachineLogEntry().getLogData().toByteArray());
        applied = new SnapshotLabel(TermIndex.valueOf(entry), applied.membersEntry());
        logWeight.addAndGet(weightOf(entry));
        return answer;
    }

    private void releaseWaiters() {
        for (Waiter first; (first = waiters.peek()) != null && (first.index() <= appliedIndex() || !health.isUp()); ) {
            waiters.remove(first);
            first.applied().complete(health.isUp());
        }
    }
}
