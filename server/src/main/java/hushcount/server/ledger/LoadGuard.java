package hushcount.server.ledger;

import hushcount.server.view.LedgerShard;
import hushcount.server.view.NodeMemory;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps loads from outgrowing the node's memory, which refusing events cannot do. The controller cannot either after a
 * power cut, since it unloads a copy only while another decides. A load reserves its size, or is put off, and its copy only
 * stores meanwhile. So that every shard has a deciding copy, its first goes before the others, and may overfill the node.
 */
final class LoadGuard {
    private final String self;
    private final Supplier<NodeMemory> memory;
    private final LongSupplier survivableBytes;
    private final Set<Integer> firstCopies = new HashSet<>();
    private final Map<Integer, Long> reservedBytes = new HashMap<>();
    private long awaitedBytes;

    /** @param survivableBytes how much more the process can take without being killed */
    LoadGuard(String self, Supplier<NodeMemory> memory, LongSupplier survivableBytes) {
        this.self = self;
        this.memory = memory;
        this.survivableBytes = survivableBytes;
    }

    /** Must precede the copy's first load. */
    synchronized void follow(LedgerShard shard) {
        boolean isFirst = shard.placement().members().stream()
                .filter(node -> !shard.isOnlyStoredBy(node))
                .limit(1)
                .allMatch(self::equals);
        var _ = isFirst ? firstCopies.add(shard.id()) : firstCopies.remove(shard.id());
    }

    /** If it does, the bytes are reserved until {@link #release}. */
    synchronized boolean admits(int shard, long bytes) {
        release(shard);
        boolean fits = fits(shard, bytes + allReservedBytes());
        if (fits) {
            reservedBytes.put(shard, Math.max(0, bytes));
        }
        return fits;
    }

    /** For when the copy's own size shows what was loaded, or the load is over. */
    synchronized void release(int shard) {
        reservedBytes.remove(shard);
    }

    /** The memory, less what first copies wait for. Shown that, the controller unloads others. */
    synchronized NodeMemory memory() {
        return memory.get().afterFreeing(-awaitedBytes);
    }

    /** Gives up one load that has outgrown its room, and takes one up again that would fit. */
    void review(Collection<Copy> copies) {
        noteAwaited(copies);
        Comparator<Copy> firstCopiesLast = Comparator.comparing(this::isFirst);
        copies.stream()
                .filter(copy -> copy.machine.listenerBytes() > 0 && !copy.machine.storesOnly())
                .filter(copy ->
                        !fits(copy.shard.id(), 0) && copy.replica.status().appliedIndex() < 0)
                .min(firstCopiesLast.thenComparingLong(copy -> -copy.machine.listenerBytes()))
                // With a quarter more, since it had not reached its full size.
                .ifPresent(copy -> copy.machine.putOffLoad(copy.machine.listenerBytes() * 5 / 4));
        copies.stream()
                .filter(copy -> copy.machine.putOffBytes() > 0 && copy.machine.listenerBytes() == 0)
                .filter(copy -> fits(copy.shard.id(), copy.machine.putOffBytes() + allReservedBytes()))
                .max(firstCopiesLast)
                .ifPresent(copy -> copy.machine.putOffLoad(0));
    }

    private synchronized void noteAwaited(Collection<Copy> copies) {
        awaitedBytes = copies.stream()
                .filter(this::isFirst)
                .mapToLong(copy -> copy.machine.putOffBytes())
                .sum();
    }

    private synchronized boolean isFirst(Copy copy) {
        return firstCopies.contains(copy.shard.id());
    }

    private synchronized boolean fits(int shard, long bytes) {
        return firstCopies.contains(shard)
                ? bytes <= survivableBytes.getAsLong()
                : !memory().afterFreeing(-bytes).critical();
    }

    private synchronized long allReservedBytes() {
        return reservedBytes.values().stream().mapToLong(Long::longValue).sum();
    }
}
