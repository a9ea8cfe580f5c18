package hushcount.server.control.reports;

import hushcount.server.admin.DayRuns;
import hushcount.server.admin.Impairment;
import hushcount.server.admin.LedgerTrouble;
import hushcount.server.admin.NodeReport;
import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.admin.Refusal;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Roster;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the leader has heard from the nodes, and how long ago. Times are milliseconds on any steady clock. */
public final class NodeReports {

    private record Heard(
            NodeReport report,
            long seenVersion,
            Map<Integer, LedgerCopy> ledgers,
            Map<Integer, CounterCopy> counters) {}

    private final Map<String, Heard> heard = new HashMap<>();
    private final Map<Integer, Long> ledAtMillis = new HashMap<>();

    private final Silence silence = new Silence();
    private final Stragglers stragglers = new Stragglers();

    private final Laggards laggards = new Laggards();
    private final SlowNewcomers slowNewcomers = new SlowNewcomers();
    private final CounterDuties counterDuties = new CounterDuties();
    private final BusyNodes busyNodes = new BusyNodes();
    private final ReportAges ages = new ReportAges();
    private List<String> doubted = List.of();
    private List<String> controllerVoters = List.of();
    private long askedAtMillis = Long.MIN_VALUE;
    private Set<String> underMaintenance = Set.of();
    private long nowMillis;

    /** For a node that leads again, with no other leader in between: no report counts any more, but the nodes' silence does. */
    public NodeReports forNextTerm() {
        NodeReports next = new NodeReports();
        next.silence.goOnFrom(silence);
        return next;
    }

    public void advance(long millis, Roster roster) {
        nowMillis = millis;
        underMaintenance = roster.maintenance().keySet();
        silence.advance(millis, roster);
        heard.keySet().removeIf(node -> !silence.isInRoster(node));
    }

    /**
     * Returns whether the report says anything new.
     *
     * @param seenVersion it was made under this view or a newer one
     */
    public boolean hear(NodeReport report, long seenVersion) {
        boolean news = report(report.node()).filter(report::equals).isEmpty();
        if (silence.isInRoster(report.node())) {
            silence.hear(report.node());
            report.ledgers().stream()
                    .filter(LedgerCopy::leader)
                    .forEach(copy -> ledAtMillis.put(copy.shard(), nowMillis));
            stragglers.hear(report, nowMillis);
            heard.put(
                    report.node(),
                    new Heard(
                            report,
                            seenVersion,
                            report.ledgers().stream().collect(Collectors.toMap(LedgerCopy::shard, copy -> copy)),
                            report.counters().stream().collect(Collectors.toMap(CounterCopy::shard, copy -> copy))));
        }
        return news;
    }

    /** Must be called for each heartbeat whose report is heard. */
    public void date(Heartbeat heartbeat) {
        ages.hear(heartbeat, nowMillis);
    }

    /** See {@link ReportAges#oldestSeconds}. */
    public @Nullable Double oldestSeconds(Roster roster, long millis) {
        return ages.oldestSeconds(roster.nodes(), millis);
    }

    /** Notes that the operator asks now whether a node can be spared. One that has just died still looks up. */
    public void noteQuestion() {
        askedAtMillis = nowMillis;
    }

    public boolean hasReportedSinceQuestion(String node) {
        return ages.wasMadeAfter(node, askedAtMillis);
    }

    /** The nodes that are up, and can store more. */
    public Set<String> ableToWrite(View view) {
        return heard.keySet().stream()
                .flatMap(node -> report(node).stream())
                .filter(report -> !Impairment.anyIn(report, view, Impairment::stopsWrites))
                .map(NodeReport::node)
                .collect(Collectors.toSet());
    }

    /** They are empty while they change. */
    public void noteControllerVoters(List<String> voters) {
        controllerVoters = voters;
    }

    /** By the node's own report, and by what the other nodes know. None for a node that is not up. */
    public Set<Impairment> impairments(String node, View view) {
        return report(node).map(report -> impairments(report, view)).orElse(Set.of());
    }

    private Set<Impairment> impairments(NodeReport report, View view) {
        Topology topology = view.topology();
        Set<Impairment> found = Impairment.of(report, view);
        if (report.counters().stream()
                .filter(CounterCopy::lacksDays)
                .allMatch(copy -> lacksDaysEverywhere(topology, copy.shard()))) {
            found.remove(Impairment.MISSING_DAYS);
        }
        String node = report.node();
        boolean lacksVote = topology.roster().controller().members().contains(node)
                && !controllerVoters.isEmpty()
                && !controllerVoters.contains(node);
        if (lacksVote
                || report.ledgers().stream()
                        .flatMap(copy -> topology.ledger(copy.shard()).stream())
                        .anyMatch(shard -> isSlowFollower(node, shard) || isLeftOut(node, shard))) {
            found.add(Impairment.BEHIND_LEADER);
        }
        if (topology.peersOf(node)
                .filter(peer -> !isUnderMaintenance(peer))
                .flatMap(peer -> report(peer).stream())
                .anyMatch(peer -> peer.cannotReach(node))) {
            found.add(Impairment.BROKEN_LINK);
        }
        return found;
    }

