package hushcount.server.control.placement;

import hushcount.server.control.placement.Mover.Cargo;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Chooses each ledger shard's <em>successor</em>: the second node of its placement, which leads if the first fails. A node's shards
 * should have as many different successors as possible, so that each has little to open after a failure, and little more to do.
 *
 * <p>A split leaves both halves on the same three nodes, so that alone would give a dead node's load to only two others. Two shards
 * therefore trade their successors' copies, which leaves every node with as much as it had.
 */
final class SuccessorPlanner {
    private record Succession(String leader, String successor) {}

    private final List<LedgerShard> shards;
    private final Mover mover;
    private final Function<LedgerShard, Cargo> cargo;

    /** Of all listeners. Every step lowers the sum of their squares, so the steps come to an end. */
    private final Map<Succession, Double> inheritedShares = new HashMap<>();

    /** It changes the list. */
    SuccessorPlanner(List<LedgerShard> shards, Mover mover, Function<LedgerShard, Cargo> cargo) {
        this.shards = shards;
        this.mover = mover;
        this.cargo = cargo;
        shards.stream().filter(SuccessorPlanner::isWhole).forEach(shard -> count(shard, 1));
    }

    /** @param mayChange true only of shards whose members all work */
    void spread(Predicate<LedgerShard> mayChange, boolean mayMoveCopies) {
        List<Integer> places = new ArrayList<>();
        for (int at = 0; at < shards.size(); at++) {
            LedgerShard shard = shards.get(at);
            if (isWhole(shard) && isCrowded(shard) && mayChange.test(shard)) {
                places.add(at);
                List<String> order = shard.placement().target();
                if (gain(shard, order.getLast()) > Loads.TOLERANCE) {
                    replace(at, Placement.on(List.of(order.getFirst(), order.getLast(), order.get(1))));
                }
            }
        }
        for (int one = 0; mayMoveCopies && one < places.size(); one++) {
            for (int other = one + 1; other < places.size() && mayTrade(shards.get(places.get(one))); other++) {
                tradeIfEvener(places.get(one), places.get(other));
            }
        }
    }

    private void tradeIfEvener(int oneAt, int otherAt) {
        LedgerShard one = shards.get(oneAt);
        LedgerShard other = shards.get(otherAt);
        if (Math.abs(one.share() - other.share()) < Loads.TOLERANCE
                && mayTrade(other)
                && gain(one, successorOf(other)) + gain(other, successorOf(one)) > Loads.TOLERANCE
                && mover.mayReplace(one.placement(), successorOf(one), successorOf(other), cargo.apply(one))
                && mover.mayReplace(other.placement(), successorOf(other), successorOf(one), cargo.apply(other))
                && !leaderOf(one).equals(leaderOf(other))) {
            replace(oneAt, mover.replace(one.placement(), successorOf(one), successorOf(other), cargo.apply(one)));
            replace(otherAt, mover.replace(other.placement(), successorOf(other), successorOf(one), cargo.apply(other)));
        }
    }

    private boolean mayTrade(LedgerShard shard) {
        return !shard.placement().moving() && isCrowded(shard) && mover.isIdle(successorOf(shard));
    }

    /** Whether its successor would inherit more than this shard from the same leader. */
    private boolean isCrowded(LedgerShard shard) {
        return inherited(shard, successorOf(shard)) > shard.share() + Loads.TOLERANCE;
    }

    /** How much less that node would inherit, with this shard, than the present successor does. */
    private double gain(LedgerShard shard, String node) {
        return inherited(shard, successorOf(shard)) - inherited(shard, node) - shard.share();
    }

    private double inherited(LedgerShard shard, String node) {
        return inheritedShares.getOrDefault(new Succession(leaderOf(shard), node), 0.0);
    }

    private void replace(int at, Placement placement) {
        count(shards.get(at), -1);
        shards.set(at, shards.get(at).with(placement));
        count(shards.get(at), 1);
    }

    private void count(LedgerShard shard, int times) {
        inheritedShares.merge(new Succession(leaderOf(shard), successorOf(shard)), times * shard.share(), Double::sum);
    }

    private static boolean isWhole(LedgerShard shard) {
        return shard.placement().target().size() == Placements.COPIES;
    }

    private static String leaderOf(LedgerShard shard) {
        return shard.placement().target().getFirst();
    }

    private static String successorOf(LedgerShard shard) {
        return shard.placement().target().get(1);
    }
}
