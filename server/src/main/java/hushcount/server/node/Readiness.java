package hushcount.server.node;

import hushcount.env.Clock;
import hushcount.server.admin.NodeReport;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether a rolling restart may go on to the next node. A restarted replica needs its peers to get past the gate, so
 * stopping one of them too soon would stall its shard. If a peer is down anyway, the node must still serve reads, so it
 * counts as ready after a while regardless.
 */
public final class Readiness implements BooleanSupplier {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

    private final Clock clock;
    private final String self;
    private final ClusterView views;
    private final BooleanSupplier controllerReady;
    private final Supplier<List<NodeReport.LedgerCopy>> ledgers;
    private @Nullable Long firstViewNanos;
    private boolean ready;

    Readiness(
            Clock clock,
            String self,
            ClusterView views,
            BooleanSupplier controllerReady,
            Supplier<List<NodeReport.LedgerCopy>> ledgers) {
        this.clock = clock;
        this.self = self;
        this.views = views;
        this.controllerReady = controllerReady;
        this.ledgers = ledgers;
    }

    @Override
    public synchronized boolean getAsBoolean() {
        View view = views.current();
        if (!ready && view != null) {
            firstViewNanos = Objects.requireNonNullElse(firstViewNanos, clock.nanoTime());
            ready = clock.nanoTime() - firstViewNanos > LONGEST_WAIT.toNanos() || pastEveryGate(view);
        }
        return ready && view != null && view.topology().roster().node(self).isPresent();
    }

    private boolean pastEveryGate(View view) {
        long held = view.topology().ledgers().stream()
                .filter(shard -> shard.placement().members().contains(self))
                .count();
        return (!view.topology().roster().controller().members().contains(self) || controllerReady.getAsBoolean())
                && ledgers.get().stream().filter(NodeReport.LedgerCopy::ready).count() >= held;
    }
}
