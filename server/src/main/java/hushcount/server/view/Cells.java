package hushcount.server.view;

import hushcount.server.identity.NodeAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A roster's cells, and the way from one to another. A shard's copies lie in one cell, and a message for another cell
 * enters it through one relay. So a node talks to its own cell and to one node of each other cell. A small cluster is one
 * cell, and relays nothing.
 *
 * <p>Cells only save messages: no answer may depend on them. Their numbers hold for one version of the roster.
 */
public final class Cells {
    /** The cell of a node that is not in the roster. */
    public static final int NONE = -1;

    /** So that each copy of a shard can have its own. */
    private static final int HEADS = 3;

    private record Seat(int cell, int position, String zone) {}

    private static final Seat NO_SEAT = new Seat(NONE, 0, "");

    private final Roster roster;
    private final Map<String, Seat> seats = new HashMap<>();

    private Cells(Roster roster) {
        this.roster = roster;
        Map<String, String> zones = new HashMap<>();
        for (NodeAddress node : roster.nodes()) {
            zones.put(node.id(), node.zone());
        }
        for (int cell = 0; cell < count(); cell++) {
            List<String> members = members(cell);
            for (int position = 0; position < members.size(); position++) {
                String node = members.get(position);
                seats.put(node, new Seat(cell, position, zones.getOrDefault(node, "")));
            }
        }
    }

    /** Takes time in proportion to the cluster, so keep the result for as long as the roster's version. */
    public static Cells of(Roster roster) {
        return new Cells(roster);
    }

    /** One cell of these nodes. */
    public static Cells single(List<NodeAddress> nodes) {
        return new Cells(new Roster(0, nodes, Placement.on(List.of())));
    }

    public Roster roster() {
        return roster;
    }

    public int count() {
        return roster.cells().size();
    }

    /** Whether traffic takes two hops. */
    public boolean relayed() {
        return count() > 1;
    }

    public List<String> members(int cell) {
        return roster.cells().get(cell);
    }

    public int cellOf(String node) {
        return seatOf(node).cell();
    }

    /** The cell of a shard's newest copy. If the shard is changing cells, its other copies will follow that one. */
    public int cellOf(Placement placement) {
        return cellOfNewest(placement.target());
    }

    /** The same for copies in the order of their arrival. */
    public int cellOfNewest(List<String> copies) {
        for (String node : copies.reversed()) {
            int cell = cellOf(node);
            if (cell != NONE) {
                return cell;
            }
        }
        return NONE;
    }

    /** Whether a shard's copies are bound for more than one cell. */
    public boolean straddles(Placement placement) {
        int cell = cellOf(placement);
        return placement.target().stream().anyMatch(node -> cellOf(node) != cell);
    }

    /**
     * A cell's nodes, in the order in which a node should try them as its way in. The first has the same position in its
     * cell, so two nodes relay for each other. The order of the rest differs from cell to cell, so that a dead relay's work
     * is spread, and begins with the node's own zone, which a partition is least likely to take from it.
     */
    public List<String> relays(String from, int cell) {
        Seat seat = seatOf(from);
        List<String> others = new ArrayList<>(members(cell));
        if (roster.spares(from)) {
            // Heads come first, and the controller's nodes talk to those anyway.
            others.sort(Comparator.comparing(roster::spares));
            return others;
        }
        int size = others.size();
        int own = seat.cell() == NONE ? from.hashCode() : seat.cell();
        int position = seat.cell() != NONE && seat.position() < size ? seat.position() : seat.position() + own;
        String counterpart = others.remove(Math.floorMod(position, size));
        Collections.rotate(others, -(position + own));
        others.sort(Comparator.comparing(node -> !seatOf(node).zone().equals(seat.zone())));
        others.addFirst(counterpart);
        others.sort(Comparator.comparing(roster::spares));
        return others;
    }

    /**
     * The nodes that speak to the controller for a node's cell, its own first; none in a cluster of one cell. Neighbours
     * have different ones, and as a rule each node has one of its zone.
     */
    public List<String> heads(String node) {
        Seat seat = seatOf(node);
        if (!relayed() || seat.cell() == NONE) {
            return List.of();
        }
        List<String> heads = members(seat.cell()).stream()
                .filter(member -> !roster.spares(member))
                .limit(HEADS)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.rotate(heads, heads.contains(node) ? -heads.indexOf(node) : -seat.position());
        return heads;
    }

    /** How many nodes call the controller's leader. */
    public static int controllerCallers(Roster roster) {
        int cells = roster.cells().size();
        return cells > 1 ? HEADS * cells : roster.nodes().size();
    }

    private Seat seatOf(String node) {
        return seats.getOrDefault(node, NO_SEAT);
    }
}
