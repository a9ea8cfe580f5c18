package hushcount.server.control.placement;

import hushcount.server.admin.LedgerTrouble;
import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.admin.Space;
import hushcount.server.control.placement.Mover.Cargo;
import hushcount.server.control.placement.Mover.Throttle;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.Duty;
import hushcount.server.control.state.Policy;
import hushcount.server.identity.NodeAddress;
import hushcount.server.store.MemoryShares;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Roster;
import hushcount.server.view.Topology;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One round of keeping the topology right: finishes moves and splits that the nodes report done, starts the next ones,
 * and forgets drained nodes. A shard is never moved and split at once.
 */
public final class Planner {
    private static final Throttle LEDGER_MOVES = new Throttle(2, 3, 1);

    /** A cluster's first shards split when they own more than this many times one node's even share of the listeners. */
    private static final double WIDEST_FIRST_SHARE = 1.1;
    /** After that they are cut finer, since moves do not even out coarse shards as well as the first placement does. */
    private static final double WIDEST_SHARE = 2.0 / 3;

    /** No split for size leaves a shard with less, since each Raft group has a fixed cost. */
    private static final double NARROWEST_SHARE = 1.0 / 8;
    /** With fewer listeners than this for each node, a small node is no reason for finer shards. */
    private static final double LEAST_BYTES_TO_CUT_BY_SIZE = 16 << 20;

    /** A shard of this many times the size limit splits as soon as its nodes have no other split. */
    private static final double OVERSIZE = 1.5;
    /** A checkpoint can take a shard that has passed the limit back to this part of it. */
    private static final double NEARLY_TOO_LARGE = 0.85;

    /** From this part of the limit on, it matters which follower succeeds a shard's leader. */
    private static final double SLOW_TO_OPEN = 1.0 / 8;

    private final ControllerState state;
    private final NodeReports nodeReports;
    private final NodePool pool;

    /**
     * The memory that all listeners take, by the shard that implies the least. Hashing makes shards alike, but one that has just
     * split still reports the size of both halves.
     */
    private final double allLeadBytes;

    private final NodeSizes sizes;
    private final double allSizes;
    private final SplitPace splits;
    private final boolean catchesUp;
    private int nextLedgerId;

    private Planner(ControllerState state, NodeReports nodeReports) {
        this.state = state;
        this.nodeReports = nodeReports;
        this.pool = new NodePool(state, nodeReports);
        this.allLeadBytes = state.topology().ledgers().stream()
                .mapToDouble(shard -> nodeReports.leadBytes(shard) / shard.share())
                .min()
                .orElse(0);
        this.sizes =
                allLeadBytes > LEAST_BYTES_TO_CUT_BY_SIZE * pool.forShards().size() ? pool.sizes() : NodeSizes.EQUAL;
        this.allSizes = pool.forShards().stream()
                .mapToDouble(node -> sizes.of(node.id()))
                .sum();
        this.splits = new SplitPace(
                state.topology().ledgers(), nodeReports, state.progress().nextMinute());
        this.catchesUp = MassRestart.isUnderWay(state.topology(), nodeReports);
        this.nextLedgerId = state.policy().nextLedgerId();
    }

    /**
     * The state after one round, if anything needs to change.
     *
     * @param controllerMembers the controller group's committed members; empty while they are changing
     */
    public static Optional<ControllerState> next(
            ControllerState state, NodeReports nodeReports, List<String> controllerMembers) {
        return state.progress().halted() ? Optional.empty() : new Planner(state, nodeReports).plan(controllerMembers);
    }

    /** The one part of a round that cannot wait for the next: a split shard takes no events until its child is listed. */
    public static Optional<ControllerState> listChildren(ControllerState state, NodeReports nodeReports) {
        Topology old = state.topology();
        if (state.progress().halted() || old.ledgers().stream().noneMatch(shard -> hasSplit(shard, nodeReports))) {
            return Optional.empty();
        }
        List<LedgerShard> ledgers = old.ledgers().stream()
                .flatMap(shard -> hasSplit(shard, nodeReports) ? shard.halves().stream() : Stream.of(shard))
                .toList();
        return Optional.of(state.with(old.withLedgers(ledgers)));
    }

    /** The shards that should leave a node, and for which none of the nodes that could take them has room. */
    public static List<LedgerShard> homeless(ControllerState state, NodeReports nodeReports) {
        Planner planner = new Planner(state, nodeReports);
        Mover mover = planner.pool.mover(Duty.LEDGER_COPY, LEDGER_MOVES);
        return state.topology().ledgers().stream()
                .filter(shard -> mover.waitsForRoom(shard.placement(), planner.cargo(shard)))
                .toList();
    }

