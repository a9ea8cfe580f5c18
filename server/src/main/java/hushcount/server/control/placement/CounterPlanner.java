package hushcount.server.control.placement;

import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.admin.Space;
import hushcount.server.control.placement.Mover.Cargo;
import hushcount.server.control.placement.Mover.Throttle;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerCopies;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.Duty;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.Placement;
import hushcount.server.view.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The counter shards' part of a {@link Planner}'s round. With no consensus, a new copy becomes a member when it reports done,
 * and an old one is dropped only when it can hold nothing that its successors lack.
 */
public record CounterPlanner(ControllerState state, NodeReports nodeReports, NodePool pool) {
    private static final Throttle MOVES = new Throttle(8, 16, 2);

    /** The open day's files take about this many times a copy's table. */
    private static final int DISK_PER_MEMORY = 3;

    /** Adds shards until there are so many. They count nothing until a day's plan has them, and move at no cost until then. */
    public static ControllerState grow(ControllerState state, int counterShards) {
        return grow(state, counterShards, _ -> false);
    }

    /**
     * Keeps the shards that a change adds off silent nodes, as far as others can take them. A new leader has yet to hear
     * from anyone, so it also avoids those that hold no counts, as a dead node soon does.
     */
    public static ControllerState avoidSilentNodes(
            ControllerState before, ControllerState after, NodeReports nodeReports) {
        List<Placement> old = before.topology().counters();
        Topology grown = after.topology();
        if (grown.counters().size() == old.size()) {
            return after;
        }
        Predicate<String> silent = node -> nodeReports.isSilent(node)
                || (!nodeReports.up(node)
                        && old.stream()
                                .noneMatch(placement -> placement.target().contains(node)));
        return after.with(grow(before, grown.counters().size(), silent).topology());
    }

    private static ControllerState grow(ControllerState state, int counterShards, Predicate<String> silent) {
        Topology old = state.topology();
        if (counterShards <= old.counters().size()) {
            return state;
        }
        List<NodeAddress> staying = old.roster().nodes().stream()
                .filter(node -> !state.policy().draining().contains(node.id()))
                .toList();
        List<NodeAddress> holders = old.roster().withoutSpared(staying);
        long heard = holders.stream().filter(node -> !silent.test(node.id())).count();
        List<Placement> added = Placements.spread(
                old.roster(),
                holders.stream()
                        .sorted(Comparator.comparing(node -> silent.test(node.id())))
                        .limit(Math.max(Placements.COPIES, heard))
                        .toList(),
                counterShards - old.counters().size());
        return state.with(old.withCounters(
                Stream.concat(old.counters().stream(), added.stream()).toList()));
    }

    List<Placement> next() {
        Mover mover = pool.mover(Duty.COUNTER_COPY, MOVES);
        List<Placement> placements = new ArrayList<>();
        for (Placement placement : state.topology().counters()) {
            placements.add(placement.moving() ? settle(placements.size(), placement, mover) : placement);
        }
        for (int shard = 0; shard < placements.size(); shard++) {
            Placement placement = asIfFinished(placements.get(shard));
            mover.count(placement, cargo(placement));
            mover.countTraffic(placement, cargo(placement));
        }
        for (int shard = 0; shard < placements.size(); shard++) {
            Placement placement = placements.get(shard);
            placements.set(
                    shard,
                    new Placement(
                            placement.members(),
                            mover.repair(asIfFinished(placement), cargo(placement))
                                    .target()));
        }
        LeadMemory leads = new LeadMemory(state.topology().ledgers(), nodeReports);
        boolean catchesUp = MassRestart.isUnderWay(state.topology(), nodeReports);
        for (int shard = 0; shard < placements.size(); shard++) {
            Placement placement = placements.get(shard);
            if (losesNothingByMoving(shard, placement.members())) {
                Placement relieved = relieveMemory(placement, mover, leads);
                placements.set(
                        shard,
                        catchesUp
                                ? relieved
                                : mover.balance(relieved, cargo(placement)).orElse(relieved));
            } else {
                placements.set(shard, replaceLaggard(shard, placement, mover));
            }
        }
        return List.copyOf(placements);
    }

    /** The copy would push the taker's listeners out of its memory unless they still fit. That is worth it only if events would stop. */
    private Placement relieveMemory(Placement placement, Mover mover, LeadMemory leads) {
        Cargo cargo = cargo(placement);
        return mover.relieve(
                placement,
                cargo,
                pool.forecast()::staysShortOfMemory,
                (from, to) -> leads.spareBytes(to) >= cargo.needed().memoryBytes()
                        || nodeReports
                                .report(from)
                                .filter(report -> report.memory().critical())
                                .isPresent());
    }

    /** A release needs two copies, so one that is behind on a slow node would hold it up as soon as another is lost. */
    private Placement replaceLaggard(int counterShard, Placement placement, Mover mover) {
        return mover.relieve(
                placement,
                cargo(placement),
                node -> nodeReports.isLaggard(node)
                        && nodeReports
                                .counter(node, counterShard)
                                .filter(copy -> !copy.current())
                                .isPresent()
                        && complete(
                                counterShard,
                                placement.members().stream()
                                        .filter(other -> !other.equals(node))
                                        .toList()));
    }

