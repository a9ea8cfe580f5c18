package hushcount.server.control;

import hushcount.formats.Json;
import hushcount.server.control.orders.Administration;
import hushcount.server.control.orders.Protocol;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.Policy;
import hushcount.server.identity.NodeAddress;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.raft.RaftHost;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.view.Progress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Copied folders may be old, so a ledger that has too few others waits. The controller goes on from them, since the
 * operator needs it to say which they are, but it halts the cluster first.
 */
final class CopiedFolders {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Peers peers;
    private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);

    CopiedFolders(Peers peers, RaftHost raft) {
        this.peers = peers;
        peers.register(PeerMethod.ADOPT_COPIES, _ -> {
            raft.adoptCopies();
            return CompletableFuture.completedFuture(Protocol.NOTHING);
        });
    }

    /** Hands the doubt about this node's replica of the controller, if there is one, over to the controller's log. */
    void haltIfCopied(Replica controller) {
        if (controller.restsOnCopies() && asking.isDone() && controller.status().role() != ReplicaStatus.Role.GATED) {
            controller
                    .leaderHint()
                    .ifPresent(leader ->
                            asking = call(leader, PeerMethod.HALT_AS_COPIED, Json.write(controller.indexAtStart()))
                                    .thenRun(controller::adoptCopy));
        }
    }

    /**
     * An operator who has answered since the replica started has answered for its copy too, so a late request changes nothing. A
     * later copy starts from a log that has the answer, and halts the cluster again.
     */
    static Administration.Decision halt(ControllerState state, long indexAtStart) {
        long answered = state.policy().doubtAnsweredIndex();
        boolean covered = state.progress().rolledBack()
                || state.progress().holds(Progress.Hold.COPIED)
                || (answered != Policy.NEVER && answered > indexAtStart);
        return new Administration.Decision(
                covered ? state : state.with(state.progress().with(Progress.Hold.COPIED)), null, "");
    }

    /** What to log at that index for an order that leads from one state to the next. */
    static ControllerState notingAnswer(ControllerState before, ControllerState next, long index) {
        return isInDoubt(before.progress()) && !isInDoubt(next.progress())
                ? next.with(next.policy().withDoubtAnsweredAt(index))
                : next;
    }

    private static boolean isInDoubt(Progress progress) {
        return progress.copied() || progress.rolledBack();
    }

    /** Passes on the operator's word that the folders were moved. A node that misses it is refilled by the others. */
    CompletableFuture<Void> adoptOn(List<NodeAddress> nodes) {
        return CompletableFuture.allOf(nodes.stream()
                .map(node -> call(node.id(), PeerMethod.ADOPT_COPIES, Protocol.NOTHING)
                        .exceptionally(_ -> Protocol.NOTHING))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<byte[]> call(String node, int method, byte[] request) {
        return peers.call(Peers.Lane.CONTROL, node, method, request, TIMEOUT);
    }
}
