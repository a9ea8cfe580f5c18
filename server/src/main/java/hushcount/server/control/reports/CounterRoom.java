package hushcount.server.control.reports;

import hushcount.server.admin.NodeReport;
import hushcount.server.store.MemoryShares;
import hushcount.server.view.NodeMemory;
import hushcount.server.view.Placement;
import hushcount.server.view.RowAllowance;
import hushcount.server.view.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Works out the {@link RowAllowance}. Every ledger sends rows to every counter shard, and a release needs most of each shard's copies. So
 * the shard whose majority has the least room decides for the whole cluster.
 *
 * <ul>
 *   <li>A copy on a full node has no room.
 *   <li>One that counts sets no limit, since its node will say when it is full.
 *   <li>One that is down or loading cannot tell what the waiting rows will take, so each of them is taken for a new key. Nor can one
 *       that has fallen minutes behind the ledgers, as all do in the end while a release is withheld.
 * </ul>
 */
public final class CounterRoom {
    /** A new key takes about 30 bytes of memory, and the row of a short one has 8. */
    private static final int MEMORY_PER_ROW_BYTE = 4;

    /** A report may be from just before a minute's end, and the other from just after. */
    private static final int MOST_MINUTES_BEHIND = 2;

    private final Topology topology;
    private final int sealedMinute;
    private final NodeReports reports;
    private final Map<String, Integer> copiesByNode = new HashMap<>();

    private CounterRoom(Topology topology, NodeReports reports) {
        this.topology = topology;
        this.reports = reports;
        topology.counters()
                .forEach(shard -> shard.holders().forEach(node -> copiesByNode.merge(node, 1, Integer::sum)));
        sealedMinute = topology.ledgers().stream()
                .flatMap(shard -> reports.copiesOf(shard).stream())
                .mapToInt(NodeReport.LedgerCopy::sealedMinute)
                .max()
                .orElse(0);
    }

    public static RowAllowance allowance(Topology topology, NodeReports reports) {
        return new CounterRoom(topology, reports).allowance();
    }

    private RowAllowance allowance() {
        // Nodes get copies by their size, so a silent one is taken to be as full as the fullest that reports.
        long ofSilentNode = copiesByNode.keySet().stream()
                .flatMap(node -> reports.report(node).stream())
                .mapToLong(this::rowBytesThatFit)
                .min()
                .orElse(Long.MAX_VALUE);
        long least = Long.MAX_VALUE;
        for (int shard = 0; shard < topology.counters().size(); shard++) {
            least = Math.min(least, ofMajority(shard, topology.counters().get(shard), ofSilentNode));
        }
        boolean allAreKnown =
                copiesByNode.keySet().stream().allMatch(node -> reports.up(node) || reports.isSilent(node));
        return least == Long.MAX_VALUE && !allAreKnown ? RowAllowance.UNKNOWN : new RowAllowance(least);
    }

    private long ofMajority(int shard, Placement placement, long ofSilentNode) {
        List<Long> rising = placement.members().stream()
                .map(node -> ofCopy(node, shard, ofSilentNode))
                .sorted()
                .toList();
        return rising.get((rising.size() - 1) / 2);
    }

    private long ofCopy(String node, int shard, long ofSilentNode) {
        Optional<NodeReport> report = reports.report(node);
        if (report.isEmpty()) {
            return reports.isSilent(node) ? ofSilentNode : Long.MAX_VALUE;
        }
        boolean counts = reports.counter(node, shard)
                .filter(NodeReport.CounterCopy::current)
                .filter(copy ->
                        sealedMinute - (copy.firstMinute() + copy.digests().size() - 1) <= MOST_MINUTES_BEHIND)
                .isPresent();
        return counts && !report.get().memory().full() ? Long.MAX_VALUE : rowBytesThatFit(report.get());
    }

    /** Of the whole cluster's rows, of which the node gets its copies' part. */
    private long rowBytesThatFit(NodeReport report) {
        NodeMemory memory = report.memory();
        long room = new MemoryShares(memory.shareBytes()).countersBeforeRefusing() - memory.counterBytes();
        return memory.full()
                ? 0
                : Math.max(0, room)
                        / MEMORY_PER_ROW_BYTE
                        * topology.counters().size()
                        / copiesByNode.getOrDefault(report.node(), 1);
    }
}
