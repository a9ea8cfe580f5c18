package hushcount.server.control;

import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.orders.Administration;
import hushcount.server.control.orders.Joins;
import hushcount.server.control.orders.OrderEnvelope;
import hushcount.server.control.orders.Protocol;
import hushcount.server.control.orders.Ruling;
import hushcount.server.identity.NodeAddress;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The controller's side of {@link Joins}: it hears joining nodes, and asks the members which join secret they use. */
final class JoinDesk {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    interface Leader {
        CompletableFuture<byte[]> enact(String operator, Function<Administration, Ruling> judge);
    }

    private final Peers peers;
    private final Founding founding;
    private final Leader leader;

    JoinDesk(Peers peers, Founding founding, Leader leader) {
        this.founding = founding;
        this.peers = peers;
        this.leader = leader;
        peers.registerWithCaller(PeerMethod.JOIN, (caller, bytes) -> {
            if (!caller.equals(Joins.APPLICANT)) {
                return CompletableFuture.failedFuture(new IOException("joining takes the cluster's join secret"));
            }
            Joins.Request request = Json.read(bytes, Joins.Request.class);
            return leader.enact("join secret", admin -> Ruling.of(admin, _ -> new Joins(admin).admit(request)));
        });
    }

    CompletableFuture<byte[]> retire(
            String operator, OrderEnvelope envelope, AdminRequest.RetireJoinSecrets order, List<NodeAddress> nodes) {
        Map<String, Instant> inUse = new ConcurrentHashMap<>();
        CompletableFuture<?>[] asked = nodes.stream()
                .filter(_ -> !order.evenInUse())
                .map(node -> peers.call(
                                Peers.Lane.CONTROL, node.id(), PeerMethod.JOIN_SECRET_IN_USE, Protocol.NOTHING, TIMEOUT)
                        .thenAccept(answer -> inUse.put(node.id(), Json.read(answer, Instant.class)))
                        .exceptionally(_ -> null))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(asked)
                .thenCompose(_ -> leader.enact(
                        operator,
                        admin -> envelope.open(admin, _ -> {
                            founding.admit(order, admin.state().progress(), _ -> false);
                            new Joins(admin).requireNoneInUseBefore(order.before(), inUse);
                            return admin.decide(order);
                        })));
    }
}
