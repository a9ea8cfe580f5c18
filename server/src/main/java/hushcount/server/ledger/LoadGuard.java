package hushcount.server.ledger;

import hushcount.server.view.LedgerShard;
import hushcount.server.view.NodeMemory;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Keeps loads from outgrowing the node's memory, which refusing events cannot do. The controller cannot either after a
 * power cut, since it unloads a copy only while another decides. A load that does not fit is put off, and its copy only
 * stores meanwhile. A shard's first deciding copy always loads, so that every shard has one.
 */
final class LoadGuard {
    private final String self;
    private final Supplier<NodeMemory> memory;
    private final Map<Integer, Boolean> mayWait = new ConcurrentHashMap<>();

    LoadGuard(String self, Supplier<NodeMemory> memory) {
        this.self = self;
        this.memory = memory;
    }

    /** Must precede the copy's first load. */
    void follow(LedgerShard shard) {
        mayWait.put(
                shard.id(),
                shard.placement().members().stream()
                        .filter(node -> !shard.isOnlyStoredBy(node))
                        .findFirst()
                        .filter(first -> !first.equals(self))
                        .isPresent());
    }

    boolean admits(int shard, long bytes) {
        return !mayWait.getOrDefault(shard, false)
                || !memory.get().afterFreeing(-bytes).critical();
    }

    /** Gives up the largest load while the node is about to be full, and takes one up again once it would fit. */
    void review(Collection<Copy> copies) {
        copies.stream()
                .filter(copy -> copy.machine.listenerBytes() > 0 && !copy.machine.storesOnly())
                .filter(copy ->
                        !admits(copy.shard.id(), 0) && copy.replica.status().appliedIndex() < 0)
                .max(Comparator.comparingLong(copy -> copy.machine.listenerBytes()))
                .ifPresent(copy -> copy.machine.putOffLoad(copy.machine.listenerBytes()));
        // With a quarter more, since it had not reached its full size.
        copies.stream()
                .filter(copy -> copy.machine.putOffBytes() > 0 && copy.machine.listenerBytes() == 0)
                .filter(copy -> admits(copy.shard.id(), copy.machine.putOffBytes() * 5 / 4))
                .findFirst()
                .ifPresent(copy -> copy.machine.putOffLoad(0));
    }
}
