package hushcount.server.controller;

import hushcount.server.cluster.NodeReport.CounterCopy;
import hushcount.server.cluster.Placement;
import hushcount.server.controller.Mover.Cargo;
import hushcount.server.controller.Mover.Throttle;
import java.util.ArrayList;
import java.util.List;

/** The counter shards' part of a {@link Planner}'s round. With no consensus, a move ends when its new copy reports done. */
record CounterPlanner(ControllerState state, Census census, NodePool pool) {
    private static final Throttle MOVES = new Throttle(8, 16);

    List<Placement> next() {
        Mover mover = pool.mover(MOVES);
        List<Placement> placements = new ArrayList<>();
        for (Placement placement : state.topology().counters()) {
            if (placement.moving() && mayFinish(placements.size(), placement)) {
                placements.add(Placement.on(placement.target()));
            } else {
                placements.add(mover.stuck(placement) ? Placement.on(placement.members()) : placement);
            }
        }
        for (int shard = 0; shard < placements.size(); shard++) {
            Placement placement = asIfFinished(shard, placements.get(shard));
            mover.count(placement, Cargo.UNIT);
            mover.countTraffic(placement, Cargo.UNIT);
        }
        for (int shard = 0; shard < placements.size(); shard++) {
            Placement placement = placements.get(shard);
            placements.set(
                    shard,
                    new Placement(
                            placement.members(),
                            mover.repair(asIfFinished(shard, placement), Cargo.UNIT)
                                    .target()));
        }
        for (int shard = 0; shard < placements.size(); shard++) {
            Placement placement = placements.get(shard);
            if (complete(shard, placement.members())) {
                placements.set(shard, mover.balance(placement, Cargo.UNIT).orElse(placement));
            }
        }
        return List.copyOf(placements);
    }

    /** A silent node may hold the last copy of a closed day, and may be back soon, so even its drain waits. */
    private boolean mayFinish(int counterShard, Placement placement) {
        return complete(counterShard, placement.arriving())
                || (hasArrived(counterShard, placement)
                        && placement.members().stream()
                                .filter(node -> !placement.target().contains(node))
                                .allMatch(node -> census.up(node)
                                        ? census.counter(node, counterShard).isPresent()
                                        : state.isGivenUp(node)));
    }

    /** A move that waits only for a lost day must not hold up the repairs that the open day needs. */
    private Placement asIfFinished(int counterShard, Placement placement) {
        return hasArrived(counterShard, placement) ? Placement.on(placement.target()) : placement;
    }

    private boolean hasArrived(int counterShard, Placement placement) {
        return placement.arriving().stream().allMatch(node -> census.caughtUp(state.topology(), counterShard, node));
    }

    private boolean complete(int counterShard, List<String> nodes) {
        return nodes.stream()
                .allMatch(node -> census.counter(node, counterShard)
                        .filter(CounterCopy::complete)
                        .isPresent());
    }
}
