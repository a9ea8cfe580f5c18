package hushcount.server.control.link;

import hushcount.env.Clock;
import hushcount.formats.Json;
import hushcount.server.admin.Status;
import hushcount.server.admin.Trouble;
import hushcount.server.control.orders.Protocol;
import hushcount.server.identity.NodeAddress;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Roster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The running nodes that were added in a history which the controller has lost. They may hold the last copies of days. But that history
 * may also have revoked them, and members learn every secret, so only the operator lets them in again.
 */
public final class ForgottenNodes {
    private static final Duration MEMORY = Duration.ofSeconds(30);

    private record Heard(NodeAddress node, long atNanos) {}

    private final Clock clock;

    private final Map<String, Heard> byId = new ConcurrentSkipListMap<>();

    public ForgottenNodes(Clock clock, Peers peers) {
        this.clock = clock;

        peers.registerWithCaller(PeerMethod.INTRODUCE, (caller, request) -> {
            NodeAddress node = Json.read(request, NodeAddress.class);
            if (node.id().equals(caller)) {
                byId.put(caller, new Heard(node, clock.nanoTime()));
            }
            return CompletableFuture.completedFuture(Protocol.NOTHING);
        });
    }

    public Status addTo(Status status, Roster roster) {
        Status told = status;
        for (NodeAddress node : missingFrom(roster)) {
            told = told.withProblem(Status.forgettingOf(node));
        }
        return told;
    }

    public Trouble addTo(Trouble trouble, Roster roster) {
        return new Trouble(trouble.kind(), trouble.nodes(), trouble.survivors(), missingFrom(roster));
    }

    private List<NodeAddress> missingFrom(Roster roster) {
        return byId.values().stream()
                .filter(heard -> clock.nanoTime() - heard.atNanos() < MEMORY.toNanos())
                .map(Heard::node)
                .filter(node -> roster.node(node.id()).isEmpty() && !roster.mayHaveRemoved(node.id()))
                .toList();
    }
}
