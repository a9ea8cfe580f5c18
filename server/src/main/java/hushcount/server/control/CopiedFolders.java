package hushcount.server.control;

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
    private long ledTerm;
    private boolean haltedInTerm;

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
                            asking = call(leader, PeerMethod.HALT_AS_COPIED).thenRun(controller::adoptCopy));
        }
    }

    /** On the leader, before each order that it takes. */
    void noteLed(long term, Progress progress) {
        boolean halted = progress.rolledBack() || progress.holds().contains(Progress.Hold.COPIED);
        haltedInTerm = halted || (haltedInTerm && term == ledTerm);
        ledTerm = term;
    }

    /**
     * One halt covers the whole term, since no entry is lost while a leader lasts. A replica that asks late would otherwise
     * undo the operator's answer.
     */
    Administration.Decision halt(ControllerState state) {
        return new Administration.Decision(
                haltedInTerm ? state : state.with(state.progress().with(Progress.Hold.COPIED)), null, "");
    }

    /** Passes on the operator's word that the folders were moved. A node that misses it is refilled by the others. */
    CompletableFuture<Void> adoptOn(List<NodeAddress> nodes) {
        return CompletableFuture.allOf(nodes.stream()
                .map(node -> call(node.id(), PeerMethod.ADOPT_COPIES).exceptionally(_ -> Protocol.NOTHING))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<byte[]> call(String node, int method) {
        return peers.call(Peers.Lane.CONTROL, node, method, Protocol.NOTHING, TIMEOUT);
    }
}
