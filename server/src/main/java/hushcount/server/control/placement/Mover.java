package hushcount.server.control.placement;

import hushcount.server.admin.NodeReport;
import hushcount.server.admin.Space;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.view.Cells;
import hushcount.server.view.Placement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Chooses the next move for shards of one kind: repairs first, then relief for full nodes, then evening out, a few copies per node at a time. */
final class Mover {
    /**
     * What a copy of a shard costs its node.
     *
     * @param weight its share of the work
     * @param size the {@linkplain NodeReport#room room} that it takes now
     */
    record Cargo(double weight, Space size, boolean needsRoom) {
        /** It is small, and a cluster needs it however full the nodes are. */
        static final Cargo CONTROLLER = new Cargo(1, Space.NONE, false);

        /** A shard goes on growing. */
        static final double GROWTH = 1.25;

        Cargo(double weight, Space size) {
            this(weight, size, true);
        }

        Space needed() {
            return size.times(GROWTH);
        }
    }

    /**
     * How many moves a node takes part in at once.
     *
     * @param arrivals copies that it fetches
     * @param sources moving shards that it already holds, and so may have to send
     * @param reliefs moves, in or out, beyond which none begins for the sake of room. Nodes that fill are busy too.
     */
    record Throttle(int arrivals, int sources, int reliefs) {}

    private record Move(List<String> staying, String to) {}

    private final Cells cells;
    private final Loads loads;
    private final CellLoads cellLoads;
    private final NodeReports nodeReports;
    private final RoomForecast forecast;
    private final Predicate<String> unwanted;
    private final int copies;
    private final Throttle throttle;
    private final Map<String, Integer> arrivals = new HashMap<>();
    private final Map<String, Integer> departures = new HashMap<>();
    private final Map<String, Integer> sources = new HashMap<>();

    /**
     * @param loads of the nodes that may be given a copy
     * @param unwanted nodes whose copies should go elsewhere
     */
    Mover(
            Loads loads,
            Cells cells,
            NodeReports nodeReports,
            RoomForecast forecast,
            Predicate<String> unwanted,
            int copies,
            Throttle throttle) {
        this.cells = cells;
        this.loads = loads;
        this.cellLoads = new CellLoads(cells, unwanted.negate());
        this.nodeReports = nodeReports;
        this.forecast = forecast;
        this.unwanted = unwanted;
        this.copies = copies;
        this.throttle = throttle;
    }

    /** Must be called for every shard before any move is chosen. */
    void count(Placement placement, Cargo cargo) {
        placement.target().forEach(node -> loads.add(node, cargo.weight()));
        cellLoads.add(placement, cargo.weight());
    }

    /** The same, for every shard whose move, if it has one, can make progress. */
    void countTraffic(Placement placement, Cargo cargo) {
        List<String> arriving = placement.arriving();
        if (!arriving.isEmpty()) {
            forecast.promise(arriving, cargo.needed());
            placement.leaving().forEach(node -> forecast.release(node, cargo.size()));
            placement.leaving().forEach(node -> departures.merge(node, 1, Integer::sum));
            arriving.forEach(node -> arrivals.merge(node, 1, Integer::sum));
            placement.members().stream().filter(nodeReports::up).forEach(node -> sources.merge(node, 1, Integer::sum));
        }
    }

    private boolean fits(String node, Cargo cargo) {
        return !cargo.needsRoom() || forecast.fits(node, cargo.needed());
    }

    private boolean isWelcome(String node, Cargo cargo) {
        return fits(node, cargo) && !nodeReports.isPassedOver(node);
    }

    /** Whether a move is waiting for a node that will not finish it. */
    boolean stuck(Placement placement, Cargo cargo) {
        return !stuckArrivals(placement, cargo).isEmpty();
    }

