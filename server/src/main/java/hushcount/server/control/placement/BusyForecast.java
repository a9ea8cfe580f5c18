package hushcount.server.control.placement;

import hushcount.server.admin.NodeReport;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.view.LedgerShard;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How busy each node would be with more or less work, in percent. It lasts for one round, and knows only the nodes that are measured.
 *
 * <p>A node's figure holds all that makes it slow or busy, such as its processor, its host, a hot key or a gateway's traffic. So the
 * {@linkplain Duty#cost costs} need only be rough: they say how far to go before the next measurement.
 */
final class BusyForecast {
    /** The cost of a node that holds nothing. */
    private static final double IDLE_COST = 1;

    /** A node's percent for each unit of cost, by its lowest and highest figure. */
    private record Slowness(double least, double most) {}

    private final Topology topology;
    private final Map<String, Slowness> slowness = new HashMap<>();
    private final Map<String, Double> costs = new HashMap<>();
    private final List<String> nodes = new ArrayList<>();
    private final double mean;

    /** @param topology with this round's other changes */
    BusyForecast(Topology topology, List<NodeAddress> usable, NodeReports nodeReports) {
        this.topology = topology;
        Map<String, Double> measuredLeadCosts = new HashMap<>();
        for (LedgerShard shard : topology.ledgers()) {
            shard.placement().target().forEach(node -> add(node, costOf(Duty.LEDGER_COPY, shard.share())));
            for (String node : shard.placement().members()) {
                if (nodeReports.ledger(node, shard.id()).filter(NodeReport.LedgerCopy::leader).isPresent()) {
                    measuredLeadCosts.merge(node, costOf(Duty.LEAD, shard.share()), Double::sum);
                }
            }
        }
        topology.counters()
                .forEach(placement -> placement.target().forEach(node -> add(node, costOf(Duty.COUNTER_COPY, 1))));
        Set<String> copying = topology.copyingNodes();
        double sum = 0;
        int reporting = 0;
        for (NodeAddress address : usable) {
            String node = address.id();
            Integer percent = nodeReports.report(node).map(report -> report.machine().busyPercent()).orElse(null);
            if (percent != null) {
                sum += percent;
                reporting++;
            }
            IntSummaryStatistics range = nodeReports.busyPercent(node).orElse(null);
            if (range != null && !copying.contains(node)) {
                double cost = cost(node) + measuredLeadCosts.getOrDefault(node, 0.0);
                slowness.put(node, new Slowness(range.getMin() / cost, range.getMax() / cost));
                nodes.add(node);
            }
        }
        mean = sum / Math.max(1, reporting);
        // A lead that a node has handed over by itself will come back to it.
        topology.ledgers()
                .forEach(shard -> add(shard.placement().target().getFirst(), costOf(Duty.LEAD, shard.share())));
    }

    List<String> nodes() {
        return nodes;
    }

    /** Of all nodes, as they report it now. */
    double mean() {
        return mean;
    }

    double costOf(Duty duty, double weight) {
        return duty.cost * weight / duty.evenWeight(topology);
    }

    double leastWith(String node, double moreCost) {
        Slowness known = slowness.get(node);
        return known == null ? 0 : known.least * (cost(node) + moreCost);
    }

    double mostWith(String node, double moreCost) {
        Slowness known = slowness.get(node);
        return known == null ? Double.POSITIVE_INFINITY : known.most * (cost(node) + moreCost);
    }

    void add(String node, double cost) {
        costs.put(node, cost(node) + cost);
    }

    private double cost(String node) {
        return costs.getOrDefault(node, IDLE_COST);
    }
}