    /** After a rescue, digests that were reported before it may come from rows that are lost. */
    public void forgetCounters() {
        heard.replaceAll(
                (_, last) -> new Heard(last.report().withoutCounters(), last.seenVersion(), last.ledgers(), Map.of()));
    }

    /** Notes the nodes whose witnesses cannot vouch, when that leaves too few. */
    public void doubt(List<String> nodes) {
        doubted = nodes;
    }

    public boolean isDoubted(String node) {
        return doubted.contains(node);
    }

    /** The node's report, if it is recent. */
    public Optional<NodeReport> report(String node) {
        return recent(node).map(Heard::report);
    }

    public boolean up(String node) {
        return recent(node).isPresent();
    }

    /** Whether a node is not up, although it has had the time to report to this leader. */
    public boolean isSilent(String node) {
        return silence.isSilent(node);
    }

    /** Throws {@link Refusal} unless it is known whether the node is up. A new leader has heard from none. */
    public void requireKnown(String node) {
        if (!up(node) && !isSilent(node)) {
            throw new Refusal(503, "The controller's leader has not heard from " + node + " yet. Ask again.");
        }
    }

    /** Whether the operator has said that the node may be stopped, and will be back. */
    public boolean isUnderMaintenance(String node) {
        return underMaintenance.contains(node);
    }

    /** Meanwhile nothing is moved or split just to even the load, since a stop would break that off. */
    public boolean isAnyUnderMaintenance() {
        return !underMaintenance.isEmpty();
    }

    /** Whether a node has been of no use for a minute: it was silent, or its disk completed no write. */
    public boolean gone(String node) {
        return silence.isGone(node)
                || report(node).filter(NodeReport::diskFailed).isPresent();
    }

    /** Whether a node fell silent together with many others. See {@link Silence}. */
    public boolean isInOutage(String node) {
        return silence.isInOutage(node);
    }

    /** Whether that outage is young enough for the node to keep its copies. */
    public boolean isExpectedBack(String node) {
        return silence.isExpectedBack(node);
    }

    /** Whether a node's counter copy is beyond waiting for. */
    public boolean savesNothing(String node, int counterShard) {
        return gone(node) || stragglers.includes(node, counterShard, nowMillis);
    }

    /** Must precede each round of planning. */
    public void watchMoves(View view) {
        silence.watchForOutages(view.topology().roster());
        slowNewcomers.watch(view.topology(), this::isLed, this::lacksDiskForCounts, nowMillis);
        counterDuties.watch(view);
        laggards.watch(
                view.topology().ledgers().stream()
                        .flatMap(shard -> behindIn(shard).stream().map(node -> asLaggard(node, shard)))
                        .collect(Collectors.toSet()),
                view.topology().roster().nodes().size(),
                nowMillis);
        busyNodes.watch(
                heard.keySet().stream().flatMap(node -> report(node).stream()).toList(),
                view.topology().copyingNodes(),
                nowMillis);
    }

    /** The range of a node's latest figures; empty unless they all are of the work that it has now. */
    public Optional<IntSummaryStatistics> busyPercent(String node) {
        return busyNodes.percentOf(node);
    }

    /** The members that are up, and that a failover could not count on: their leader finds them slow, or has left them out. */
    public List<String> behindIn(LedgerShard shard) {
        return shard.placement().members().stream()
                .filter(node -> up(node) && !isUnderMaintenance(node))
                .filter(node -> isSlowFollower(node, shard) || isLeftOut(node, shard))
                .toList();
    }

    public boolean isSlowFollower(String node, LedgerShard shard) {
        return copiesOf(shard).stream().anyMatch(copy -> copy.findsSlow(node));
    }

    /** Whether a copy has been {@linkplain #behindIn behind} for so long that it should be replaced. */
    public boolean staysBehind(String node, LedgerShard shard) {
        return laggards.includes(asLaggard(node, shard));
    }

    /** Whether that was lately so of any copy on a node. */
    public boolean isLaggard(String node) {
        return laggards.hasLatelyIncluded(node);
    }

    /** Whether moves should go to other nodes, if there are any. */
    public boolean isPassedOver(String node) {
        return isSlowNewcomer(node) || isLaggard(node);
    }

    /** Whether a node has lately failed to finish a move. */
    public boolean isSlowNewcomer(String node) {
        return slowNewcomers.includes(node, nowMillis);
    }

    /** Whether that was for lack of room on its disk. */
    public boolean isPassedOverForDisk(String node) {
        return slowNewcomers.includesForDisk(node, nowMillis);
    }

    public boolean lacksDiskForCounts(String node) {
        return report(node).stream()
                .flatMap(report -> report.counters().stream())
                .anyMatch(CounterCopy::lacksDisk);
    }