    List<String> stuckArrivals(Placement placement, Cargo cargo) {
        return placement.arriving().stream()
                .filter(node -> unwanted.test(node)
                        || (nodeReports.isPassedOver(node) && hasOtherHome(placement, cargo))
                        || nodeReports
                                .report(node)
                                .filter(report -> report.diskNearlyFull()
                                        || (cargo.size().memoryBytes() > 0
                                                && report.memory().critical()))
                                .isPresent())
                .toList();
    }

    /** Whether the copy could stay where it is, or go to a node that is not slow. If not, a slow one is its best hope. */
    private boolean hasOtherHome(Placement placement, Cargo cargo) {
        return placement.leaving().stream().anyMatch(unwanted.negate())
                || loads.best(placement.holders(), node -> isWelcome(node, cargo))
                        .isPresent();
    }

    /** Whether only a lack of room keeps an unwanted member from being replaced. */
    boolean waitsForRoom(Placement placement, Cargo cargo) {
        List<String> members = placement.members();
        return !placement.moving()
                && members.stream().anyMatch(unwanted)
                && loads.best(members, _ -> true).isPresent()
                && loads.best(members, node -> fits(node, cargo)).isEmpty();
    }

    /** Replaces one unwanted member, or adds a missing one. With no node to spare, nothing changes. */
    Placement repair(Placement placement, Cargo cargo) {
        List<String> members = placement.target();
        Optional<String> leaving = members.stream().filter(unwanted).min(Comparator.comparing(nodeReports::up));
        if ((leaving.isEmpty() && members.size() >= copies) || placement.moving()) {
            return placement;
        }
        if (leaving.isPresent() && members.size() > copies) {
            return new Placement(placement.members(), without(members, leaving.get()));
        }
        List<String> staying = members.size() < copies ? members : without(members, leaving.orElseThrow());
        return loads.best(staying, node -> isWelcome(node, cargo))
                .or(() -> loads.best(staying, node -> fits(node, cargo)))
                .map(node -> start(placement, new Move(staying, node), cargo))
                .orElse(placement);
    }

    /** Moves that member's copy to any node with room to spare, even if the zones or the loads become less even. */
    private Placement moveOff(Placement placement, String from, Cargo cargo, Predicate<String> mayTake) {
        List<String> staying = without(placement.target(), from);
        return isSteady(placement) && departures.getOrDefault(from, 0) < throttle.reliefs()
                ? loads.best(
                                staying,
                                node -> !node.equals(from)
                                        && !nodeReports.isPassedOver(node)
                                        && mayTake.test(node)
                                        && forecast.fitsEasily(node, cargo.needed())
                                        && arrivals.getOrDefault(node, 0) < throttle.reliefs())
                        .map(node -> start(placement, new Move(staying, node), cargo))
                        .orElse(placement)
                : placement;
    }

    /** The same for the first member that is short of room. */
    Placement relieve(Placement placement, Cargo cargo, Predicate<String> isShort) {
        return relieve(placement, cargo, isShort, (_, _) -> true);
    }

    /** @param helps whether a move from the first node to the second would */
    Placement relieve(Placement placement, Cargo cargo, Predicate<String> isShort, BiPredicate<String, String> helps) {
        return placement.target().stream()
                .filter(isShort)
                .findFirst()
                .map(from -> moveOff(placement, from, cargo, to -> helps.test(from, to)))
                .orElse(placement);
    }

