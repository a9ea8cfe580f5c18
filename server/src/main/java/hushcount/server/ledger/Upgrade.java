package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.legacy.ErasureNote;
import hushcount.server.ledger.legacy.LoadGuard;
import hushcount.server.ledger.legacy.LogEraser;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.HeapShares;
import hushcount.server.store.Scratch;
import java.nio.file.Path;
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
    private final Path directory;
    private final Capacity capacity;

    Upgrade(Environment env, String self, Path directory, DiskGuard disk, Capacity capacity) {
        this.self = self;
        this.directory = directory;
        scratch = new Scratch(LedgerReplicas.scratchIn(directory).resolve("ids"), disk);
        this.capacity = capacity;
        loads = new LoadGuard(env, capacity::memory, capacity::survivableBytes);
        mostUndoBytes = new HeapShares(env.maxHeapBytes()).olderLedgersUndo();
    }

    ErasureNote noteOf(int shard) {
        return new ErasureNote(directory, shard);
    }

    LogEraser.Node forErasers(Genesis genesis) {
        return new LogEraser.Node(genesis, scratch, directory, capacity::survivableBytes, LedgerMachine::isIn);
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
