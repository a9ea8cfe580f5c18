package hushcount.server.control.placement;

import hushcount.server.identity.NodeAddress;
import hushcount.server.view.Cells;
import hushcount.server.view.Placement;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** How much of one kind of shard each cell holds for each of its nodes. A shard counts wholly where it is bound. */
final class CellLoads {
    private final Cells cells;
    private final double[] loads;
    private final double[] sizes;

    /** @param bearsLoad true also of a node that is only restarting, since no shard should leave its cell for that */
    CellLoads(Cells cells, Predicate<String> bearsLoad) {
        this.cells = cells;
        loads = new double[cells.count()];
        Map<Integer, List<NodeAddress>> byCell = cells.roster().nodes().stream()
                .filter(node -> bearsLoad.test(node.id()))
                .collect(Collectors.groupingBy(node -> cells.cellOf(node.id())));
        boolean zoneForEachCopy =
                zoneSizes(byCell.values().stream().flatMap(List::stream).toList())
                                .size()
                        >= Placements.COPIES;
        sizes = IntStream.range(0, cells.count())
                .mapToObj(cell -> byCell.getOrDefault(cell, List.of()))
                .mapToDouble(nodes -> zoneForEachCopy ? evenlyUsable(nodes) : nodes.size())
                .toArray();
    }

    /** How many nodes' worth a cell can hold with each shard's copies in different zones. Its small zones limit that. */
    private static double evenlyUsable(List<NodeAddress> nodes) {
        double usable = nodes.size();
        long left = nodes.size();
        int copies = Placements.COPIES;
        for (long largest : zoneSizes(nodes)) {
            left -= largest;
            if (--copies > 0) {
                usable = Math.min(usable, (double) left * Placements.COPIES / copies);
            }
        }
        return usable;
    }

    /** The largest first. A node that names no zone is one by itself. */
    private static List<Long> zoneSizes(List<NodeAddress> nodes) {
        return nodes.stream()
                .collect(Collectors.groupingBy(
                        node -> node.zone().isEmpty() ? node : node.zone(), Collectors.counting()))
                .values()
                .stream()
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    /** How many nodes' worth all cells can hold. */
    int evenRoom() {
        return Arrays.stream(sizes).mapToInt(size -> (int) size).sum();
    }

    void add(Placement placement, double weight) {
        int cell = cells.cellOf(placement);
        if (cell != Cells.NONE) {
            loads[cell] += weight;
        }
    }

    /** The cell that would be idlest with one more shard, of those that have a node for each copy. */
    OptionalInt idlest(double weight) {
        int best = Cells.NONE;
        for (int cell = 0; cell < loads.length; cell++) {
            if (sizes[cell] >= Placements.COPIES
                    && (best == Cells.NONE || perNode(cell, weight) < perNode(best, weight) - Loads.TOLERANCE)) {
                best = cell;
            }
        }
        return best == Cells.NONE ? OptionalInt.empty() : OptionalInt.of(best);
    }

    /** Another cell for a shard that is counted already, if moving it there would leave the cells more even. */
    OptionalInt evener(Placement placement, double weight) {
        int from = cells.cellOf(placement);
        return idlest(weight).stream()
                .filter(to -> from != Cells.NONE && perNode(to, weight) < perNode(from, 0) - Loads.TOLERANCE)
                .findAny();
    }

    private double perNode(int cell, double more) {
        return (loads[cell] + more) / sizes[cell];
    }
}