    private Cargo cargo(LedgerShard shard) {
        long memoryBytes = 0;
        long diskBytes = 0;
        for (LedgerCopy copy : nodeReports.copiesOf(shard)) {
            memoryBytes = Math.max(memoryBytes, copy.size().memoryBytes());
            diskBytes = Math.max(diskBytes, copy.size().diskBytes());
        }
        return new Cargo(shard.share(), new Space(memoryBytes, diskBytes));
    }

    private Optional<ControllerState> plan(List<String> controllerMembers) {
        Topology old = state.topology();
        Topology evened = old.withLedgers(new SharedFileCopies(state, nodeReports).withoutHastyMoves(ledgers()))
                .withCounters(new CounterPlanner(state, nodeReports, pool).next());
        ShiftPlanner.Plan shifted =
                new ShiftPlanner(state, evened, nodeReports, pool, this::healthy, this::cargo).plan();
        List<LedgerShard> ledgers =
                shifted.ledgers().stream().map(this::awayFromWrittenOffCopies).toList();
        List<Placement> counters = shifted.counters();
        Placement controller = controller(controllerMembers);
        Policy policy = state.policy();
        Set<String> holders = new HashSet<>(old.withLedgers(ledgers)
                .withCounters(counters)
                .with(old.roster().withNodes(old.roster().nodes(), controller))
                .holders());
        policy.draining().stream()
                .filter(node -> new SharedFileCopies(state, nodeReports).isStillNeeded(node)
                        || new PriceCopies(state, nodeReports).isStillNeeded(node))
                .forEach(holders::add);
        List<NodeAddress> nodes = old.roster().nodes().stream()
                .filter(node ->
                        holders.contains(node.id()) || !policy.draining().contains(node.id()))
                .toList();
        Policy remaining = policy.withNextLedgerId(nextLedgerId)
                .withShifts(shifted.shifts())
                .withoutDrained(holders);
        Roster arranged = CellPlanner.arrange(old.roster().withNodes(nodes, controller), ledgers, policy.settings())
                .withRemoved(remaining.removed());
        Roster roster = arranged.equals(old.roster()) ? old.roster() : arranged.withVersion(arranged.version() + 1);
        if (roster.equals(old.roster()) && ledgers.equals(old.ledgers()) && counters.equals(old.counters())) {
            return Optional.empty();
        }
        return Optional.of(
                state.with(new Topology(old.version() + 1, roster, old.origin(), ledgers, counters, old.tokens()))
                        .with(remaining));
    }

    /**
     * A node that returns after {@code declare-lost} runs its old copy until it has heard of the order. If the survivor's group took it in
     * before that, the copy would mix two histories. So the move waits until the node no longer reports one.
     */
    private LedgerShard awayFromWrittenOffCopies(LedgerShard planned) {
        return state.topology()
                .ledger(planned.id())
                .filter(present -> present.lastRescue() != 0)
                .map(LedgerShard::placement)
                .filter(present -> planned.placement().arriving().stream()
                        .anyMatch(node -> !present.heldBy(node)
                                && nodeReports.ledger(node, planned.id()).isPresent()))
                .map(planned::with)
                .orElse(planned);
    }

    /** No load is counted for it, so it is balanced only to spread over the zones. */
    private Placement controller(List<String> committed) {
        Mover mover = pool.controllerMover(LEDGER_MOVES);
        Placement old = state.topology().roster().controller();
        Placement repaired = mover.repair(settleGroup(old, committed, mover, Cargo.CONTROLLER), Cargo.CONTROLLER);
        boolean whole = !old.moving() && committed.containsAll(repaired.members());
        return whole ? mover.balance(repaired, Cargo.CONTROLLER).orElse(repaired) : repaired;
    }

