package hushcount.server.control.placement;

import hushcount.server.control.placement.Mover.Cargo;
import hushcount.server.view.Cells;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import java.util.ArrayList;
import java.util.Comparator;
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
 * therefore trade followers, which leaves every node with as much as it had.
 */
final class SuccessorPlanner {
    /** The shards that one asks for a trade, which bounds a large cluster's round. */
    private static final int MOST_PARTNERS = 96;

    private record Succession(String leader, String successor) {}

    private final List<LedgerShard> shards;
    private final Cells cells;
    private final Mover mover;
    private final Function<LedgerShard, Cargo> cargo;

    /** Of all listeners. Every step lowers the sum of their squares, so the steps come to an end. */
    private final Map<Succession, Double> inheritedShares = new HashMap<>();

    /** It changes the list. */
    SuccessorPlanner(List<LedgerShard> shards, Cells cells, Mover mover, Function<LedgerShard, Cargo> cargo) {
        this.shards = shards;
        this.cells = cells;
        this.mover = mover;
        this.cargo = cargo;
        shards.stream().filter(SuccessorPlanner::isWhole).forEach(shard -> count(shard, 1));
    }

    /** @param mayChange true only of shards whose members all work */
    void spread(Predicate<LedgerShard> mayChange, boolean mayMoveCopies) {
        List<Integer> places = new ArrayList<>();
        for (int at = 0; at < shards.size(); at++) {
            LedgerShard shard = shards.get(at);
            if (isWhole(shard) && !cells.straddles(shard.placement()) && mayChange.test(shard)) {
                places.add(at);
                List<String> order = shard.placement().target();
                if (gain(shard, order.getLast()) > Loads.TOLERANCE) {
                    replace(at, Placement.on(List.of(order.getFirst(), order.getLast(), order.get(1))));
                }
            }
        }
        if (mayMoveCopies) {
            places.sort(
                    Comparator.comparingInt(at -> cells.cellOf(shards.get(at).placement())));
            trade(places);
        }
    }

    private void trade(List<Integer> places) {
        int partners = Math.min(MOST_PARTNERS, places.size() - 1);
        for (int one = 0; one < places.size(); one++) {
            for (int ahead = 1; ahead <= partners && seeksTrade(shards.get(places.get(one))); ahead++) {
                tradeIfEvener(places.get(one), places.get((one + ahead) % places.size()));
            }
        }
    }

    private void tradeIfEvener(int oneAt, int otherAt) {
        LedgerShard one = shards.get(oneAt);
        LedgerShard other = shards.get(otherAt);
        if (Math.abs(one.share() - other.share()) > Loads.TOLERANCE) {
            return;
        }
        for (String taken : followersOf(other)) {
            for (String given : followersOf(one)) {
                // A trade must not make the other shard's successors less even.
                boolean suitsOther = !taken.equals(successorOf(other))
                        || (!leaderOf(one).equals(leaderOf(other)) && gain(other, given) > -Loads.TOLERANCE);
                if (suitsOther
                        && gain(one, taken) > Loads.TOLERANCE
                        && mover.mayReplace(one.placement(), given, taken, cargo.apply(one))
                        && mover.mayReplace(other.placement(), taken, given, cargo.apply(other))) {
                    replace(
                            oneAt,
                            mover.begin(one.placement(), orderAfter(one, given, taken, taken), cargo.apply(one)));
                    String successor = taken.equals(successorOf(other)) ? given : successorOf(other);
                    replace(
                            otherAt,
                            mover.begin(
                                    other.placement(), orderAfter(other, taken, given, successor), cargo.apply(other)));
                    return;
                }
            }
        }
    }

    private boolean seeksTrade(LedgerShard shard) {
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

    private static List<String> orderAfter(LedgerShard shard, String leaving, String arriving, String successor) {
        String staying = leaving.equals(successorOf(shard)) ? followersOf(shard).getLast() : successorOf(shard);
        return List.of(leaderOf(shard), successor, successor.equals(arriving) ? staying : arriving);
    }

    private static List<String> followersOf(LedgerShard shard) {
        return shard.placement().target().subList(1, Placements.COPIES);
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
