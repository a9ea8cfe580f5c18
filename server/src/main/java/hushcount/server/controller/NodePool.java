package hushcount.server.controller;

import hushcount.server.cluster.Roster;
import hushcount.server.config.NodeAddress;
import hushcount.server.controller.Mover.Throttle;
import java.util.List;

/** Which nodes may be given copies, and which should lose theirs. */
final class NodePool {
    private final ControllerState state;
    private final Census census;
    private final List<NodeAddress> usable;
    private final List<NodeAddress> forShards;
    private final int staying;
    private final MemoryForecast forecast;

    NodePool(ControllerState state, Census census) {
        Roster roster = state.topology().roster();
        this.state = state;
        this.census = census;
        forecast = new MemoryForecast(census);
        usable = roster.nodes().stream()
                .filter(node -> !state.policy().draining().contains(node.id()))
                .filter(node -> census.report(node.id())
                        .filter(report -> !report.diskNearlyFull())
                        .isPresent())
                .toList();
        forShards = roster.withoutSpared(usable);
        staying = roster.nodes().size() - state.policy().draining().size();
    }

    List<NodeAddress> usable() {
        return usable;
    }

    /** The usable nodes, less those that a large cluster keeps for its controller. */
    List<NodeAddress> forShards() {
        return forShards;
    }

    /** How many a shard should have. */
    int copies() {
        return Math.min(Placements.COPIES, staying);
    }

    /** Ledgers and counters share it. */
    MemoryForecast forecast() {
        return forecast;
    }

    Mover mover(Throttle throttle) {
        return new Mover(forShards, census, forecast, this::isUnwanted, copies(), throttle);
    }

    Mover controllerMover(Throttle throttle) {
        return new Mover(usable, census, forecast, this::isLeaving, Placements.controllerSize(staying), throttle);
    }

    boolean isUnwanted(String node) {
        return isLeaving(node) || state.topology().roster().spares(node);
    }

    private boolean isLeaving(String node) {
        return census.gone(node) || state.policy().draining().contains(node);
    }
}
