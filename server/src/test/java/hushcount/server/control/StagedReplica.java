package hushcount.server.control;

import hushcount.server.control.state.ControllerMachine;
import hushcount.server.raft.Continuity;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** A replica of the controller that commits each entry at once, unless it is told to fail. */
final class StagedReplica implements Replica {
    final List<String> successors = new ArrayList<>();
    final ControllerMachine machine = new ControllerMachine(() -> {});
    final AtomicInteger overrides = new AtomicInteger();
    /** Counts the times that it was asked whether it leads. */
    final AtomicInteger polls = new AtomicInteger();

    volatile boolean committing = true;
    volatile boolean leads;

    @Override
    public CompletableFuture<byte[]> propose(byte[] entry) {
        try {
            if (!committing) {
                throw new IOException("no majority");
            }
            return CompletableFuture.completedFuture(machine.apply(0, entry));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public CompletableFuture<Void> readBarrier() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean isLeader() {
        polls.incrementAndGet();
        return leads;
    }

    @Override
    public Optional<String> leaderHint() {
        return Optional.empty();
    }

    @Override
    public void transferLeadership(String nodeId) {
        successors.add(nodeId);
    }

    @Override
    public void changeMembers(List<String> members) {}

    @Override
    public void snapshotSoon() {}

    @Override
    public void shortenLog() {}

    @Override
    public CompletableFuture<Void> continueAlone() {
        overrides.incrementAndGet();
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void allowCopies() {}

    @Override
    public boolean restsOnCopies() {
        return false;
    }

    @Override
    public Continuity continuity() {
        return new Continuity.Confirmed(0);
    }

    @Override
    public long indexAtStart() {
        return -1;
    }

    @Override
    public void adoptCopy() {}

    @Override
    public long unappliedBytes() {
        return 0;
    }

    @Override
    public ReplicaStatus status() {
        return new ReplicaStatus(ReplicaStatus.Role.GATED, 1, List.of(), false, -1, -1, -1, "");
    }
}
