package hushcount.server.ledger;

import hushcount.env.Clock;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import java.time.Duration;

/**
 * This node's right to give verdicts. The copies of a shard that are cut off together can go on committing, while the
 * operator has the cluster go on without them. So it ends when the view grows old, or at once if the controller fences or suspends this node.
 */
final class Lease {
    private final Clock clock;
    private final ClusterView cluster;
    private volatile long endNanos;
    private volatile long followedVersion;
    private volatile boolean isSuspended;

    Lease(Clock clock, ClusterView cluster) {
        this.cluster = cluster;
        this.clock = clock;
        endNanos = clock.nanoTime();
    }

    /** @param confirmedAtNanos when the view that this node's copies have followed was the newest */
    void renew(View followed, String self, long confirmedAtNanos) {
        // First, so that a suspended node never holds the longer lease.
        isSuspended = followed.topology().roster().suspended().containsKey(self);
        followedVersion = followed.version();
        endNanos = confirmedAtNanos + ClusterView.LEASE.toNanos();
    }

    /** How long ago the view that this node's copies have followed was the newest. */
    Duration age() {
        return ClusterView.LEASE.plusNanos(clock.nanoTime() - endNanos);
    }

    boolean holds() {
        return clock.nanoTime() - endNanos < 0 && followedVersion > cluster.fencedVersion() && !isSuspended;
    }
}
