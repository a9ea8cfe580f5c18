package hushcount.server.control.placement;

import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses each ledger shard's preferred leader, which is the first node of its placement. Leads are spread evenly, since the
 * leader does the judging, unless they do not fit a node's memory. Moving a lead copies no file.
 */
final class LeadPlanner {
    private final NodeReports nodeReports;
    private final NodePool pool;
    private final Loads ledShares;
    private final LeadMemory memory;

    LeadPlanner(List<LedgerShard> shards, NodeReports nodeReports, NodePool pool) {
        this.nodeReports = nodeReports;
        this.pool = pool;
        memory = new LeadMemory(shards, nodeReports);
        ledShares = new Loads(pool.forShards());
        shards.forEach(shard -> ledShares.add(shard.placement().target().getFirst(), shard.share()));
    }

    /**
     * Takes the lead off a node that is short of memory, if another has room for it or is far less short. A smaller gap
 * may be only garbage in a heap, and would send leads back and forth. This goes on while a member is
     * down, since the elections after a failure may give one survivor all of the dead node's shards.
     */
    LedgerShard relieve(LedgerShard shard) {
        String leader = memory.leaderOf(shard);
        if (!memory.isShortOn(leader) || !mayReorder(shard)) {
            return shard;
        }
        List<String> members = shard.placement().target();
        return members.stream()
                .filter(node ->
                        canLead(node, shard) && (fits(shard, node) || gapBytes(leader, node) > 2 * withGrowth(shard)))
                .max(Comparator.comparingLong(memory::spareBytes))
                .map(heir -> reorder(
                        shard,
                        members.stream()
                                .sorted(Comparator.comparing(node -> !node.equals(heir)))
                                .toList()))
                .orElse(shard);
    }

    /** For a shard whose members all work. */
    LedgerShard balance(LedgerShard shard) {
        List<String> members = shard.placement().target();
        List<String> idlestFirst = members.stream()
                .sorted(Comparator.comparingDouble(ledShares::of))
                .toList();
        String idlest = idlestFirst.getFirst();
        return ledShares.of(members.getFirst()) - ledShares.of(idlest) > shard.share() + Loads.TOLERANCE
                        && (fits(shard, idlest) || gapBytes(members.getFirst(), idlest) > withGrowth(shard))
                        && mayReorder(shard)
                ? reorder(shard, idlestFirst)
                : shard;
    }

    private boolean fits(LedgerShard shard, String node) {
   return memory.spareBytes(node) >= withGrowth(shard);
 }

 private long gapBytes(String shorter, String roomier) {
   return memory.spareBytes(roomier) - memory.spareBytes(shorter);
 }

 /** While a shard straddles two cells, the order of its copies says which it is bound for. */
    private boolean mayReorder(LedgerShard shard) {
        return !shard.placement().moving() && !pool.cells().straddles(shard.placement());
    }

    private boolean canLead(String node, LedgerShard shard) {
        return ledShares.isUsable(node)
                && !nodeReports.isLeftOut(node, shard)
                && nodeReports
                        .ledger(node, shard.id())
                        .filter(LedgerCopy::ready)
                        .isPresent();
    }

    /** The margin also keeps a lead from going back and forth as the nodes' reports vary. */
    private long withGrowth(LedgerShard shard) {
        return (long) (nodeReports.leadBytes(shard) * Mover.Cargo.GROWTH);
    }

    private LedgerShard reorder(LedgerShard shard, List<String> order) {
        ledShares.add(shard.placement().target().getFirst(), -shard.share());
        ledShares.add(order.getFirst(), shard.share());
        memory.add(memory.leaderOf(shard), -nodeReports.leadBytes(shard));
        memory.add(order.getFirst(), nodeReports.leadBytes(shard));
        return shard.with(Placement.on(order));
    }
}
