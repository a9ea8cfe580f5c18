package hushcount.server.control.release;

import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.admin.NodeReport.Seal;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Origin;
import hushcount.server.view.Topology;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;

/** What the ledgers say that a minute's rows add up to. Their reports do not take the rows' way, so no fault there changes both. */
public final class LedgerSums {
    private final Origin origin;
    private final NodeReports nodeReports;
    private final Map<Integer, LedgerShard> shards = new HashMap<>();

    public LedgerSums(Topology topology, NodeReports nodeReports) {
        origin = topology.origin();
        this.nodeReports = nodeReports;
        topology.ledgers().forEach(shard -> shards.put(shard.id(), shard));
    }

    /**
     * Empty until shards that tile the listeners have reported their seals. The origin's shards tile them, and a split
     * divides a range between a shard and the child that its later seals name. So the shards reached here do too, each
     * once, whatever the topology lists.
     */
    public OptionalLong of(int minute) {
        Queue<Integer> left = new ArrayDeque<>();
        origin.shards().forEach(shard -> left.add(shard.id()));
        long sum = 0;
        while (!left.isEmpty()) {
            Optional<Seal> seal =
                    Optional.ofNullable(shards.get(left.remove())).flatMap(shard -> sealOf(shard, minute));
            if (seal.isEmpty()) {
                return OptionalLong.empty();
            }
            sum += seal.get().sum();
            left.addAll(seal.get().children());
        }
        return OptionalLong.of(sum);
    }

    /** Copies agree, unless one was put back to an old disk. The leader's history is the one that goes on. */
    private Optional<Seal> sealOf(LedgerShard shard, int minute) {
        return nodeReports.copiesOf(shard).stream()
                .sorted(Comparator.comparing(LedgerCopy::leader).reversed())
                .flatMap(copy -> copy.seals().of(minute).stream())
                .findFirst();
    }
}
