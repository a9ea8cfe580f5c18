package hushcount.server.control.placement;

import hushcount.server.admin.NodeReport;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.Duty;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Topology;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * How busy each node would be with more or less work, in percent. It lasts for one round, and knows only the nodes that are measured.
 *
 * <p>A node's figure holds all that makes it slow or busy, such as its processor, its host, a hot key or a gateway's traffic. So the
 * {@linkplain #costOf costs} need only be rough: they say how far to go before the next measurement.
 */
final class BusyForecast {
    /** The cost of a node that holds nothing. */
    private static final double IDLE_COST = 2.5;

    /** A node's percent for each unit of cost, by its lowest and its average figure. */
    private record Slowness(double least, double usual) {
        static Slowness of(IntSummaryStatistics percents, double cost) {
            return new Slowness(wanted(percents.getMin()) / cost, wanted(percents.getAverage()) / cost);
        }

        /** A node that is never idle puts work off, and would use more time than it has. */
        private static double wanted(double percent) {
            return percent >= 98 ? 110 : percent;
        }
    }

    private final Topology topology;
    private final Map<String, Slowness> slowness = new LinkedHashMap<>();
    private final Map<String, Double> costs = new HashMap<>();
    private final double mean;
    private final ShardHeat heat;

    /** @param topology with this round's other changes */
    BusyForecast(Topology topology, List<NodeAddress> usable, NodeReports nodeReports) {
        this.topology = topology;
        List<NodeReport> reports = usable.stream()
                .flatMap(node -> nodeReports.report(node.id()).stream())
                .toList();
        List<NodeReport.Load> loads = reports.stream()
                .map(report -> report.machine().load())
                .filter(Objects::nonNull)
                .toList();
        mean = loads.stream().mapToInt(NodeReport.Load::busyPercent).average().orElse(0);
        heat = new ShardHeat(topology.ledgers(), loads);
        Map<Integer, LedgerShard> shards = new HashMap<>();
        for (LedgerShard shard : topology.ledgers()) {
            shards.put(shard.id(), shard);
            List<String> members = shard.placement().target();
            add(members.getFirst(), costOfLeading(shard));
            members.forEach(node -> add(node, costOf(Duty.LEDGER_COPY, shard.share())));
        }
        topology.counters()
                .forEach(placement -> placement.target().forEach(node -> add(node, costOf(Duty.COUNTER_COPY, 1))));
        Set<String> copying = topology.copyingNodes();
        for (NodeReport report : reports) {
            nodeReports
                    .busyPercent(report.node())
                    .filter(_ -> !copying.contains(report.node()))
                    .ifPresent(range -> slowness.put(report.node(), Slowness.of(range, presentCost(report, shards))));
        }
    }

    /** It differs from what is planned while a counter moves, or after a node has handed a lead over by itself. */
    private double presentCost(NodeReport report, Map<Integer, LedgerShard> shards) {
        double cost = IDLE_COST + costOf(Duty.COUNTER_COPY, report.counters().size());
        for (NodeReport.LedgerCopy copy : report.ledgers()) {
            LedgerShard shard = shards.get(copy.shard());
            if (shard != null) {
                cost += costOf(Duty.LEDGER_COPY, shard.share()) + (copy.leader() ? costOfLeading(shard) : 0);
            }
        }
        return cost;
    }

    Set<String> nodes() {
        return slowness.keySet();
    }

    /** Of all nodes, as they report it now. */
    double mean() {
        return mean;
    }

    /** Roughly the processor time that so much work takes, where an even weight of followed copies takes 1. */
    double costOf(Duty duty, double weight) {
        double evenCost = switch (duty) {
            case LEAD -> 2.5;
            case LEDGER_COPY -> 1;
            case COUNTER_COPY -> 0.25;
        };
        return evenCost * weight / duty.evenWeight(topology);
    }

    double costOfLeading(LedgerShard shard) {
        return costOf(Duty.LEAD, shard.share()) * heat.of(shard);
    }

    double leastWith(String node, double moreCost) {
        Slowness known = slowness.get(node);
        return known == null ? 0 : known.least * (cost(node) + moreCost);
    }

    double usualWith(String node, double moreCost) {
        Slowness known = slowness.get(node);
        return known == null ? Double.POSITIVE_INFINITY : known.usual * (cost(node) + moreCost);
    }

    void add(String node, double cost) {
        costs.put(node, cost(node) + cost);
    }

    private double cost(String node) {
        return costs.getOrDefault(node, IDLE_COST);
    }
}
