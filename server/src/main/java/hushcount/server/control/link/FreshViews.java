package hushcount.server.control.link;

import hushcount.formats.Json;
import hushcount.server.control.quorum.Quorum;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Placement;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Linearizable reads of the view. Every committed change is in the logs of a majority of the controller, so a view is
 * still the newest if a majority have nothing beyond it. That takes one round, and no one node's pause delays it. At the
 * first doubt the leader is asked as well.
 */
final class FreshViews {
    private static final Duration FOR_VOUCHING = Duration.ofMillis(300);

    private final Peers peers;
    private final Supplier<@Nullable View> known;
    private final Supplier<CompletableFuture<View>> fromLeader;
    private final SharedRounds<View> rounds = new SharedRounds<>(this::round);

    FreshViews(Peers peers, Supplier<@Nullable View> known, Supplier<CompletableFuture<View>> fromLeader) {
        this.peers = peers;
        this.known = known;
        this.fromLeader = fromLeader;
    }

    CompletableFuture<View> read() {
        return rounds.read();
    }

    private CompletableFuture<View> round() {
        CompletableFuture<View> read = new CompletableFuture<>();
        AtomicBoolean doubted = new AtomicBoolean();
        View view = known.get();
        // While the members change, a majority of the old ones no longer sees every change.
        if (view == null || view.topology().roster().controller().moving()) {
            askLeader(read, doubted);
            return read;
        }
        Placement controller = view.topology().roster().controller();
        byte[] version = Json.write(view.version());
        var _ = Quorum.of(
                        controller.members(),
                        node -> peers.call(Peers.Lane.CONTROL, node, PeerMethod.VOUCH, version, FOR_VOUCHING)
                                .whenComplete((_, doubt) -> {
                                    if (doubt != null) {
                                        askLeader(read, doubted);
                                    }
                                }))
                .thenRun(() -> read.complete(view));
        return read;
    }

    private void askLeader(CompletableFuture<View> read, AtomicBoolean asked) {
        if (!read.isDone() && !asked.getAndSet(true)) {
            var _ = fromLeader.get().thenAccept(read::complete).exceptionally(failure -> {
                read.completeExceptionally(failure);
                return null;
            });
        }
    }
}
