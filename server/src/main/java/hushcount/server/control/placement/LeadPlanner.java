package hushcount.server.control.placement;

import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.Duty;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses each ledger shard's preferred leader, which is the first node of its placement. Leads are spread by the nodes' sizes, since the
 * leader does the judging, unless they do not fit a node's memory. Moving a lead copies no file.
 */
final class LeadPlanner {
    private final NodeReports nodeReports;
    private final NodePool pool;
    private final Loads ledShares;
    private final LeadMemory memory;

    LeadPlanner(List<LedgerShard> shards, NodeReports nodeReports, NodePool pool) {
        this.nodeReports = nodeReports;
        this.pool = pool;
        memory = new LeadMemory(shards, nodeReports);
        ledShares = pool.loads(Duty.LEAD);
        shards.forEach(shard -> ledShares.add(shard.placement().target().getFirst(), shard.share()));
    }

    /**
     * Takes the lead off a node that is short of memory, if another has room for it or is far less short. A smaller gap
     * may be only garbage in a heap, and would send leads back and forth. This goes on while a member is
     * down, since the elections after a failure may give one survivor all of the dead node's shards.
     */
    LedgerShard relieve(LedgerShard shard) {
        String leader = memory.leaderOf(shard);
        if (!memory.isShortOn(leader) || !mayReorder(shard)) {
            return shard;
        }
        List<String> members = shard.placement().target();
        return members.stream()
                .filter(node -> canLead(node, shard)
                        && gapBytes(leader, node) > (fits(shard, node) ? 1 : 2) * withGrowth(shard))
                .max(Comparator.comparingLong(memory::spareBytes))
                .map(heir -> ledBy(heir, shard))
                .orElse(shard);
    }

    /** For a shard whose members all work. */
    LedgerShard balance(LedgerShard shard) {
        List<String> members = shard.placement().target();
        List<String> idlestFirst = members.stream()
                .sorted(Comparator.comparingDouble(node -> ledShares.with(node, shard.share())))
                .toList();
        String idlest = idlestFirst.getFirst();
        return gainsFromMoving(shard, members.getFirst(), idlest) && mayReorder(shard)
                ? reorder(shard, idlestFirst)
                : shard;
    }

    /**
     * Evens out what {@link #balance} cannot, since the busiest node shares no shard with an idle one. Along the shortest chain of
     * equal shards between them, each node takes one lead and passes another on.
     */
    void passAlong(List<LedgerShard> shards, Predicate<LedgerShard> isHealthy) {
        Map<String, List<Integer>> ledBy = IntStream.range(0, shards.size())
                .boxed()
                .collect(Collectors.groupingBy(at -> preferredOf(shards.get(at))));
        LedgerShard surplus =
                Collections.max(shards, Comparator.comparingDouble(shard -> ledShares.of(preferredOf(shard))));
        String busiest = preferredOf(surplus);
        Map<String, Integer> reachedThrough = new HashMap<>();
        Queue<String> givers = new ArrayDeque<>(List.of(busiest));
        while (!givers.isEmpty()) {
            for (int at : ledBy.getOrDefault(givers.remove(), List.of())) {
                LedgerShard link = shards.get(at);
                if (Math.abs(link.share() - surplus.share()) > Loads.TOLERANCE
                        || !mayReorder(link)
                        || !isHealthy.test(link)) {
                    continue;
                }
                for (String taker : link.placement().target()) {
                    if (taker.equals(busiest)
                            || !canLead(taker, link)
                            || reachedThrough.putIfAbsent(taker, at) != null) {
                        continue;
                    }
                    if (gainsFromMoving(surplus, busiest, taker)) {
                        passBack(shards, reachedThrough, taker);
                        return;
                    }
                    givers.add(taker);
                }
            }
        }
    }

    /** Whether a follower could lead the shard now, and stay well within the memory that is planned for it. */
    boolean mayTake(String heir, LedgerShard shard) {
        return mayReorder(shard)
                && canLead(heir, shard)
                && !nodeReports.isPassedOver(heir)
                && !nodeReports.isSlowFollower(heir, shard)
                && memory.spareBytes(heir) >= withGrowth(shard)
                && memory.partOfPlan(heir, nodeReports.leadBytes(shard)) * Mover.Cargo.GROWTH <= 1;
    }

    boolean leadsMoreThanPlanned(String node) {
        return memory.partOfPlan(node, 0) > 1;
    }

    /** The former leader comes last, since the second node keeps the slots open. */
    LedgerShard shiftTo(String heir, LedgerShard shard) {
        return reorder(
                shard,
                shard.placement().target().stream()
                        .sorted(Comparator.comparing((String node) -> !node.equals(heir))
                                .thenComparing(preferredOf(shard)::equals))
                        .toList());
    }

    private void passBack(List<LedgerShard> shards, Map<String, Integer> reachedThrough, String taker) {
        Integer at = reachedThrough.get(taker);
        if (at != null) {
            LedgerShard link = shards.set(at, ledBy(taker, shards.get(at)));
            passBack(shards, reachedThrough, preferredOf(link));
        }
    }

    private static String preferredOf(LedgerShard shard) {
        return shard.placement().target().getFirst();
    }

    private LedgerShard ledBy(String heir, LedgerShard shard) {
        return reorder(
                shard,
                shard.placement().target().stream()
                        .sorted(Comparator.comparing(node -> !node.equals(heir)))
                        .toList());
    }

    private boolean gainsFromMoving(LedgerShard shard, String from, String to) {
        return ledShares.isEvenerAfterMoving(shard.share(), from, to)
                && (memory.spareBytes(to) >= withGrowth(shard) || gapBytes(from, to) > withGrowth(shard));
    }

    private boolean fits(LedgerShard shard, String node) {
        return memory.spareBytes(node) >= nodeReports.leadBytes(shard);
    }

    private long gapBytes(String shorter, String roomier) {
        return memory.spareBytes(roomier) - memory.spareBytes(shorter);
    }

    /** While a shard straddles two cells, the order of its copies says which it is bound for. */
    private boolean mayReorder(LedgerShard shard) {
        return !shard.placement().moving() && !pool.cells().straddles(shard.placement());
    }

    private boolean canLead(String node, LedgerShard shard) {
        return ledShares.isUsable(node)
                && !nodeReports.isLeftOut(node, shard)
                && nodeReports
                        .ledger(node, shard.id())
                        .filter(LedgerCopy::ready)
                        .isPresent();
    }

    /** The margin also keeps a lead from going back and forth as the nodes' reports vary. */
    private long withGrowth(LedgerShard shard) {
        return (long) (nodeReports.leadBytes(shard) * Mover.Cargo.GROWTH);
    }

    private LedgerShard reorder(LedgerShard shard, List<String> order) {
        ledShares.add(shard.placement().target().getFirst(), -shard.share());
        ledShares.add(order.getFirst(), shard.share());
        memory.add(memory.leaderOf(shard), -nodeReports.leadBytes(shard));
        memory.add(order.getFirst(), nodeReports.leadBytes(shard));
        return shard.with(Placement.on(order));
    }
}
