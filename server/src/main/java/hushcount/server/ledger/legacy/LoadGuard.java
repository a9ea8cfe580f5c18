package hushcount.server.ledger.legacy;

import hushcount.env.Clock;
import hushcount.server.view.NodeMemory;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps a node's {@link OlderLedger}s within its memory. Version 3 held only two of a shard's three copies in memory, so a node that
 * ran it may lack the room for all of its copies. One that is not loaded still stores the log and votes.
 *
 * <p>A <i>needed</i> copy may overfill the node, and others are unloaded for it. A copy is needed if it leads, is its shard's preferred
 * leader, or has waited in vain for the members before it to lead. The others load only into spare memory.
 */
public final class LoadGuard {
    /** For each member that comes before this node's copy. */
    private static final Duration STAND_IN_AFTER = Duration.ofSeconds(5);

    /** Copies that are not loaded win elections too, but pass the lead on sooner than this. */
    private static final Duration STEADY_LEAD = Duration.ofSeconds(2);

    /**
     * A copy as it is now.
     *
     * @param rank 0 if it leads, and otherwise its place among the shard's members
     * @param follows whether another node leads the shard
     */
    public record Claim(int shard, int rank, boolean follows, long heldBytes) {}

    private static final class Account {
        long lastLedNanos;
        long lastLeaderlessNanos;
        boolean isNeeded;
        long awaitedBytes;
        long reservedBytes;
        /** What it held when it was unloaded. Its snapshot may show much less, since the log adds to that. */
        long unloadedBytes;

        Account(long nowNanos) {
            lastLedNanos = nowNanos;
            lastLeaderlessNanos = nowNanos;
        }
    }

    private final Clock clock;
    private final Supplier<NodeMemory> memory;
    private final LongSupplier survivableBytes;
    private final Map<Integer, Account> accounts = new HashMap<>();

    /** @param survivableBytes how much more the process can take without being killed */
    public LoadGuard(Clock clock, Supplier<NodeMemory> memory, LongSupplier survivableBytes) {
        this.clock = clock;
        this.memory = memory;
        this.survivableBytes = survivableBytes;
    }

    /** If it does, the bytes are reserved until {@link #release}. No copy is admitted before a review has seen it. */
    public synchronized boolean admits(int shard, long snapshotBytes) {
        Account own = accounts.get(shard);
        if (own == null) {
            return false;
        }
        release(shard);
        long bytes = Math.max(1, Math.max(snapshotBytes, own.unloadedBytes));
        long promised = bytes
                + accounts.values().stream()
                        .mapToLong(each -> each.reservedBytes)
                        .sum();
        boolean fits = own.isNeeded
                ? promised <= survivableBytes.getAsLong()
                : !memory.get().afterFreeing(-promised - awaitedBytes()).critical();
        own.reservedBytes = fits ? bytes : 0;
        own.awaitedBytes = fits ? 0 : bytes;
        return fits;
    }

    /** For when a load is over, so that the node's memory shows what it took. */
    public synchronized void release(int shard) {
        Account own = accounts.get(shard);
        if (own != null) {
            own.reservedBytes = 0;
            own.awaitedBytes = 0;
        }
    }

    public synchronized boolean keepsWaiting(int shard) {
        Account own = accounts.get(shard);
        return own != null && own.awaitedBytes > 0;
    }

    /** The memory that needed copies wait for. */
    public synchronized long awaitedBytes() {
        return accounts.values().stream()
                .filter(each -> each.isNeeded)
                .mapToLong(each -> each.awaitedBytes)
                .sum();
    }

    /** Takes note of all the node's copies, and returns the shard of one that must be unloaded. */
    public synchronized Optional<Integer> review(List<Claim> claims) {
        accounts.keySet().retainAll(claims.stream().map(Claim::shard).toList());
        claims.forEach(this::note);
        List<Claim> spare = claims.stream()
                .filter(claim -> claim.heldBytes > 0 && !accountOf(claim).isNeeded)
                .toList();
        long room = survivableBytes.getAsLong();
        long roomWithoutThem = room + spare.stream().mapToLong(Claim::heldBytes).sum();
        boolean areInTheWay = accounts.values().stream()
                .anyMatch(each -> each.isNeeded && each.awaitedBytes > room && each.awaitedBytes <= roomWithoutThem);
        Optional<Claim> last = spare.stream()
                .max(Comparator.comparingInt(Claim::rank).thenComparingInt(Claim::shard))
                .filter(_ -> areInTheWay || memory.get().full());
        last.ifPresent(claim -> accountOf(claim).unloadedBytes = claim.heldBytes);
        return last.map(Claim::shard);
    }

    private void note(Claim claim) {
        long now = clock.nanoTime();
        Account own = accountOf(claim);
        if (!claim.follows) {
            own.lastLeaderlessNanos = now;
        } else if (now - own.lastLeaderlessNanos >= STEADY_LEAD.toNanos()) {
            own.lastLedNanos = now;
        }
        own.isNeeded = now - own.lastLedNanos >= claim.rank * STAND_IN_AFTER.toNanos();
    }

    private Account accountOf(Claim claim) {
        return accounts.computeIfAbsent(claim.shard, _ -> new Account(clock.nanoTime()));
    }
}
