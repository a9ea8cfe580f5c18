package hushcount.server.control.placement;

import hushcount.formats.Minutes;
import hushcount.privacy.Tree;
import hushcount.server.control.placement.Mover.Throttle;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.Duty;
import hushcount.server.control.state.Shift;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.Cells;
import hushcount.server.view.Roster;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Which nodes may be given copies, and which should lose theirs. */
public final class NodePool {
    private final ControllerState state;
    private final NodeReports nodeReports;
    private final List<NodeAddress> usable;
    private final List<NodeAddress> forShards;
    private final Cells cells;
    private final NodeSizes sizes;
    private final int staying;
    private final RoomForecast forecast;

    public NodePool(ControllerState state, NodeReports nodeReports) {
        Roster roster = state.topology().roster();
        this.state = state;
        this.nodeReports = nodeReports;
        boolean outage = roster.nodes().stream().anyMatch(node -> nodeReports.isInOutage(node.id()));
        forecast = new RoomForecast(nodeReports, outage ? growthUntilMidnight(state) : 0);
        Set<String> writers = nodeReports.ableToWrite(state.view());
        usable = roster.nodes().stream()
                .filter(node -> !state.policy().draining().contains(node.id()))
                .filter(node -> !nodeReports.isUnderMaintenance(node.id()))
                .filter(node -> writers.contains(node.id()))
                .toList();
        forShards = roster.withoutSpared(usable);
        cells = Cells.of(roster);
        sizes = new NodeSizes(forShards.stream()
                .flatMap(node -> nodeReports.report(node.id()).stream())
                .toList());
        staying = roster.nodes().size() - state.policy().draining().size();
    }

    /** As a multiple of what the day has stored so far, if it goes on at the same pace. Its first hour counts as a whole one. */
    private static double growthUntilMidnight(ControllerState state) {
        return (double) Tree.MINUTES
                        / Math.max(60, Minutes.ofDay(state.progress().nextMinute()))
                - 1;
    }

    public List<NodeAddress> usable() {
        return usable;
    }

    /** The usable nodes, less those that a large cluster keeps for its controller. */
    List<NodeAddress> forShards() {
        return forShards;
    }

    NodeSizes sizes() {
        return sizes;
    }

    Cells cells() {
        return cells;
    }

    /** How many a shard should have. */
    int copies() {
        return Math.min(Placements.COPIES, staying);
    }

    /** Ledgers and counters share it. */
    RoomForecast forecast() {
        return forecast;
    }

    /**
     * The records that still hold. Work shifts within a cell, so what its nodes gave and took adds up to nothing. If it does not, as when one
     * has left, the rest could never be given back. They are dropped, and a node that is still slow is found again.
     */
    List<Shift> shifts() {
        Function<Shift, List<?>> account = shift -> List.of(cells.cellOf(shift.node()), shift.duty());
        List<Shift> present = state.policy().shifts().stream()
                .filter(shift -> cells.cellOf(shift.node()) != Cells.NONE)
                .toList();
        Map<List<?>, Double> sums =
                present.stream().collect(Collectors.groupingBy(account, Collectors.summingDouble(Shift::given)));
        return present.stream()
                .filter(shift -> Math.abs(sums.getOrDefault(account.apply(shift), 0.0)) <= Loads.TOLERANCE)
                .toList();
    }

    /** With no shard counted yet. What the {@link ShiftPlanner} has moved counts where it came from, so evening out does not undo that. */
    Loads loads(Duty duty) {
        Loads loads = new Loads(forShards, cells, sizes);
        double evenWeight = duty.evenWeight(state.topology());
        shifts().stream()
                .filter(shift -> shift.duty() == duty)
                .forEach(shift -> loads.add(shift.node(), shift.given() * evenWeight));
        return loads;
    }

    Mover mover(Duty duty, Throttle throttle) {
        return new Mover(loads(duty), cells, nodeReports, forecast, this::isUnwanted, copies(), throttle);
    }

    Mover controllerMover(Throttle throttle) {
        Cells all = Cells.single(state.topology().roster().nodes());
        return new Mover(
                new Loads(usable, all, NodeSizes.EQUAL),
                all,
                nodeReports,
                forecast,
                this::isLeaving,
                Placements.controllerSize(staying),
                throttle);
    }

    boolean isUnwanted(String node) {
        return isLeaving(node) || state.topology().roster().spares(node);
    }

    private boolean isLeaving(String node) {
        return (nodeReports.gone(node) && !nodeReports.isExpectedBack(node) && !nodeReports.isUnderMaintenance(node))
                || state.policy().draining().contains(node);
    }
}
