package hushcount.server.control;

import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.control.Mover.Cargo;
import hushcount.server.control.Mover.Throttle;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.Placement;
import hushcount.server.view.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The counter shards' part of a {@link Planner}'s round. With no consensus, a move ends when its new copy reports done. */
record CounterPlanner(ControllerState state, NodeReports nodeReports, NodePool pool) {
    private static final Throttle MOVES = new Throttle(8, 16, 2);

    /** Adds shards until there are so many. They count nothing until a day's plan has them, and move at no cost until then. */
    static ControllerState grow(ControllerState state, int counterShards) {
        Topology old = state.topology();
        if (counterShards <= old.counters().size()) {
            return state;
        }
        List<NodeAddress> staying = old.roster().nodes().stream()
                .filter(node -> !state.policy().draining().contains(node.id()))
                .toList();
        List<Placement> added = Placements.spread(
                old.roster(),
                old.roster().withoutSpared(staying),
                counterShards - old.counters().size());
        return state.with(old.withCounters(
                Stream.concat(old.counters().stream(), added.stream()).toList()));
    }

    List<Placement> next() {
        Mover mover = pool.mover(MOVES);
        List<Placement> placements = new ArrayList<>();
        for (Placement placement : state.topology().counters()) {
            if (placement.moving() && mayFinish(placements.size(), placement)) {
                placements.add(Placement.on(placement.target()));
            } else {
                placements.add(
                        mover.stuck(placement, cargo(placement)) ? Placement.on(placement.members()) : placement);
            }
        }
        for (int shard = 0; shard < placements.size(); shard++) {
            Placement placement = asIfFinished(shard, placements.get(shard));
            mover.count(placement, cargo(placement));
            mover.countTraffic(placement, cargo(placement));
        }
        for (int shard = 0; shard < placements.size(); shard++) {
            Placement placement = placements.get(shard);
            placements.set(
                    shard,
                    new Placement(
                            placement.members(),
                            mover.repair(asIfFinished(shard, placement), cargo(placement))
                                    .target()));
        }
        for (int shard = 0; shard < placements.size(); shard++) {
            Placement placement = placements.get(shard);
            if (complete(shard, placement.members())) {
                Placement relieved = mover.relieve(placement, cargo(placement));
                placements.set(shard, mover.balance(relieved, cargo(placement)).orElse(relieved));
            }
        }
        return List.copyOf(placements);
    }

    /** Counter shards are alike, so a copy takes an even part of what its node's counters take. */
    private Cargo cargo(Placement placement) {
        return new Cargo(
                1,
                placement.members().stream()
                        .flatMap(node -> nodeReports.report(node).stream())
                        .mapToLong(report -> report.memory().counterBytes()
                                / Math.max(1, report.counters().size()))
                        .max()
                        .orElse(0));
    }

    /** A silent node may hold the last copy of a closed day, and may be back soon, so even its drain waits. */
    private boolean mayFinish(int counterShard, Placement placement) {
        return complete(counterShard, placement.arriving())
                || (hasArrived(counterShard, placement)
                        && placement.leaving().stream()
                                .allMatch(node -> nodeReports.up(node)
                                        ? nodeReports
                                                .counter(node, counterShard)
                                                .isPresent()
                                        : state.isGivenUp(node)));
    }

    /** A move that waits only for a lost day must not hold up the repairs that the open day needs. */
    private Placement asIfFinished(int counterShard, Placement placement) {
        return hasArrived(counterShard, placement) ? Placement.on(placement.target()) : placement;
    }

    private boolean hasArrived(int counterShard, Placement placement) {
        return placement.arriving().stream()
                .allMatch(node -> nodeReports.caughtUp(state.topology(), counterShard, node));
    }

    private boolean complete(int counterShard, List<String> nodes) {
        return nodes.stream()
                .allMatch(node -> nodeReports
                        .counter(node, counterShard)
                        .filter(CounterCopy::complete)
                        .isPresent());
    }
}
