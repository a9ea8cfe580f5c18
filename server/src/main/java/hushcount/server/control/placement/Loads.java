package hushcount.server.control.placement;

import hushcount.server.identity.NodeAddress;
import hushcount.server.view.Cells;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * How much of one kind of shard each usable node holds for its size. Ties go to the earlier node, so nodes form small sets that
 * share all their shards, and each has few peers.
 */
final class Loads {
    /** Sums of equal weights may differ in their last bits. */
    static final double TOLERANCE = 1e-9;

    private static final Comparator<Node> IDLEST_FIRST = Comparator.<Node>comparingLong(
                    node -> Math.round(node.load() / TOLERANCE))
            .thenComparingInt(Node::order);

    private record Node(String id, int cell, String zone, int order, double load) {}

    private final Map<String, Node> nodes = new HashMap<>();
    private final Map<Integer, Map<String, NavigableSet<Node>>> zonesByCell = new HashMap<>();
    private final Map<String, String> zones = new HashMap<>();
    private final Cells cells;
    private final NodeSizes sizes;

    /** Without regard to cells. */
    Loads(List<NodeAddress> usable) {
        this(usable, Cells.single(usable), NodeSizes.EQUAL);
    }

    Loads(List<NodeAddress> usable, Cells cells, NodeSizes sizes) {
        this.sizes = sizes;
        this.cells = cells;
        cells.roster().nodes().forEach(node -> zones.put(node.id(), node.zone()));
        usable.forEach(node -> put(new Node(node.id(), cells.cellOf(node.id()), node.zone(), nodes.size(), 0)));
    }

    boolean isUsable(String id) {
        return nodes.containsKey(id);
    }

    double of(String id) {
        Node node = nodes.get(id);
        return node == null ? 0 : node.load();
    }

    /** Whether the second node would be less loaded with that weight than the first is now. */
    boolean isEvenerAfterMoving(double weight, String from, String to) {
        return with(to, weight) < of(from) - TOLERANCE;
    }

    double with(String id, double weight) {
        return of(id) + weight / sizes.of(id);
    }

    /** Does nothing for a node that is not usable. */
    void add(String id, double weight) {
        Node node = nodes.get(id);
        if (node != null) {
            zone(node).remove(node);
            put(new Node(id, node.cell(), node.zone(), node.order(), node.load() + weight / sizes.of(id)));
        }
    }

    /** Places a new shard of weight 1. */
    List<String> choose(int cell, int copies) {
        List<String> members = new ArrayList<>();
        while (members.size() < copies) {
            String node = best(cell, members, candidate -> true).orElseThrow();
            add(node, 1);
            members.add(node);
        }
        return List.copyOf(members);
    }

    /** The allowed node to join these members, preferably in the cell of the last. */
    Optional<String> best(List<String> members, Predicate<String> allowed) {
        return best(cells.cellOfNewest(members), members, allowed);
    }

    /** The allowed node to join these members in a cell: in the zone that they use least, and then the least loaded. */
    Optional<String> bestIn(int cell, List<String> members, Predicate<String> allowed) {
        return bestOf(zonesByCell.getOrDefault(cell, Map.of()).values(), members, allowed);
    }

    /** Safety goes before the cell: a node outside it is chosen if none inside may be, or if it adds a zone. */
    private Optional<String> best(int cell, List<String> members, Predicate<String> allowed) {
        Optional<String> inside = bestIn(cell, members, allowed);
        int sharing = inside.map(node -> sharingZone(node, members)).orElse(Integer.MAX_VALUE);
        if (sharing == 0) {
            return inside;
        }
        List<NavigableSet<Node>> everyZone = zonesByCell.values().stream()
                .flatMap(cellZones -> cellZones.values().stream())
                .toList();
        return bestOf(everyZone, members, allowed)
                .filter(node -> sharingZone(node, members) < sharing)
                .or(() -> inside);
    }

    private Optional<String> bestOf(
            Collection<NavigableSet<Node>> candidates, List<String> members, Predicate<String> allowed) {
        Node best = null;
        int fewest = Integer.MAX_VALUE;
        for (NavigableSet<Node> zone : candidates) {
            int sharing = sharingZone(zone.first().id(), members);
            for (Node node : zone) {
                if (best != null && (sharing > fewest || (sharing == fewest && IDLEST_FIRST.compare(node, best) > 0))) {
                    break;
                }
                if (!members.contains(node.id()) && allowed.test(node.id())) {
                    best = node;
                    fewest = sharing;
                    break;
                }
            }
        }
        return Optional.ofNullable(best).map(Node::id);
    }

    int sharingZone(String node, List<String> others) {
        String zone = zoneOf(node);
        int sharing = 0;
        for (String other : others) {
            if (!zone.isEmpty() && zone.equals(zoneOf(other))) {
                sharing++;
            }
        }
        return sharing;
    }

    /** Also of a member that can take no more copies. */
    private String zoneOf(String id) {
        return zones.getOrDefault(id, "");
    }

    private void put(Node node) {
        nodes.put(node.id(), node);
        zone(node).add(node);
    }

    private NavigableSet<Node> zone(Node node) {
        return zonesByCell
                .computeIfAbsent(node.cell(), _ -> new HashMap<>())
                .computeIfAbsent(node.zone(), _ -> new TreeSet<>(IDLEST_FIRST));
    }
}
