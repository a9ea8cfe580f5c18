package hushcount.server.control;

import hushcount.formats.Json;
import hushcount.server.admin.Refusal;
import hushcount.server.control.orders.Administration;
import hushcount.server.control.state.ControllerState;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.ClusterClock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The operator's word on which clocks are right, for nodes that have started with clocks far apart. */
record TimeConfirmation(Peers peers, ClusterClock clock) {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    boolean isNeededBy(Administration admin) {
        return clock.isDisputed(
                admin.nowMillis(),
                admin.state().topology().roster().controller().members());
    }

    /** Throws {@link Refusal} if no node's clock shows that time. */
    Administration.Decision confirm(ControllerState state, Instant now) {
        List<CompletableFuture<Boolean>> shown = state.topology().roster().nodes().stream()
                .map(node -> peers.call(
                                Peers.Lane.CONTROL,
                                node.id(),
                                PeerMethod.CONFIRM_TIME,
                                Json.write(now.toEpochMilli()),
                                TIMEOUT)
                        .handle((answer, failure) -> failure == null && Json.read(answer, Boolean.class)))
                .toList();
        if (shown.stream().noneMatch(CompletableFuture::join)) {
            throw new Refusal(409, "No node's clock shows about " + now + ". Set the clocks right.");
        }
        return new Administration.Decision(state.with(state.policy()), "confirm the time " + now, Map.of("now", now));
    }
}
