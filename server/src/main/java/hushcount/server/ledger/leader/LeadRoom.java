package hushcount.server.ledger.leader;

import hushcount.env.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Holds the slots of the shards that this node leads against its memory. A lead counts as moved from the moment that both nodes
 * agree, or many offers at once would all be promised the same room. Thread-safe.
 */
public final class LeadRoom {
    /** An agreed hand-over that has not happened by then has failed. */
    private static final long HAND_OVER_NANOS = Duration.ofSeconds(2).toNanos();
    /** Budgets swing with the heaps' garbage, so nodes that are all short would otherwise pass leads back and forth. */
    private static final long REST_AFTER_RELEASE_NANOS = Duration.ofSeconds(30).toNanos();
    /** A lead is taken only with this part of its size to spare, so that it need not move on as soon as it grows. */
    private static final int GROWTH_DIVISOR = 8;

    /** One of this node's copies, with the memory that it needs to lead. */
    public record Need(int shard, long bytes, boolean leads) {}

    private record HandOver(boolean arrives, long agreedNanos) {}

    private final Clock clock;
    private final LongSupplier budgetBytes;
    private final Supplier<List<Need>> needs;
    private final Map<Integer, HandOver> handOvers = new HashMap<>();
    private long fittedNanos;
    private long refusedNanos;
    private long releasedNanos;
    private volatile Duration shortFor = Duration.ZERO;

    /** @param budgetBytes all that this node's open slots may take */
    public LeadRoom(Clock clock, LongSupplier budgetBytes, Supplier<List<Need>> needs) {
        this.clock = clock;
        this.budgetBytes = budgetBytes;
        this.needs = needs;
        fittedNanos = clock.nanoTime();
        refusedNanos = fittedNanos - HAND_OVER_NANOS;
        releasedNanos = fittedNanos - REST_AFTER_RELEASE_NANOS;
    }

    /** To be called whenever the budget has been measured. */
    public synchronized void review() {
        long now = clock.nanoTime();
        if (spareBytes() >= 0) {
            fittedNanos = now;
        }
        shortFor = Duration.ofNanos(now - fittedNanos);
    }

    /** For how long the leads had not fitted at the last review. */
    Duration shortFor() {
        return shortFor;
    }

    /** Whether the node lacks the memory for its own leads, or for one that it was just offered. */
    public synchronized boolean wantsMore() {
        return spareBytes() < 0 || clock.nanoTime() - refusedNanos < HAND_OVER_NANOS;
    }

    /** Negative if the node is short. */
    synchronized long spareBytes() {
        handOvers.values().removeIf(handOver -> clock.nanoTime() - handOver.agreedNanos > HAND_OVER_NANOS);
        return Math.max(0, budgetBytes.getAsLong())
                - needs.get().stream()
                        .filter(this::counts)
                        .mapToLong(Need::bytes)
                        .sum();
    }

    long bytesOf(int shard) {
        return needs.get().stream()
                .filter(need -> need.shard == shard)
                .mapToLong(Need::bytes)
                .sum();
    }

    /** Whether at least so much would be spare if this node also led a shard that it now follows. */
    synchronized boolean leaves(long leastSpareBytes, int shard) {
        handOvers.remove(shard);
        long bytes = bytesOf(shard);
        boolean fits = spareBytes() - bytes - bytes / GROWTH_DIVISOR >= leastSpareBytes;
        if (!fits) {
            refusedNanos = clock.nanoTime();
        }
        return fits;
    }

    synchronized boolean hasLatelyReleased() {
        return clock.nanoTime() - releasedNanos < REST_AFTER_RELEASE_NANOS;
    }

    synchronized void noteArriving(int shard) {
        handOvers.put(shard, new HandOver(true, clock.nanoTime()));
    }

    /** Counts a lead as given away, unless the others that are leaving have ended the shortage. Returns whether it did. */
    synchronized boolean releaseIfShort(int shard) {
        boolean isShort = spareBytes() < 0;
        if (isShort) {
            releasedNanos = clock.nanoTime();
            handOvers.put(shard, new HandOver(false, releasedNanos));
        }
        return isShort;
    }

    private boolean counts(Need need) {
        HandOver handOver = handOvers.get(need.shard);
        return handOver == null ? need.leads : handOver.arrives;
    }
}
