package hushcount.server.node;

import hushcount.env.Clock;
import hushcount.server.admin.Impairment;
import hushcount.server.admin.NodeReport;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Whether a rolling restart may go on to the next node. A restarted replica needs its peers to get past the gate, and an
 * emptied disk needs them for its data, so stopping one too soon would stall a shard or lose days. If what it lacks is not to be
 * had, the node must still serve reads, so it also counts as ready once it has fetched, loaded and recounted nothing for a while. One that has
 * lost the controller for so long that it lets no token in is not ready.
 */
public final class Readiness implements BooleanSupplier {
    private static final Duration LONGEST_IDLE_WAIT = Duration.ofSeconds(30);

    private final Clock clock;
    private final String self;
    private final ClusterView views;
    private final BooleanSupplier controllerReady;
    private final Supplier<NodeReport> reports;
    private final LongSupplier progress;
    private final BooleanSupplier loading;
    private long seenProgress = -1;
    private long idleSinceNanos;
    private boolean ready;

    /** @param progress changes while the node fetches or recounts what it lacks */
    Readiness(
            Clock clock,
            String self,
            ClusterView views,
            BooleanSupplier controllerReady,
            Supplier<NodeReport> reports,
            LongSupplier progress,
            BooleanSupplier loading) {
        this.clock = clock;
        this.self = self;
        this.views = views;
        this.controllerReady = controllerReady;
        this.reports = reports;
        this.progress = progress;
        this.loading = loading;
    }

    @Override
    public synchronized boolean getAsBoolean() {
        View view = views.current();
        if (!ready && view != null) {
            ready = (hasWaitedIdly() || hasCaughtUp(view)) && controllerCopyWorks(view);
        }
        return ready
                && views.knowsTokens()
                && view != null
                && view.topology().roster().node(self).isPresent();
    }

    private boolean hasWaitedIdly() {
        long reached = progress.getAsLong();
        if (reached != seenProgress || loading.getAsBoolean()) {
            seenProgress = reached;
            idleSinceNanos = clock.nanoTime();
        }
        return clock.nanoTime() - idleSinceNanos > LONGEST_IDLE_WAIT.toNanos();
    }

    /** No wait makes up for it. That cannot keep all nodes from being ready, since a view comes from a majority of these copies. */
    private boolean controllerCopyWorks(View view) {
        return !view.topology().roster().controller().members().contains(self) || controllerReady.getAsBoolean();
    }

    private boolean hasCaughtUp(View view) {
        return !Impairment.anyIn(reports.get(), view, Impairment::isUsualAtStart);
    }
}
