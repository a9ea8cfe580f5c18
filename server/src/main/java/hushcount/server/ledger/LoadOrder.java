package hushcount.server.ledger;

import hushcount.env.Clock;
import hushcount.server.raft.ReplicaStatus.Role;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a node that starts load the shards which it should lead, and open their slots, before it loads those that it only follows or
 * does other work that no verdict needs. After a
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

    /**
     * A copy of a shard that this node should lead.
     *
     * @param isOpeningSlots or judging the events that have waited for them
     */
    record Lead(Role role, boolean isOpeningSlots) {}

    private final Clock clock;
    private final Supplier<List<Lead>> leads;
    private volatile @Nullable Long beganNanos;
    private Duration ageAtLastWork = Duration.ZERO;
    private volatile boolean isDone;

    LoadOrder(Clock clock, Supplier<List<Lead>> leads) {
        this.clock = clock;
        this.leads = leads;
    }

    /** Only a review ends the wait early, since a busy node may take seconds to come to the next one. */
    boolean othersWait() {
        return !isDone && age().compareTo(LONGEST_WAIT) < 0;
    }

    /** To be repeated by one thread, from the node's first view on. */
    void review() {
        if (beganNanos == null) {
            beganNanos = clock.nanoTime();
        }
        if (age().compareTo(LONGEST_WAIT) < 0) {
            if (leads.get().stream().anyMatch(this::hasWork)) {
                ageAtLastWork = age();
            }
            isDone = age().minus(ageAtLastWork).compareTo(FOR_HAND_OVER) >= 0;
        }
    }

    private boolean hasWork(Lead lead) {
        return switch (lead.role) {
            case STOPPED, GATED -> lead.isOpeningSlots || age().compareTo(FOR_GATHERING) < 0;
            case LOADING -> true;
            case FOLLOWER, LEADER -> lead.isOpeningSlots;
        };
    }

    /** From the first review, since a node may wait long for its first view. */
    private Duration age() {
        Long began = beganNanos;
        return began == null ? Duration.ZERO : Duration.ofNanos(clock.nanoTime() - began);
    }
}
