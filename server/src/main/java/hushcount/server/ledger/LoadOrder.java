package hushcount.server.ledger;

import hushcount.env.Clock;
import hushcount.server.raft.ReplicaStatus.Role;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a node that starts load the shards which it should lead, and open their slots, before it loads those that it only follows. After a
 * power cut every node does so, and each shard's first loaded copy is then its preferred leader's. Otherwise the shortest log would
 * decide, and one node could be left to open most of the listeners. A follower logs and votes without being loaded. Thread-safe.
 */
final class LoadOrder {
    /** The time for a shard's nodes to find each other and hold an election. One that takes longer lacks a node, and is not waited for. */
    private static final Duration FOR_GATHERING = Duration.ofSeconds(4);
    /** Bounds the wait of a shard whose preferred leader has not come back. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

    /** A copy that has just been loaded has no work until the election's winner has passed it the lead. */
    private static final Duration FOR_HAND_OVER = Duration.ofMillis(1500);

    /** A copy of a shard that this node should lead. */
    record Lead(Role role, boolean isOpeningSlots) {}

    private final Clock clock;
    private final Supplier<List<Lead>> leads;
    private @Nullable Long beganNanos;
    private Duration ageAtLastWork = Duration.ZERO;

    LoadOrder(Clock clock, Supplier<List<Lead>> leads) {
        this.clock = clock;
        this.leads = leads;
    }

    synchronized boolean followersWait() {
        return age().compareTo(LONGEST_WAIT) < 0 && age().minus(ageAtLastWork).compareTo(FOR_HAND_OVER) < 0;
    }

    /** To be repeated once the node has opened its replicas. */
    void review() {
        if (age().compareTo(LONGEST_WAIT) < 0 && leads.get().stream().anyMatch(this::hasWork)) {
            noteWork();
        }
    }

    private synchronized void noteWork() {
        ageAtLastWork = age();
    }

    private boolean hasWork(Lead lead) {
        return switch (lead.role) {
            case STOPPED, GATED -> age().compareTo(FOR_GATHERING) < 0;
            case LOADING -> true;
            case FOLLOWER -> false;
            case LEADER -> lead.isOpeningSlots;
        };
    }

    /** From the first question, since a node may wait long for its first view. */
    private synchronized Duration age() {
        if (beganNanos == null) {
            beganNanos = clock.nanoTime();
        }
        return Duration.ofNanos(clock.nanoTime() - beganNanos);
    }
}