    private List<LedgerShard> ledgers() {
        Mover mover = pool.mover(Duty.LEDGER_COPY, LEDGER_MOVES);
        List<LedgerShard> shards = new ArrayList<>();
        for (LedgerShard shard : state.topology().ledgers()) {
            shards.addAll(settle(shard, mover));
        }
        releaseMovedCopies(shards);
        for (LedgerShard shard : shards) {
            Cargo cargo = cargo(shard);
            mover.count(shard.placement(), cargo);
            if (shard.splitChild() != 0) {
                splits.count(shard);
                pool.forecast()
                        .promise(shard.placement().members(), cargo.needed().times(0.5));
            } else if (nodeReports.isLed(shard)) {
                mover.countTraffic(shard.placement(), cargo);
            }
        }
        shards.replaceAll(shard -> mayMove(shard) ? shard.with(mover.repair(shard.placement(), cargo(shard))) : shard);
        shards.replaceAll(shard -> mayRelieve(shard) ? replaceLaggard(shard, mover) : shard);
        shards.replaceAll(shard -> mayRelieve(shard) ? replaceUnloaded(shard, mover) : shard);
        shards.replaceAll(shard -> mayRelieve(shard)
                ? shard.with(
                        mover.relieve(shard.placement(), cargo(shard), pool.forecast()::staysShortOfDiskForLedgers))
                : shard);
        shards.replaceAll(shard -> healthy(shard) ? splitOrBalance(shard, mover) : shard);
        LeadPlanner leads = new LeadPlanner(shards, nodeReports, pool);
        shards.replaceAll(shard -> mayRelieve(shard) ? leads.relieve(shard) : shard);
        shards.replaceAll(shard -> healthy(shard) ? leads.balance(shard) : shard);
        leads.passAlong(shards, this::healthy);
        // Trades wait while nodes are away or leaving, since the leads will move again afterwards.
        boolean isCalm =
                pool.usable().size() == state.topology().roster().nodes().size();
        new SuccessorPlanner(shards, pool.cells(), mover, this::cargo).spread(this::mayChangeSuccessor, isCalm);
        return List.copyOf(shards);
    }

    /** If several copies are behind, the fault is their leader's or the load's, and a move would only add to it. */
    private LedgerShard replaceLaggard(LedgerShard shard, Mover mover) {
        return shard.with(mover.relieve(
                shard.placement(),
                cargo(shard),
                node -> nodeReports.staysBehind(node, shard)
                        && nodeReports.behindIn(shard).size() == 1));
    }

    /** Such a copy never becomes ready, so no balancing would move it. */
    private LedgerShard replaceUnloaded(LedgerShard shard, Mover mover) {
        return shard.with(mover.relieve(
                shard.placement(),
                cargo(shard),
                node -> nodeReports
                        .ledger(node, shard.id())
                        .filter(copy -> copy.has(LedgerTrouble.Reason.LACKS_MEMORY_TO_LOAD))
                        .isPresent()));
    }

    /** A node goes on reporting a copy for a moment after its move has ended. */
    private void releaseMovedCopies(List<LedgerShard> shards) {
        Map<Integer, Placement> placements =
                shards.stream().collect(Collectors.toMap(LedgerShard::id, LedgerShard::placement));
        for (NodeAddress node : pool.forShards()) {
            nodeReports.report(node.id()).stream()
                    .flatMap(report -> report.ledgers().stream())
                    .filter(copy -> placements.containsKey(copy.shard())
                            && !placements.get(copy.shard()).heldBy(node.id()))
                    .forEach(copy -> pool.forecast().release(node.id(), copy.size()));
        }
    }

    /** That may copy the shard's files, which is wasted just before a split, and too much for nodes that are behind already. */
    private boolean mayChangeSuccessor(LedgerShard shard) {
        return isSlowToOpen(shard)
                && !isTooLarge(shard)
                && healthy(shard)
                && shard.placement().members().stream()
                        .flatMap(node -> nodeReports.report(node).stream())
                        .allMatch(report -> report.backlogs().isEmpty());
    }

    private boolean mayMove(LedgerShard shard) {
        return nodeReports.isLed(shard) && shard.splitChild() == 0;
    }

    private boolean mayRelieve(LedgerShard shard) {
        return mayMove(shard) && shard.rescue() == null;
    }

    private List<LedgerShard> settle(LedgerShard shard, Mover mover) {
        if (hasSplit(shard, nodeReports)) {
            return shard.halves();
        }
        if (awaitsSurvivor(shard, nodeReports)) {
            return List.of(shard);
        }
        List<String> committed = nodeReports.copiesOf(shard).stream()
                .filter(LedgerCopy::leader)
                .findFirst()
                .map(LedgerCopy::members)
                .orElse(List.of());
        Placement placement = settleGroup(shard.placement(), committed, mover, cargo(shard));
        boolean whole = !placement.moving() && placement.members().size() >= pool.copies();
        LedgerShard settled = shard.with(placement);
        return List.of(whole ? settled.withRescueEnded() : settled);
    }

    /** Neither a split nor a small cluster may end a rescue's order before its survivor has obeyed it and passed its check. */
    private static boolean awaitsSurvivor(LedgerShard shard, NodeReports nodeReports) {
        return shard.leftToSurvivor() && !nodeReports.isLed(shard);
    }

    private static boolean hasSplit(LedgerShard shard, NodeReports nodeReports) {
        return shard.splitChild() != 0
                && !awaitsSurvivor(shard, nodeReports)
                && nodeReports.copiesOf(shard).stream()
                        .anyMatch(copy -> copy.children().contains(shard.splitChild()));
    }

