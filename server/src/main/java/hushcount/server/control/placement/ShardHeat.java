package hushcount.server.control.placement;

import hushcount.server.admin.NodeReport;
import hushcount.server.view.LedgerShard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How many times the usual events a ledger shard gets for its share. Hashing makes shards alike, except for a few hot listeners. The
 * caps refuse most of their events, so those are work for the leader and hardly for its followers.
 */
final class ShardHeat {
    private final Map<Integer, Long> events = new HashMap<>();
    private final double usualForAll;

    ShardHeat(List<LedgerShard> shards, List<NodeReport.Load> loads) {
        loads.forEach(load -> load.judgedEvents().forEach((shard, judged) -> events.merge(shard, judged, Long::sum)));
        usualForAll = NodeSizes.median(shards.stream().mapToDouble(this::impliedForAll));
    }

    /** At least 1: a shard that judges less than others only has a slow leader. */
    double of(LedgerShard shard) {
        return usualForAll == 0 ? 1 : Math.max(1, impliedForAll(shard) / usualForAll);
    }

    private double impliedForAll(LedgerShard shard) {
        return events.getOrDefault(shard.id(), 0L) / shard.share();
    }
}
