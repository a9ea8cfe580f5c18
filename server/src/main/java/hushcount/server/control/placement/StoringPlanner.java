package hushcount.server.control.placement;

import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.NodeMemory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the ledger copies that only store: they sync and vote, but take no memory and judge nothing. A shard has at most
 * one, so that after any one failure a deciding copy is left. A calm shard always has one, on whichever node decides the
 * most. A node that is about to be full goes first, and does not wait for calm.
 */
final class StoringPlanner {
    private final NodeReports nodeReports;
    private final MemoryForecast forecast;
    /** Of the copies that have been told to unload, and have yet to report that they did. */
    private final Map<String, Long> unloadingBytes = new HashMap<>();

    private final Map<String, Double> decidedShares = new HashMap<>();
    /** Members of a shard without a storing copy. Their shares are about to change. */
    private final Set<String> unsettled = new HashSet<>();

    StoringPlanner(NodeReports nodeReports, MemoryForecast forecast) {
        this.nodeReports = nodeReports;
        this.forecast = forecast;
    }

    /** For new shards, of which nothing has been reported. */
    static List<LedgerShard> assignFirst(List<LedgerShard> shards) {
        StoringPlanner planner = new StoringPlanner(new NodeReports(), new MemoryForecast(new NodeReports()));
        List<LedgerShard> assigned = new ArrayList<>(shards);
        assigned.forEach(shard -> planner.addShares(shard, 1));
        // Each change of a choice evens the shares out, so this ends.
        for (List<LedgerShard> before = List.of(); !assigned.equals(before); ) {
            before = List.copyOf(assigned);
            assigned.replaceAll(shard -> hasAllCopies(shard) && (shard.storing() == null || planner.isUneven(shard))
                    ? planner.chooseAgain(shard)
                    : shard);
        }
        return List.copyOf(assigned);
    }

    /** Must be called for every shard before any is changed. */
    void count(LedgerShard shard) {
        addShares(shard, 1);
        countUnloading(shard);
        if (shard.storing() == null) {
            unsettled.addAll(shard.placement().target());
        }
    }

    /** Lets the storing copy load if it is needed, or if another member should take its turn. */
    LedgerShard load(LedgerShard shard, long bytes) {
        String node = shard.storing();
        if (node == null || !shard.placement().target().contains(node) || !shouldLoad(shard, node, bytes)) {
            return shard;
        }
        forecast.promise(List.of(node), bytes);
        unsettled.addAll(shard.placement().target());
        return withStoring(shard, null);
    }

    LedgerShard unload(LedgerShard shard) {
        if (shard.storing() != null || shard.rescue() != null) {
            return shard;
        }
        LedgerShard next = withStoring(
                shard,
                shard.placement().members().stream()
                        .filter(node -> mustUnload(node, shard))
                        .min(Comparator.comparingLong(node -> memoryOf(node).spareBytes()))
                        .or(() -> nextToStore(shard))
                        .orElse(null));
        countUnloading(next);
        return next;
    }

    /** A member under maintenance is the one, once the others can do without it. It then has nothing to load when it restarts. */
    private Optional<String> nextToStore(LedgerShard shard) {
        Optional<String> marked = shard.placement().members().stream()
                .filter(nodeReports::isUnderMaintenance)
                .findFirst();
        if (marked.isEmpty()) {
            return isCalm(shard) ? busiestFollower(shard) : needlessLoader(shard);
        }
        return marked.filter(node -> isCalm(shard.withStoring(node)) && !leads(node, shard));
    }

    private boolean leads(String node, LedgerShard shard) {
        return nodeReports.ledger(node, shard.id()).filter(LedgerCopy::leader).isPresent();
    }

    /** A node that was only slow to report is probably overloaded, and so are its peers. Their load is called off. */
    private Optional<String> needlessLoader(LedgerShard shard) {
        for (String node : shard.placement().members()) {
            LedgerShard stored = shard.withStoring(node);
            if (isCalm(stored)
                    && nodeReports
                            .ledger(node, shard.id())
                            .filter(LedgerCopy::ready)
                            .isPresent()) {
                // The shares are tried out, and put back.
                boolean uneven = isUneven(withStoring(shard, node));
                withStoring(stored, null);
                return uneven ? Optional.empty() : Optional.of(node);
            }
        }
        return Optional.empty();
    }

