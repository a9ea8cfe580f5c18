package hushcount.server.control.placement;

import hushcount.server.identity.NodeAddress;
import hushcount.server.settings.Settings;
import hushcount.server.view.Cells;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Roster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Divides the nodes into {@link Cells} of about the square root of their number, each with all zones. A node keeps its
 * cell and its position as others come and go, until the cell is half as large again as it should be, and splits, or is
 * only half as large, and merges.
 */
public final class CellPlanner {
    /** On real machines two hops were slower at 48 nodes, and direct links have carried 192 but not 800. */
    private static final int FEWEST_NODES_FOR_CELLS = 256;

    /** Lower, so that a cluster near that size does not change back and forth. */
    private static final int FEWEST_NODES_TO_KEEP_CELLS = FEWEST_NODES_FOR_CELLS * 3 / 4;

    private static final int TRIPLE = Placements.COPIES;

    private final Roster roster;
    private final Map<String, String> zones = new HashMap<>();
    private final boolean zoned;
    private final int size;

    private CellPlanner(Roster roster, Settings settings) {
        this.roster = roster;
        roster.nodes().forEach(node -> zones.put(node.id(), node.zone()));
        zoned = Set.copyOf(zones.values()).size() > 1;
        Integer chosen = settings.cellSize();
        size = chosen == null ? bestSize(roster) : chosen;
    }

    /** The same roster, with cells that fit its nodes. A split keeps the copies of most of these ledgers together. */
    public static Roster arrange(Roster roster, List<LedgerShard> ledgers, Settings settings) {
        return roster.withCells(new CellPlanner(roster, settings).plan(ledgers));
    }

    private static int bestSize(Roster roster) {
        int nodes = roster.nodes().size();
        return nodes < (roster.cells().size() > 1 ? FEWEST_NODES_TO_KEEP_CELLS : FEWEST_NODES_FOR_CELLS)
                ? Integer.MAX_VALUE
                : TRIPLE * (int) Math.round(Math.sqrt(nodes) / TRIPLE);
    }

    private List<List<String>> plan(List<LedgerShard> ledgers) {
        List<List<String>> cells =
                roster.cells().stream().map(this::withoutDeparted).collect(Collectors.toCollection(ArrayList::new));
        Set<String> seated = cells.stream().flatMap(List::stream).collect(Collectors.toSet());
        roster.nodes().stream()
                .map(NodeAddress::id)
                .filter(node -> !seated.contains(node))
                .forEach(node -> join(cells, node));
        while (cells.size() > 1 && smallest(cells).size() < Math.max(TRIPLE, size / 2)) {
            List<String> dissolved = smallest(cells);
            cells.remove(dissolved);
            smallest(cells).addAll(dissolved);
        }
        return cells.stream()
                .flatMap(cell -> split(cell, ledgers).stream())
                .map(List::copyOf)
                .toList();
    }

    /** The last node takes a departed one's position, so that the others keep theirs, and with it their peers. */
    private List<String> withoutDeparted(List<String> cell) {
        List<String> left = new ArrayList<>(cell);
        for (int position = left.size() - 1; position >= 0; position--) {
            if (!zones.containsKey(left.get(position))) {
                left.set(position, left.getLast());
                left.removeLast();
            }
        }
        return left;
    }

    /** Cells fill up in threes, since three nodes that share all their shards have the fewest Raft peers. */
    private void join(List<List<String>> cells, String node) {
        cells.stream()
                .min(Comparator.<List<String>>comparingInt(cell -> cell.size() / TRIPLE)
                        .thenComparingLong(cell -> zoned ? sharingZone(node, cell) : 0)
                        .thenComparingInt(cell -> -cell.size()))
                .orElseThrow()
                .add(node);
    }

    private List<List<String>> split(List<String> cell, List<LedgerShard> ledgers) {
        int count = Math.min(Math.round((float) cell.size() / size), cell.size() / TRIPLE);
        if (count <= 1) {
            return List.of(cell);
        }
        List<List<String>> parts =
                Stream.<List<String>>generate(ArrayList::new).limit(count).toList();
        Set<String> left = new LinkedHashSet<>(cell);
        for (LedgerShard shard : ledgers) {
            List<String> copies = shard.placement().target();
            if (copies.size() == TRIPLE && left.containsAll(copies)) {
                copies.stream().sorted(Comparator.comparing(this::zoneOf)).forEach(smallest(parts)::add);
                copies.forEach(left::remove);
            }
        }
        zonesInTurn(left).forEach(node -> join(parts, node));
        return parts;
    }

    /** The nodes that are spared for the controller come last, as they hold no shards. */
    private List<String> zonesInTurn(Set<String> nodes) {
        Map<String, Integer> seen = new HashMap<>();
        Map<String, Integer> turns = new HashMap<>();
        for (String node : nodes) {
            turns.put(node, roster.spares(node) ? Integer.MAX_VALUE : seen.merge(zoneOf(node), 1, Integer::sum));
        }
        return nodes.stream()
                .sorted(Comparator.<String>comparingInt(node -> turns.getOrDefault(node, 0))
                        .thenComparing(this::zoneOf))
                .toList();
    }

    private long sharingZone(String node, List<String> others) {
        return others.stream().map(this::zoneOf).filter(zoneOf(node)::equals).count();
    }

    private String zoneOf(String node) {
        return zones.getOrDefault(node, "");
    }

    private static List<String> smallest(List<List<String>> cells) {
        return cells.stream().min(Comparator.comparingInt(List::size)).orElseThrow();
    }
}
