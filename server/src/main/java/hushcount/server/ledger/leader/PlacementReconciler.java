package hushcount.server.ledger.leader;

import hushcount.env.Clock;
import hushcount.formats.Minutes;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.view.LedgerShard;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On a shard's leader, brings the members to where the placement wants them, and the leadership too, unless that node is
 * too slow. A slow follower holds nobody up, but a slow leader holds up every producer.
 */
public final class PlacementReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(PlacementReconciler.class);

    // A hand-over that goes wrong costs an election, which must not fall on a seal.
    private static final long FIRST_CALM_MILLIS = 3_000;
    private static final long LAST_CALM_MILLIS = 52_000;

    private static final long SHORTEST_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LONGEST_GAP_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final long ASKING_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Clock clock;
    private final Replica replica;
    private final LeaderFitness fitness;
    private long gapNanos = SHORTEST_GAP_NANOS;
    private long lastTryNanos;
    private volatile long askedNanos;

    public PlacementReconciler(Clock clock, Replica replica, LeaderFitness fitness) {
        this.clock = clock;
        lastTryNanos = clock.nanoTime() - SHORTEST_GAP_NANOS;
        askedNanos = lastTryNanos;
        this.replica = replica;
        this.fitness = fitness;
    }

    /** Whether no seal is near at that time. */
    public static boolean isCalm(long timeMillis) {
        long intoMinute = Math.floorMod(timeMillis, Minutes.MILLIS);
        return intoMinute >= FIRST_CALM_MILLIS && intoMinute <= LAST_CALM_MILLIS;
    }

    public void tend(LedgerShard shard, boolean calm) {
        List<String> target = shard.placement().target();
        // Only a leader that leaves has to hand over.
        if (calm || target.contains(fitness.self())) {
            replica.changeMembers(target);
        }
        ReplicaStatus status = replica.status();
        if (calm
                && status.membersSettled()
                && target.containsAll(status.members())
                && !target.getFirst().equals(fitness.self())) {
            offerLead(shard, target.getFirst(), LeaderFitness.FULL_REST, () -> {});
        }
    }

    /** For a leader that gives no prompt verdicts, or has no room for events. It would hold up a seal too, so any time will do. */
    public void seekRelief(LedgerShard shard) {
        fitness.strained();
        if (clock.nanoTime() - askedNanos >= ASKING_GAP_NANOS) {
            askedNanos = clock.nanoTime();
            shard.placement().target().stream()
                    .filter(node -> !node.equals(fitness.self()) && !shard.isOnlyStoredBy(node))
                    .forEach(node -> offerLead(shard, node, Duration.ZERO, () -> {
                        fitness.relieved();
                        LOG.info("This node is too slow for ledger {}, and offers its lead to {}", shard.id(), node);
                    }));
        }
    }

    private void offerLead(LedgerShard shard, String node, Duration rest, Runnable whenTried) {
        var _ = fitness.isFit(node, shard.id(), replica.status().lastIndex(), rest)
                .thenAccept(fit -> {
                    if (fit && mayTryHandOver()) {
                        whenTried.run();
                        replica.transferLeadership(node);
                    }
                });
    }

    /** Tries ever more rarely, so that a node that keeps losing the lead does not keep getting it. */
    private synchronized boolean mayTryHandOver() {
        long since = clock.nanoTime() - lastTryNanos;
        if (since < gapNanos) {
            return false;
        }
        gapNanos = since > 3 * LONGEST_GAP_NANOS ? SHORTEST_GAP_NANOS : Math.min(2 * gapNanos, LONGEST_GAP_NANOS);
        lastTryNanos += since;
        return true;
    }
}