    /** Whether a shard's leader has left a member out of the group, which therefore gets no entries. */
    public boolean isLeftOut(String node, LedgerShard shard) {
        return shard.placement().members().contains(node)
                && copiesOf(shard).stream().anyMatch(copy -> copy.leavesOut(node));
    }

    /** Whether a node is up, but for so short a time that its copies may not be at work yet. */
    public boolean hasJustReturned(String node) {
        return silence.hasJustReturned(node);
    }

    /** Since it returned, or first reported to this leader. */
    public boolean isUpForLessThan(Duration time, String node) {
        return silence.isUpForLessThan(time, node);
    }

    /** Whether a node is not up, but has been silent for less than its lease lasts. */
    public boolean mayOnlyPause(String node) {
        return silence.mayOnlyPause(node);
    }

    /** Whether a node's copy was named as the survivor, and lacks part of what was published. */
    public boolean hasFailedAsSurvivor(String node, LedgerShard shard) {
        return ledger(node, shard.id())
                .filter(copy -> copy.has(LedgerTrouble.Reason.LACKS_WHAT_WAS_PUBLISHED))
                .isPresent();
    }

    public Optional<LedgerCopy> ledger(String node, int shard) {
        return recent(node).map(last -> last.ledgers().get(shard));
    }

    /** The memory that a shard's leader needs, by the copy that reports the most; 0 if that is unknown. */
    public long leadBytes(LedgerShard shard) {
        return copiesOf(shard).stream().mapToLong(LedgerCopy::leadBytes).max().orElse(0);
    }

    public Optional<CounterCopy> counter(String node, int shard) {
        return recent(node).map(last -> last.counters().get(shard));
    }

    /** The same, if the node knew the shard's present holders and days. Only on such a report may a copy be dropped. */
    public Optional<CounterCopy> informedCounter(String node, int shard) {
        return recent(node)
                .filter(last -> counterDuties.areKnownAt(last.seenVersion(), shard))
                .map(last -> last.counters().get(shard));
    }

    public List<LedgerCopy> copiesOf(LedgerShard shard) {
        return shard.placement().holders().stream()
                .flatMap(node -> ledger(node, shard.id()).stream())
                .toList();
    }

    /** A leader that has lost its majority takes a moment to notice, and a survivor may still lead the group that was written off. */
    public boolean isLed(LedgerShard shard) {
        return copiesOf(shard).stream()
                        .anyMatch(copy -> copy.leader()
                                && (!shard.leftToSurvivor() || copy.members().size() == 1))
                && hasMajorityUp(shard);
    }

    public boolean hasMajorityUp(LedgerShard shard) {
        List<String> members = shard.placement().members();
        return 2 * members.stream().filter(this::up).count() > members.size();
    }

    /** Whether a shard without a leader may only be restarting, so that its copies' reports do not show all it holds. */
    public boolean mayBeStarting(LedgerShard shard) {
        Long ledAt = ledAtMillis.get(shard.id());
        return !isLed(shard)
                && (ledAt == null
                        ? shard.placement().holders().stream().anyMatch(silence::isNewToThisLeader)
                        : silence.isWithinARestartOf(ledAt));
    }

    /** Whether a node has not reported to this leader, and has had little time to. */
    public boolean isAwaited(String node) {
        return silence.isAwaited(node);
    }

    /** The copies of a counter shard that follow the topology's origin. */
    public List<CounterCopy> counterCopies(Topology topology, int shard) {
        return counterCopies(topology, shard, topology.counters().get(shard).holders());
    }

    /** The same, on these nodes. */
    public List<CounterCopy> counterCopies(Topology topology, int shard, List<String> nodes) {
        return nodes.stream()
                .flatMap(node -> counter(node, shard).stream())
                .filter(copy -> copy.origin() == topology.origin().firstMinute())
                .toList();
    }

    /** Whether a node's copy is current, and lacks no closed day that another node could give it now. */
    public boolean caughtUp(Topology topology, int shard, String node) {
        return counter(node, shard)
                .filter(copy -> copy.complete() || (copy.current() && lacksDaysEverywhere(topology, shard)))
                .isPresent();
    }

    /** Whether the shard's copies that are up all lack the same closed days. */
    public boolean lacksDaysEverywhere(Topology topology, int shard) {
        // After a rollback, nodes report for a moment the shards that were added since.
        if (shard >= topology.counters().size()) {
            return false;
        }
        List<DayRuns> lacks = topology.counters().get(shard).holders().stream()
                .flatMap(node -> counter(node, shard).stream())
                .map(CounterCopy::lackedDays)
                .distinct()
                .toList();
        return lacks.size() == 1 && !lacks.getFirst().equals(DayRuns.NONE);
    }

    private Laggards.Copy asLaggard(String node, LedgerShard shard) {
        return new Laggards.Copy(
                shard.id(),
                node,
                ledger(node, shard.id()).filter(LedgerCopy::ready).isPresent());
    }

    private Optional<Heard> recent(String node) {
        return Optional.ofNullable(heard.get(node)).filter(_ -> silence.isUp(node));
    }
}
