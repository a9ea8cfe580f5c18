package hushcount.server.control.placement;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import hushcount.server.admin.NodeReport.Load;
import hushcount.server.control.PaperCluster;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Topology;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** A paper cluster under load, whose nodes differ in speed. The slowest sets the rate, since every batch needs every shard. */
final class UnevenMachines {
    /** The part of a usual machine's time that it takes without events, and that each even share takes at a rate of 1. */
    record Costs(double fixed, double lead, double ledgerCopy, double counterCopy) {}

    final PaperCluster cluster;
    final Map<String, Double> speeds = new HashMap<>();

    /** For each ledger named, how many times the usual work its lead is, because of a few listeners. */
    final Map<Integer, Double> heat = new HashMap<>();

    double offered = Double.POSITIVE_INFINITY;

    /** How far a figure may be off, as a part of it. */
    double noise;

    /** The shards whose placement has changed so far, with repeats. */
    int changes;

    private final Costs costs;
    private final Random random;
    private final Deque<Map<String, Double>> lastHalfMinute = new ArrayDeque<>();

    UnevenMachines(PaperCluster cluster, Costs costs, Random random) {
        this.cluster = cluster;
        this.costs = costs;
        this.random = random;
    }

    /** Nodes report every second, and the controller plans every third. */
    void run(int seconds) {
        for (int second = 0; second < seconds; second += 3) {
            lastHalfMinute.add(busyShares());
            if (lastHalfMinute.size() > 10) {
                lastHalfMinute.remove();
            }
            Map<String, Map<Integer, Long>> judged = cluster.state.topology().ledgers().stream()
                    .collect(groupingBy(
                            shard -> shard.placement().target().getFirst(),
                            toMap(LedgerShard::id, shard -> Math.round(1e6 * shard.share() * heatOf(shard)))));
            for (String node : lastHalfMinute.getLast().keySet()) {
                double share = lastHalfMinute.stream()
                        .mapToDouble(shares -> shares.getOrDefault(node, 0.0))
                        .average()
                        .orElseThrow();
                double seen = share * (1 + noise * random.nextDouble(-1, 1));
                cluster.loads.put(
                        node,
                        new Load(Math.clamp(Math.round(100 * seen), 0, 100), judged.getOrDefault(node, Map.of())));
            }
            List<Placement> before = cluster.placements();
            cluster.pass(2000);
            cluster.plan();
            List<Placement> after = cluster.placements();
            for (int at = 0; at < Math.min(before.size(), after.size()); at++) {
                changes += before.get(at).target().equals(after.get(at).target()) ? 0 : 1;
            }
        }
    }

    double rate() {
        return Math.min(
                offered,
                work().entrySet().stream()
                        .mapToDouble(node -> (speedOf(node.getKey()) - costs.fixed) / node.getValue())
                        .min()
                        .orElseThrow());
    }

    double medianIdleShare() {
        double[] sorted = busyShares().values().stream()
                .mapToDouble(share -> share)
                .sorted()
                .toArray();
        return 1 - sorted[sorted.length / 2];
    }

    private Map<String, Double> busyShares() {
        double rate = rate();
        Map<String, Double> shares = work();
        shares.replaceAll((node, work) -> (costs.fixed + rate * work) / speedOf(node));
        return shares;
    }

    private double heatOf(LedgerShard shard) {
        return heat.getOrDefault(shard.id(), 1.0);
    }

    private double speedOf(String node) {
        return speeds.getOrDefault(node, 1.0);
    }

    private Map<String, Double> work() {
        Topology topology = cluster.state.topology();
        List<NodeAddress> nodes =
                topology.roster().withoutSpared(topology.roster().nodes());
        Map<String, Double> work = new TreeMap<>();
        nodes.forEach(node -> work.put(node.id(), 0.0));
        for (LedgerShard shard : topology.ledgers()) {
            double evenShares = shard.share() * nodes.size();
            List<String> members = shard.placement().target();
            work.merge(members.getFirst(), costs.lead * evenShares * heatOf(shard), Double::sum);
            members.forEach(node -> work.merge(node, costs.ledgerCopy * evenShares, Double::sum));
        }
        double counterCost =
                costs.counterCopy * nodes.size() / topology.counters().size();
        topology.counters().stream()
                .flatMap(placement -> placement.target().stream())
                .forEach(node -> work.merge(node, counterCost, Double::sum));
        return work;
    }
}