    /** Counter shards are alike, so a copy takes an even part of what its node's counters take. */
    Cargo cargo(Placement placement) {
        long bytes = placement.members().stream()
                .flatMap(node -> nodeReports.report(node).stream())
                .mapToLong(report -> report.memory().counterBytes()
                        / Math.max(1, report.counters().size()))
                .max()
                .orElse(0);
        // Even an empty copy needs a node that has memory left.
        return new Cargo(1, new Space(Math.max(1, bytes), DISK_PER_MEMORY * bytes));
    }

    private Placement settle(int counterShard, Placement placement, Mover mover) {
        List<String> successors = placement.arriving().isEmpty() ? placement.target() : placement.arriving();
        boolean saved = successors.stream().allMatch(node -> hasSavedAllReleases(counterShard, node));
        if (saved
                && complete(counterShard, successors)
                && placement.leaving().stream().noneMatch(node -> holdsUnwantedDay(counterShard, node))) {
            return Placement.on(placement.target());
        }
        if (saved && successors.stream().allMatch(node -> nodeReports.caughtUp(state.topology(), counterShard, node))) {
            Stream<String> awaited = placement.leaving().stream().filter(node -> mayHoldMore(counterShard, node));
            return new Placement(
                    Stream.concat(placement.target().stream(), awaited).toList(), placement.target());
        }
        List<String> stuck = mover.stuckArrivals(placement, cargo(placement));
        return stuck.isEmpty() ? placement : callOff(counterShard, placement, stuck);
    }

    /** The copy that it replaces may be one of the two that have the newest on disk. */
    private boolean hasSavedAllReleases(int counterShard, String node) {
        return nodeReports
                .informedCounter(node, counterShard)
                .filter(copy -> copy.durableMinute() >= state.progress().nextMinute() - 1)
                .isPresent();
    }

    /** A silent node may hold the last copy of a closed day, and may be back soon, so even its drain waits. */
    private boolean mayHoldMore(int counterShard, String node) {
        return nodeReports.up(node)
                ? nodeReports.informedCounter(node, counterShard).isEmpty() || holdsUnwantedDay(counterShard, node)
                : !state.isGivenUp(node);
    }

    /** Successors call themselves complete without such a day. */
    private boolean holdsUnwantedDay(int counterShard, String node) {
        return drainsUnknownDay(counterShard, node) || mayHoldGivenUpDay(counterShard, node);
    }

    /** Nothing waits for a silent node here, since one that returns hands such a day over by itself. */
    private boolean mayHoldGivenUpDay(int counterShard, String node) {
        return nodeReports.up(node)
                && state.schedule().days().stream()
                        .anyMatch(day -> day.givenUpShards().contains(counterShard)
                                || (day.cutOff() != null
                                        && state.policy().draining().contains(node)))
                && nodeReports
                        .informedCounter(node, counterShard)
                        .map(CounterCopy::holdsGivenUpDay)
                        .orElse(true);
    }

    /**
     * No successor can take a day that the controller has no record of, and the operator deletes a drained node's folder. A
     * node that returns may still go by the lost controller's view.
     */
    private boolean drainsUnknownDay(int counterShard, String node) {
        return state.policy().draining().contains(node)
                && !state.isGivenUp(node)
                && nodeReports
                        .counter(node, counterShard)
                        .filter(copy -> copy.firstMinute() == state.progress().nextMinute() && !copy.holdsUnknownDay())
                        .isEmpty()
                && ControllerCopies.mayLackDays(state.view());
    }

    /** Releases count on arriving copies too, so one is dropped only beside a whole copy, and else leaves as a member does. */
    private Placement callOff(int counterShard, Placement placement, List<String> stuck) {
        List<String> members = new ArrayList<>(placement.members());
        if (members.stream().noneMatch(node -> complete(counterShard, List.of(node)))
                || stuck.stream().anyMatch(node -> mayHoldGivenUpDay(counterShard, node))) {
            members.addAll(stuck);
        }
        List<String> target = Stream.concat(
                        placement.target().stream().filter(node -> !stuck.contains(node)),
                        placement.leaving().stream().sorted(Comparator.comparing(node -> !nodeReports.up(node))))
                .limit(placement.target().size())
                .toList();
        Placement calledOff = new Placement(members, target);
        return calledOff.moving() ? calledOff : Placement.on(members);
    }

    /** A move that waits only for a lost day must not hold up the repairs that the open day needs. */
    private static Placement asIfFinished(Placement placement) {
        return placement.arriving().isEmpty() ? Placement.on(placement.target()) : placement;
    }

    /** A day that no copy has is no reason to stay, but what is left of a damaged one cannot be copied. */
    boolean losesNothingByMoving(int counterShard, List<String> members) {
        return members.stream()
                .allMatch(node -> nodeReports.caughtUp(state.topology(), counterShard, node)
                        && nodeReports
                                .counter(node, counterShard)
                                .filter(CounterCopy::holdsRemnants)
                                .isEmpty());
    }

    private boolean complete(int counterShard, List<String> nodes) {
        return nodes.stream()
                .allMatch(node -> nodeReports
                        .informedCounter(node, counterShard)
                        .filter(CounterCopy::complete)
                        .isPresent());
    }
}