    /**
     * Moves one copy if that spreads the shard over more zones, brings it into one cell, or leaves the cells or the nodes more even. Empty if no move would, and
     * the same placement if the move must wait its turn.
     */
    Optional<Placement> balance(Placement placement, Cargo cargo) {
        List<String> members = placement.target();
        if (!isSteady(placement) || nodeReports.isAnyUnderMaintenance()) {
            return Optional.empty();
        }
        boolean straddles = cells.straddles(placement);
        OptionalInt bound =
                straddles ? OptionalInt.of(cells.cellOf(placement)) : cellLoads.evener(placement, cargo.weight());
        Optional<Move> toCell = bound.isPresent() ? intoCell(members, bound.getAsInt(), cargo) : Optional.empty();
        if (toCell.isPresent()) {
            return Optional.of(start(placement, toCell.get(), cargo));
        }
        for (String from : members.stream()
                .sorted(Comparator.comparingDouble(loads::of).reversed())
                .toList()) {
            List<String> staying = without(members, from);
            Optional<String> to = loads.best(staying, node -> !node.equals(from) && isWelcome(node, cargo));
            if (to.isPresent()) {
                int zoneGain = loads.sharingZone(from, staying) - loads.sharingZone(to.get(), staying);
                boolean evener = !straddles
                        && cells.cellOf(to.get()) == cells.cellOf(from)
                        && loads.isEvenerAfterMoving(cargo.weight(), from, to.get());
                if (zoneGain > 0 || (zoneGain == 0 && evener)) {
                    return Optional.of(start(placement, new Move(staying, to.get()), cargo));
                }
            }
        }
        return Optional.empty();
    }

    /** Whether no copy is coming to the node or leaving it. */
    boolean isIdle(String node) {
        return !arrivals.containsKey(node) && !departures.containsKey(node);
    }

    /** Whether a node could take a member's place now, at no cost to the shard's zones or its cell. */
    boolean mayReplace(Placement placement, String from, String to, Cargo cargo) {
        List<String> staying = without(placement.target(), from);
        return !placement.heldBy(to)
                && isIdle(to)
                && loads.isUsable(to)
                && cells.cellOf(to) == cells.cellOf(from)
                && loads.sharingZone(to, staying) <= loads.sharingZone(from, staying)
                && isSteady(placement)
                && !nodeReports.isPassedOver(to)
                && forecast.fitsEasily(to, cargo.needed());
    }

    /** The move of one more copy into a cell, if one costs the shard no zone. */
    private Optional<Move> intoCell(List<String> members, int cell, Cargo cargo) {
        return members.stream()
                .filter(from -> cells.cellOf(from) != cell)
                .sorted(Comparator.comparingDouble(loads::of).reversed())
                .flatMap(from -> {
                    List<String> staying = without(members, from);
                    return loads.bestIn(cell, staying, node -> isWelcome(node, cargo)).stream()
                            .filter(to -> loads.sharingZone(to, staying) <= loads.sharingZone(from, staying))
                            .map(to -> new Move(staying, to));
                })
                .findFirst();
    }

    private boolean isSteady(Placement placement) {
        return !placement.moving()
                && placement.target().stream().allMatch(node -> nodeReports.up(node) && !unwanted.test(node));
    }

    private boolean hasFreeTurn(String node) {
        return arrivals.getOrDefault(node, 0) < throttle.arrivals();
    }

    /** Leaves the placement as it is while one of the nodes is busy with other moves. */
    private Placement start(Placement placement, Move move, Cargo cargo) {
        if (!hasFreeTurn(move.to())
                || placement.members().stream().anyMatch(node -> sources.getOrDefault(node, 0) >= throttle.sources())) {
            return placement;
        }
        return begin(
                placement,
                Stream.concat(move.staying().stream(), Stream.of(move.to())).toList(),
                cargo);
    }

    /** Begins a move that {@link #mayReplace} allows. */
    Placement replace(Placement placement, String from, String to, Cargo cargo) {
        return start(placement, new Move(without(placement.target(), from), to), cargo);
    }

    /** Counts a move to those nodes as under way. */
    Placement begin(Placement placement, List<String> target, Cargo cargo) {
        Placement moving = new Placement(placement.members(), target);
        placement.target().forEach(node -> loads.add(node, -cargo.weight()));
        cellLoads.add(placement, -cargo.weight());
        count(moving, cargo);
        countTraffic(moving, cargo);
        return moving;
    }

    private static List<String> without(List<String> nodes, String node) {
        return nodes.stream().filter(other -> !other.equals(node)).toList();
    }
}
