package hushcount.server.controller;

import hushcount.server.cluster.Placement;
import hushcount.server.config.NodeAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Chooses the next move for shards of one kind: repairs first, then evening out, a few copies per node at a time. */
final class Mover {
    private final Loads loads;
    private final Census census;
    private final Predicate<String> unwanted;
    private final int copies;
    private final int mostArrivals;
    private final Map<String, Integer> arrivals = new HashMap<>();

    /**
     * @param usable the nodes that may be given a copy
     * @param unwanted nodes whose copies should go elsewhere
     * @param mostArrivals how many copies a node may be fetching at once
     */
    Mover(List<NodeAddress> usable, Census census, Predicate<String> unwanted, int copies, int mostArrivals) {
        this.loads = new Loads(usable);
        this.census = census;
        this.unwanted = unwanted;
        this.copies = copies;
        this.mostArrivals = mostArrivals;
    }

    /** Must be called for every shard before any move is chosen. */
    void count(Placement placement, double weight) {
        for (String node : placement.target()) {
            loads.add(node, weight);
            if (!placement.members().contains(node)) {
                arrivals.merge(node, 1, Integer::sum);
            }
        }
    }

    /** Whether a move is waiting for a node that will not finish it. */
    boolean stuck(Placement placement) {
        return placement.arriving().stream().anyMatch(unwanted);
    }

    /** Replaces one unwanted member, or adds a missing one. With no node to spare, nothing changes. */
    Placement repair(Placement placement, double weight) {
        if (placement.moving()) {
            return placement;
        }
        List<String> members = placement.target();
        Optional<String> leaving = members.stream().filter(unwanted).min(Comparator.comparing(census::up));
        if (leaving.isPresent() && members.size() > copies) {
            loads.add(leaving.get(), -weight);
            return new Placement(placement.members(), without(members, leaving.get()));
        }
        if (leaving.isEmpty() && members.size() >= copies) {
            return placement;
        }
        List<String> staying = members.size() < copies ? members : without(members, leaving.orElseThrow());
        return loads.best(staying, node -> true)
                .filter(this::hasRoom)
                .map(node -> move(placement, staying, node, weight))
                .orElse(placement);
    }

    /** Moves one copy if that spreads the shard over more zones, or leaves the nodes more even. */
    Placement balance(Placement placement, double weight) {
        List<String> members = placement.target();
        if (placement.moving() || !members.stream().allMatch(node -> census.up(node) && !unwanted.test(node))) {
            return placement;
        }
        for (String from : members.stream()
                .sorted(Comparator.comparingDouble(loads::of).reversed())
                .toList()) {
            List<String> staying = without(members, from);
            Optional<String> to =
                    loads.best(staying, node -> !node.equals(from)).filter(this::hasRoom);
            if (to.isPresent()) {
                int zoneGain = loads.sharingZone(from, staying) - loads.sharingZone(to.get(), staying);
                if (zoneGain > 0 || (zoneGain == 0 && loads.of(from) - loads.of(to.get()) > weight + Loads.TOLERANCE)) {
                    return move(placement, staying, to.get(), weight);
                }
            }
        }
        return placement;
    }

    private boolean hasRoom(String node) {
        return arrivals.getOrDefault(node, 0) < mostArrivals;
    }

    private Placement move(Placement placement, List<String> staying, String to, double weight) {
        placement.target().stream().filter(node -> !staying.contains(node)).forEach(node -> loads.add(node, -weight));
        loads.add(to, weight);
        arrivals.merge(to, 1, Integer::sum);
        return new Placement(
                placement.members(),
                Stream.concat(staying.stream(), Stream.of(to)).toList());
    }

    private static List<String> without(List<String> nodes, String node) {
        return nodes.stream().filter(other -> !other.equals(node)).toList();
    }
}
