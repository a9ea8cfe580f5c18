package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.server.ledger.legacy.LoadGuard;
import hushcount.server.store.Scratch;
import java.util.List;
import java.util.Map;

/** What a node's {@link UpgradingMachine}s share while they finish a day of an older stored format. */
final class Upgrade {
    /** Takes the older ledgers' archived ids. */
    final Scratch scratch;

    final LoadGuard loads;
    /** The heap that events may take while a snapshot is being written. A node writes one at a time. */
    final long mostUndoBytes;

    private final String self;
    private final Capacity capacity;

    Upgrade(Environment env, String self, Scratch scratch, Capacity capacity) {
        this.self = self;
        this.scratch = scratch;
        this.capacity = capacity;
        loads = new LoadGuard(env, capacity::memory, capacity::survivableBytes);
        mostUndoBytes = Math.min(env.maxHeapBytes() / 16, 512 << 20);
    }

    void guardMemory(Map<Integer, Copy> copies) {
        scratch.forgetFailure();
        loads.review(copies.values().stream().map(this::claimOf).toList())
                .map(copies::get)
                .ifPresent(copy -> copy.machine.unloadOlder());
        if (loads.awaitedBytes() > 0) {
            capacity.makeRoomForLoad();
        }
    }

    private LoadGuard.Claim claimOf(Copy copy) {
        List<String> members = copy.shard.placement().members();
        int place = members.contains(self) ? members.indexOf(self) : members.size();
        return new LoadGuard.Claim(
                copy.shard.id(),
                copy.replica.isLeader() ? 0 : place,
                copy.leader().filter(node -> !node.equals(self)).isPresent(),
                copy.machine.olderBytes());
    }
}
