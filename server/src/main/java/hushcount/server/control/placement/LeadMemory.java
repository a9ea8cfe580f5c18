package hushcount.server.control.placement;

import hushcount.server.admin.NodeReport;
import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.identity.NodeAddress;
import hushcount.server.store.MemoryShares;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Roster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * How the ledger shards that each node leads fit its memory, now and after a failure. Only a leader needs its listeners in
 * memory. If they do not fit, it reads excerpts from the disk, which costs time but no event.
 */
public final class LeadMemory {
    /** A node or a zone, which may have the same name. */
    private record Failure(boolean ofZone, String name) {}

    private final NodeReports nodeReports;
    private final Map<String, Long> ledBytes = new HashMap<>();
    private final Map<String, Map<Failure, Long>> inheritedBytes = new HashMap<>();

    LeadMemory(List<LedgerShard> shards, NodeReports nodeReports) {
        this.nodeReports = nodeReports;
        shards.forEach(shard -> add(leaderOf(shard), nodeReports.leadBytes(shard)));
    }

    /** Also works out what each node would inherit from every one node or zone that could fail. */
    public static LeadMemory withFailures(Roster roster, List<LedgerShard> shards, NodeReports nodeReports) {
        LeadMemory memory = new LeadMemory(shards, nodeReports);
        Map<String, String> zones =
                roster.nodes().stream().collect(Collectors.toMap(NodeAddress::id, NodeAddress::zone));
        for (LedgerShard shard : shards) {
            String leader = memory.leaderOf(shard);
            String zone = zones.getOrDefault(leader, "");
            memory.bequeath(shard, new Failure(false, leader), leader::equals);
            if (!zone.isEmpty()) {
                memory.bequeath(shard, new Failure(true, zone), node -> zone.equals(zones.get(node)));
            }
        }
        return memory;
    }

    public boolean isShortOn(String node) {
        return spareBytes(node) < 0;
    }

    /** A failure brings load, so this does not count on memory that a small heap leaves free for now. */
    public boolean wouldBeShortAfterAFailureOn(String node) {
        long roomWhenBusy = nodeReports
                .report(node)
                .map(NodeReport::memory)
                .map(memory -> new MemoryShares(memory.shareBytes()).roomWhenBusy() - memory.counterBytes())
                .orElse(0L);
        long spare = Math.min(spareBytes(node), roomWhenBusy - ledBytes.getOrDefault(node, 0L));
        return inheritedBytes.getOrDefault(node, Map.of()).values().stream().anyMatch(bytes -> bytes > spare);
    }

    /** The preferred leader while it works, since the lead is then on its way there, and otherwise the one that stands in. */
    String leaderOf(LedgerShard shard) {
        List<String> holders = shard.placement().holders();
        String preferred = holders.getFirst();
        return reports(preferred, shard, LedgerCopy::ready)
                ? preferred
                : holders.stream()
                        .filter(node -> reports(node, shard, LedgerCopy::leader))
                        .findFirst()
                        .orElse(preferred);
    }

    long spareBytes(String node) {
        return nodeReports
                        .report(node)
                        .filter(report -> report.room().memoryBytes() > 0)
                        .map(report -> report.room().memoryBytes()
                                + new MemoryShares(report.memory().shareBytes()).lentToLeaders())
                        .orElse(0L)
                - ledBytes.getOrDefault(node, 0L);
    }

    /** What a node leads, with so much more, over what is planned for it when all nodes are up. */
    double partOfPlan(String node, long moreBytes) {
        return nodeReports
                .report(node)
                .map(report -> (double) (ledBytes.getOrDefault(node, 0L) + moreBytes)
                        / new MemoryShares(report.memory().shareBytes()).plannedForListeners())
                .orElse(0.0);
    }

    void add(String node, long bytes) {
        ledBytes.merge(node, bytes, Long::sum);
    }

    /** The first survivor in the placement's order takes the lead. */
    private void bequeath(LedgerShard shard, Failure failure, Predicate<String> fails) {
        List<String> members = shard.placement().target();
        List<String> heirs =
                members.stream().filter(fails.negate().and(nodeReports::up)).toList();
        if (2 * heirs.size() > members.size()) {
            inheritedBytes
                    .computeIfAbsent(heirs.getFirst(), _ -> new HashMap<>())
                    .merge(failure, nodeReports.leadBytes(shard), Long::sum);
        }
    }

    private boolean reports(String node, LedgerShard shard, Predicate<LedgerCopy> test) {
        return nodeReports.ledger(node, shard.id()).filter(test).isPresent();
    }
}