    private boolean shouldLoad(LedgerShard shard, String node, long bytes) {
        // A rescue needs the survivor's state, whatever its memory.
        if (others(shard, node).allMatch(nodeReports::gone)) {
            return true;
        }
        // So does a shard that no other copy can decide. The node itself keeps the load within its memory.
        if (others(shard, node).anyMatch(other -> nodeReports.isPutOff(other, shard))
                && others(shard, node)
                        .allMatch(other -> nodeReports.isPutOff(other, shard) || nodeReports.isSilent(other))) {
            return true;
        }
        if (nodeReports.ledgerBytes(node, shard) > 0 || !forecast.canBear(node, bytes)) {
            return false;
        }
        if (others(shard, node).anyMatch(other -> mustUnload(other, shard))) {
            return true;
        }
        if (!hasAllCopies(shard) || others(shard, node).anyMatch(other -> hasFailed(other, shard, node))) {
            return forecast.canSpare(node, bytes);
        }
        return isCalm(shard)
                && !nodeReports.isAnyUnderMaintenance()
                && forecast.fits(node, bytes)
                && shard.placement().target().stream().noneMatch(unsettled::contains)
                && isUneven(shard);
    }

    /** When every copy is in trouble, as after a power cut, a third load would only slow the other two. */
    private boolean hasFailed(String node, LedgerShard shard, String storing) {
        return nodeReports.isSilent(node)
                || nodeReports.isUnderMaintenance(node)
                || nodeReports.isLeftOut(node, shard)
                || (nodeReports.isBroken(node, shard)
                        && others(shard, storing).anyMatch(other -> decides(other, shard)));
    }

    private boolean mustUnload(String node, LedgerShard shard) {
        return nodeReports.up(node)
                && memoryOf(node).critical()
                && others(shard, node).anyMatch(other -> decides(other, shard));
    }

    private boolean isCalm(LedgerShard shard) {
        return hasAllCopies(shard)
                && !shard.placement().moving()
                && shard.splitChild() == 0
                && nodeReports.isLed(shard)
                && shard.placement().members().stream()
                        .allMatch(node -> shard.isOnlyStoredBy(node) || decides(node, shard));
    }

    /** Whether the storing copy is where the leader should be, or its node decides clearly less than a follower's. */
    private boolean isUneven(LedgerShard shard) {
        return busiestFollower(shard)
                .filter(follower -> shard.isOnlyStoredBy(
                                shard.placement().target().getFirst())
                        || shareOf(follower) - shareOf(shard.storing()) > Placements.weight(shard) + Loads.TOLERANCE)
                .isPresent();
    }

    private Optional<String> busiestFollower(LedgerShard shard) {
        return shard.placement().target().stream()
                .skip(1)
                .filter(node -> !leads(node, shard))
                .max(Comparator.comparingDouble(this::shareOf));
    }

    private LedgerShard chooseAgain(LedgerShard shard) {
        LedgerShard loaded = withStoring(shard, null);
        return withStoring(loaded, busiestFollower(loaded).orElse(null));
    }

    private LedgerShard withStoring(LedgerShard shard, @Nullable String node) {
        LedgerShard next = shard.withStoring(node);
        addShares(shard, -1);
        addShares(next, 1);
        return next;
    }

    private void addShares(LedgerShard shard, int sign) {
        shard.placement().target().stream()
                .filter(node -> !shard.isOnlyStoredBy(node))
                .forEach(node -> decidedShares.merge(node, sign * Placements.weight(shard), Double::sum));
    }

    private double shareOf(@Nullable String node) {
        return decidedShares.getOrDefault(node, 0.0);
    }

    private void countUnloading(LedgerShard shard) {
        String node = shard.storing();
        if (node != null) {
            unloadingBytes.merge(node, nodeReports.ledgerBytes(node, shard), Long::sum);
        }
    }

    private NodeMemory memoryOf(String node) {
        return forecast.reported(node).orElseThrow().afterFreeing(unloadingBytes.getOrDefault(node, 0L));
    }

    private boolean decides(String node, LedgerShard shard) {
        return nodeReports.ledger(node, shard.id()).filter(LedgerCopy::decides).isPresent()
                && !nodeReports.isLeftOut(node, shard);
    }

    private static boolean hasAllCopies(LedgerShard shard) {
        return shard.placement().target().size() >= Placements.COPIES;
    }

    /** Those that will hold the shard once its move, if it has one, is over. */
    private static Stream<String> others(LedgerShard shard, String node) {
        return shard.placement().target().stream().filter(member -> !member.equals(node));
    }
}
