package hushcount.server.controller;

import hushcount.server.config.NodeAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * How much of one kind of shard each usable node holds. Ties go to the earlier node, so nodes form small sets that
 * share all their shards, and each has few peers.
 */
final class Loads {
    /** Sums of equal weights may differ in their last bits. */
    static final double TOLERANCE = 1e-9;

    private final Map<String, String> zones = new LinkedHashMap<>();
    private final Map<String, Double> loads = new HashMap<>();

    Loads(List<NodeAddress> usable) {
        usable.forEach(node -> zones.put(node.id(), node.zone()));
    }

    double of(String node) {
        return loads.getOrDefault(node, 0.0);
    }

    void add(String node, double weight) {
        loads.merge(node, weight, Double::sum);
    }

    /** Places a new shard of weight 1. */
    List<String> choose(int copies) {
        List<String> members = new ArrayList<>();
        while (members.size() < copies) {
            String node = best(members, candidate -> true).orElseThrow();
            add(node, 1);
            members.add(node);
        }
        return List.copyOf(members);
    }

    /** The allowed node to join these members: in the zone that they use least, and then the least loaded. */
    Optional<String> best(List<String> members, Predicate<String> allowed) {
        String best = null;
        int fewest = Integer.MAX_VALUE;
        for (String node : zones.keySet()) {
            if (!members.contains(node) && allowed.test(node)) {
                int sharing = sharingZone(node, members);
                if (best == null || sharing < fewest || (sharing == fewest && of(node) < of(best) - TOLERANCE)) {
                    best = node;
                    fewest = sharing;
                }
            }
        }
        return Optional.ofNullable(best);
    }

    int sharingZone(String node, List<String> others) {
        String zone = zones.getOrDefault(node, "");
        int sharing = 0;
        for (String other : others) {
            if (!zone.isEmpty() && zone.equals(zones.get(other))) {
                sharing++;
            }
        }
        return sharing;
    }
}
