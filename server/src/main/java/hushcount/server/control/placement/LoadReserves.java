package hushcount.server.control.placement;

import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.view.LedgerShard;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The memory that each node's storing copies would take, if whichever one of its peers hands it the most were to fail. */
public final class LoadReserves {
    private final NodeReports nodeReports;
    private final Map<String, Long> reserveBytes = new HashMap<>();

    public LoadReserves(List<LedgerShard> shards, NodeReports nodeReports) {
        this.nodeReports = nodeReports;
        Map<String, Map<String, Long>> byNodeAndPeer = new HashMap<>();
        for (LedgerShard shard : shards) {
            String node = shard.storing();
            if (node != null && shard.placement().target().contains(node)) {
                long bytes = nodeReports.copiesOf(shard).stream()
                                .mapToLong(LedgerCopy::bytes)
                                .max()
                                .orElse(0)
                        - nodeReports.ledgerBytes(node, shard);
                shard.placement().target().stream()
                        .filter(peer -> !peer.equals(node))
                        .forEach(peer -> byNodeAndPeer
                                .computeIfAbsent(node, _ -> new HashMap<>())
                                .merge(peer, bytes, Long::sum));
            }
        }
        byNodeAndPeer.forEach((node, byPeer) -> reserveBytes.put(node, Collections.max(byPeer.values())));
    }

    /** Keeps further copies out of that memory. The day's growth may still take it. */
    void keepIn(MemoryForecast forecast) {
        reserveBytes.forEach((node, bytes) -> forecast.promise(List.of(node), bytes));
    }

    public boolean isLackedBy(String node) {
        return reserveBytes.containsKey(node)
                && nodeReports
                        .report(node)
                        .filter(report -> report.memory()
                                .afterFreeing(-reserveBytes.get(node))
                                .nearlyFull())
                        .isPresent();
    }
}
