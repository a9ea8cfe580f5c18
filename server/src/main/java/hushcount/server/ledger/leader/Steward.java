package hushcount.server.ledger.leader;

import hushcount.server.cluster.Placement;
import hushcount.server.config.Minutes;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** On a shard's leader, brings the members and the leadership to where the placement wants them. */
public final class Steward {
    // A hand-over that goes wrong costs an election, which must not fall on a seal.
    private static final long FIRST_CALM_MILLIS = 3_000;
    private static final long LAST_CALM_MILLIS = 52_000;

    private static final long SHORTEST_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LONGEST_GAP_NANOS = TimeUnit.SECONDS.toNanos(20);

    private final Replica replica;
    private final String self;
    private long gapNanos = SHORTEST_GAP_NANOS;
    private long lastTryNanos = System.nanoTime() - SHORTEST_GAP_NANOS;

    public Steward(Replica replica, String self) {
        this.replica = replica;
        this.self = self;
    }

    public void tend(Placement placement, Proposer.Orders orders) {
        ReplicaStatus status = replica.status();
        long intoMinute = Math.floorMod(orders.timeMillis(), Minutes.MILLIS);
        boolean calm = orders.exactTime() || (intoMinute >= FIRST_CALM_MILLIS && intoMinute <= LAST_CALM_MILLIS);
        if (!calm || !status.membersSettled()) {
            return;
        }
        String preferred = placement.target().getFirst();
        if (!Set.copyOf(status.members()).equals(Set.copyOf(placement.target()))) {
            replica.changeMembers(placement.target());
        } else if (!preferred.equals(self) && mayTryHandOver()) {
            replica.transferLeadership(preferred);
        }
    }

    /** Tries ever more rarely, so that a node that keeps losing the lead does not keep getting it. */
    private boolean mayTryHandOver() {
        long since = System.nanoTime() - lastTryNanos;
        if (since < gapNanos) {
            return false;
        }
        gapNanos = since > 3 * LONGEST_GAP_NANOS ? SHORTEST_GAP_NANOS : Math.min(2 * gapNanos, LONGEST_GAP_NANOS);
        lastTryNanos += since;
        return true;
    }
}
