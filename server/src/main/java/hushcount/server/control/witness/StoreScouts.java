package hushcount.server.control.witness;

import hushcount.env.Clock;
import hushcount.formats.Json;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Finds the controller's members that reach the object store while its leader does not, as when the leader lacks the keys or its link
 * is cut. Each tries the very request that the release waits for. So the lead stays where it is while the store fails for all of them,
 * also if it only refuses writes. For the leader's thread.
 */
public final class StoreScouts {
    /** Before the others are asked, between their tries, and for the leader to get through itself once one of them has. */
    static final Duration PATIENCE = Duration.ofSeconds(4);

    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    /** @param successNanos when the node got through */
    private record Errand(long startNanos, CompletableFuture<Long> successNanos) {}

    private final Clock clock;
    private final Peers peers;
    private final Map<String, Errand> errands = new HashMap<>();
    private int awaitedMinute = -1;
    private long waitsSinceNanos;

    public StoreScouts(Clock clock, Peers peers) {
        this.clock = clock;
        this.peers = peers;
    }

    /** Must be called in every step. It does not block. */
    public List<String> betterLeaders(View view, boolean waitsForStore) {
        if (!waitsForStore || awaitedMinute != view.progress().nextMinute()) {
            awaitedMinute = waitsForStore ? view.progress().nextMinute() : -1;
            waitsSinceNanos = clock.nanoTime();
            errands.clear();
        }
        if (!isLongAgo(waitsSinceNanos)) {
            return List.of();
        }
        return view.topology().roster().controller().members().stream()
                .filter(node -> !node.equals(peers.self()) && hasGotThrough(node, view))
                .toList();
    }

    private boolean hasGotThrough(String node, View view) {
        Errand last = errands.get(node);
        if (last == null || (last.successNanos().isCompletedExceptionally() && isLongAgo(last.startNanos()))) {
            errands.put(node, send(node, view));
            return false;
        }
        return last.successNanos().state() == Future.State.SUCCESS
                && isLongAgo(last.successNanos().resultNow());
    }

    private Errand send(String node, View view) {
        return new Errand(
                clock.nanoTime(),
                peers.call(Peers.Lane.CONTROL, node, PeerMethod.TRY_STORE, Json.write(view.version()), TIMEOUT)
                        .thenApply(_ -> clock.nanoTime()));
    }

    private boolean isLongAgo(long nanos) {
        return clock.nanoTime() - nanos >= PATIENCE.toNanos();
    }
}
