package hushcount.server.control.link;

import hushcount.formats.Json;
import hushcount.rpc.RpcException;
import hushcount.server.admin.Refusal;
import hushcount.server.peer.AddressBook;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Roster;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * Sees an order through that retires the join secrets even if they are in use. If this node uses one, the order cuts it off, often
 * before the answer arrives. The order's effect then stands in for the answer.
 */
record SecretRetirement(Peers peers, Supplier<Roster> rosters, Instant before) {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** The node must have reached the controller just before it gave the order, or an earlier order may have cut it off. */
    CompletableFuture<JsonNode> outcomeOf(CompletableFuture<JsonNode> answer) {
        return answer.exceptionallyCompose(failure -> RpcException.unwrap(failure) instanceof Refusal
                ? answer
                : hasTakenEffect()
                        .thenCompose(has -> has
                                ? CompletableFuture.completedFuture(
                                        Json.MAPPER.valueToTree(Map.of("retired", AddressBook.JOIN_SECRETS)))
                                : answer));
    }

    /** The node has either learnt the new roster, or is refused by a node that has. */
    private CompletableFuture<Boolean> hasTakenEffect() {
        Roster roster = rosters.get();
        boolean isKnown = !roster.certifiedFrom()
                .getOrDefault(AddressBook.JOIN_SECRETS, Instant.MIN)
                .isBefore(before);
        return roster.controller().members().stream()
                .map(node -> peers.call(
                                Peers.Lane.CONTROL, node, PeerMethod.ROSTER, Json.write(Long.MAX_VALUE), TIMEOUT)
                        .handle((_, failure) ->
                                failure != null && RpcException.is(RpcException.Kind.UNAUTHORIZED, failure)))
                .reduce(
                        CompletableFuture.completedFuture(isKnown),
                        (some, next) -> some.thenCombine(next, Boolean::logicalOr));
    }
}
