package hushcount.server.control;

import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.NodeMemory;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Chooses the ledger copies that only store, because their nodes are about to be full. Such a copy frees its memory at
 * once, and still syncs and votes. A shard has at most one, so that after any one failure a deciding copy is left.
 */
final class StoringPlanner {
    private final NodeReports nodeReports;
    private final MemoryForecast forecast;
    /** Of the copies that have been told to unload, and have yet to report that they did. */
    private final Map<String, Long> unloadingBytes = new HashMap<>();

    StoringPlanner(NodeReports nodeReports, MemoryForecast forecast) {
        this.nodeReports = nodeReports;
        this.forecast = forecast;
    }

    /** Must be called for every shard before any is changed. */
    void count(LedgerShard shard) {
        String node = shard.storing();
        if (node != null) {
            unloadingBytes.merge(node, nodeReports.ledgerBytes(node, shard), Long::sum);
        }
    }

    /**
     * Lets the storing copy decide again if it fits, if a fuller node needs to take its turn, or if it is the last one,
     * which a rescue will need.
     */
    LedgerShard load(LedgerShard shard, long bytes) {
        String node = shard.storing();
        if (node == null) {
            return shard;
        }
        boolean stays = shard.placement().target().contains(node);
        boolean relieves = nodeReports.ledgerBytes(node, shard) == 0
                && forecast.canBear(node, bytes)
                && others(shard, node).anyMatch(other -> shouldUnload(other, shard));
        if (!stays
                || !(forecast.fits(node, bytes)
                        || relieves
                        || others(shard, node).allMatch(nodeReports::gone))) {
            return shard;
        }
        forecast.promise(List.of(node), bytes);
        return shard.withStoring(null);
    }

    /** Unloads the copy on the fullest node that needs it, if another copy is sure to go on deciding. */
    LedgerShard unload(LedgerShard shard) {
        if (shard.storing() != null || shard.rescue() != null) {
            return shard;
        }
        LedgerShard next = shard.withStoring(shard.placement().members().stream()
                .filter(node -> shouldUnload(node, shard))
                .min(Comparator.comparingLong(node -> memoryOf(node).spareBytes()))
                .orElse(null));
        count(next);
        return next;
    }

    private boolean shouldUnload(String node, LedgerShard shard) {
        return nodeReports.up(node)
                && memoryOf(node).critical()
                && others(shard, node).anyMatch(other -> decides(other, shard));
    }

    private NodeMemory memoryOf(String node) {
        return forecast.reported(node).orElseThrow().afterFreeing(unloadingBytes.getOrDefault(node, 0L));
    }

    private boolean decides(String node, LedgerShard shard) {
        return nodeReports.ledger(node, shard.id()).filter(LedgerCopy::ready).isPresent();
    }

    /** Those that will hold the shard once its move, if it has one, is over. */
    private static Stream<String> others(LedgerShard shard, String node) {
        return shard.placement().target().stream().filter(member -> !member.equals(node));
    }
}
