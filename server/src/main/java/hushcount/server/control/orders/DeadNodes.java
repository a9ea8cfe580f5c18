package hushcount.server.control.orders;

import hushcount.formats.Json;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.raft.RaftHost;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operator's word that these nodes are dead, and that the others' disks are their own. A node that has no controller
 * cannot check a token, so the order comes to each node under another node's certificate.
 *
 * @param moved whether the others' folders count even if they are copies
 */
public record DeadNodes(List<String> nodes, boolean moved) {
    private static final Logger LOG = LoggerFactory.getLogger(DeadNodes.class);

    public static void serve(Peers peers, RaftHost raft) {
        AtomicReference<DeadNodes> last = new AtomicReference<>(new DeadNodes(List.of(), false));
        peers.register(PeerMethod.DECLARE_DEAD, request -> {
            DeadNodes order = Json.read(request, DeadNodes.class);
            if (!order.equals(last.getAndSet(order))) {
                LOG.warn("The operator declares {} dead, so this node trusts its own disk", order.nodes());
            }
            if (order.moved()) {
                raft.adoptCopies();
            }
            raft.goOnWithout(new TreeSet<>(order.nodes()));
            return CompletableFuture.completedFuture(Protocol.NOTHING);
        });
    }
}