    /**
     * Ends a Raft group's move if the group has committed it, or calls it off if it cannot be and was not. Either way, the
     * group may have left out a silent member.
     */
    private static Placement settleGroup(Placement placement, List<String> committed, Mover mover, Cargo cargo) {
        if (committed.isEmpty()) {
            return placement;
        }
        if (placement.moving()
                && placement.target().containsAll(committed)
                && committed.containsAll(placement.arriving())) {
            return Placement.on(placement.target());
        }
        return mover.stuck(placement, cargo) && placement.members().containsAll(committed)
                ? Placement.on(placement.members())
                : placement;
    }

    /**
     * Whole shards move first. That relieves the old nodes at once, and keeps hundreds of children off them. Only a small node's
     * are cut first, so that what it gives up is spread over many.
     */
    private LedgerShard splitOrBalance(LedgerShard shard, Mover mover) {
        LedgerShard cut = smallestSizeIn(shard) < 1 ? splitIfDue(shard) : shard;
        return cut.splitChild() != 0
                ? cut
                : mover.balance(shard.placement(), cargo(shard))
                        .map(shard::with)
                        .orElseGet(() -> splitIfDue(shard));
    }

    private LedgerShard splitIfDue(LedgerShard shard) {
        Cargo cargo = cargo(shard);
        List<String> members = shard.placement().members();
        // The halves share their files, and need room for their own until both have rewritten them.
        if (!isDueToSplit(shard)
                // No minute ends on an abandoned day, and a shard that waits to split cannot move.
                || state.awaitsResumption()
                || !members.stream().allMatch(node -> pool.forecast().fits(node, cargo.needed()))) {
            return shard;
        }
        pool.forecast().promise(members, cargo.needed().times(0.5));
        splits.count(shard);
        return shard.splittingOff(nextLedgerId++);
    }

    private boolean isDueToSplit(LedgerShard shard) {
        if (!isTooWide(shard) && !isTooLarge(shard)) {
            return false;
        }
        if (!mayWaitToSplit(shard)) {
            return splits.allowsPrompt();
        }
        return exceedsLargestLeadTimes(OVERSIZE, shard)
                ? splits.allowsIfNodesAreFree(shard)
                : splits.allowsUnhurried(shard);
    }

    /** New nodes wait for the splits of wide shards. But a cluster's first split for size also makes all other shards count as wide. */
    private boolean mayWaitToSplit(LedgerShard shard) {
        return evenSharesOf(shard) <= WIDEST_FIRST_SHARE && exceedsLargestLeadTimes(NEARLY_TOO_LARGE, shard);
    }

    private boolean isTooWide(LedgerShard shard) {
        return evenSharesOf(shard) > widestShare() + Loads.TOLERANCE;
    }

    /** Shards never merge, so one of a cluster that is far too small for its day is not cut up without end. */
    private boolean isTooLarge(LedgerShard shard) {
        return evenSharesOf(shard) / 2 > NARROWEST_SHARE - Loads.TOLERANCE && exceedsLargestLeadTimes(1, shard);
    }

    private boolean isSlowToOpen(LedgerShard shard) {
        return exceedsLargestLeadTimes(SLOW_TO_OPEN, shard);
    }

    private boolean exceedsLargestLeadTimes(double factor, LedgerShard shard) {
        return shard.placement().members().stream()
                .flatMap(node -> nodeReports.report(node).stream())
                .anyMatch(report -> shard.share() * allLeadBytes
                        > factor * new MemoryShares(report.memory().shareBytes()).largestLead());
    }

    /** How many times the even share of its smallest node a shard owns of the listeners. */
    private double evenSharesOf(LedgerShard shard) {
        return shard.share() * allSizes / smallestSizeIn(shard);
    }

    private double smallestSizeIn(LedgerShard shard) {
        return shard.placement().members().stream().mapToDouble(sizes::of).min().orElse(1);
    }

    private double widestShare() {
        Topology topology = state.topology();
        return topology.ledgers().size() == topology.origin().shards().size() ? WIDEST_FIRST_SHARE : WIDEST_SHARE;
    }

    private boolean healthy(LedgerShard shard) {
        return !catchesUp
                && !shard.placement().moving()
                && !nodeReports.isAnyUnderMaintenance()
                && shard.splitChild() == 0
                && shard.rescue() == null
                && nodeReports.isLed(shard)
                && shard.placement().members().stream().noneMatch(pool::isUnwanted)
                && SplitPace.hasAllCopiesReady(shard, nodeReports);
    }
}
