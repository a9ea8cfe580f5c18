package hushcount.server.admin;

import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.view.Placement;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Why the cluster could not count on a running node if another one stopped. A node that has none is <i>sound</i>. Readiness,
 * {@code status}, maintenance, the choice of a copy's new node and fitness to lead all judge by these.
 */
public enum Impairment {
    FAILED_DISK("has a disk that completes no write"),
    FULL_DISK("has a nearly full disk"),
    FULL_MEMORY("has no spare memory"),
    STALLED_DISK("has a disk that takes seconds for a write"),
    BROKEN_LINK("has a broken link with a member of one of its groups"),
    WRONG_CLOCK("has a wrong clock"),
    MISSING_FILES("lacks the catalogue, or another file of the day"),
    CONTROLLER_COPY("has a copy of the controller that does not work"),
    LEDGER_COPY("has a copy of a ledger that does not work"),
    COUNTER_COPY("has a copy of a counter that does not work"),
    MISSING_DAYS("lacks closed days"),
    ARRIVING_COPY("is still taking a copy over"),
    BEHIND_LEADER("is behind the leader of one of its groups");

    /** For the operator, after the node's name. */
    public final String words;

    Impairment(String words) {
        this.words = words;
    }

    /** Those that a node's own report shows, given what the view asks of it. Only its peers know of a broken link, or that it is behind. */
    public static Set<Impairment> of(NodeReport report, View view) {
        Set<Impairment> found = EnumSet.allOf(Impairment.class);
        found.removeIf(impairment -> !impairment.showsIn(report, view));
        return found;
    }

    /** As {@link #of}, but it looks only for one kind. */
    public static boolean anyIn(NodeReport report, View view, Predicate<Impairment> kind) {
        return Stream.of(values()).filter(kind).anyMatch(impairment -> impairment.showsIn(report, view));
    }

    /** Whether the node can store nothing more. It then gets no copy, and counts towards no majority. */
    public boolean stopsWrites() {
        return this == FAILED_DISK || this == FULL_DISK;
    }

    /** Whether the node could give no verdicts, so that it should lead nothing. */
    public boolean stopsVerdicts() {
        return stopsWrites() || this == FULL_MEMORY;
    }

    /** Whether every start brings it, and catching up usually ends it. */
    public boolean isUsualAtStart() {
        return switch (this) {
            case MISSING_FILES,
                    CONTROLLER_COPY,
                    LEDGER_COPY,
                    COUNTER_COPY,
                    MISSING_DAYS,
                    ARRIVING_COPY,
                    BEHIND_LEADER -> true;
            case FAILED_DISK, FULL_DISK, FULL_MEMORY, STALLED_DISK, BROKEN_LINK, WRONG_CLOCK -> false;
        };
    }

    private boolean showsIn(NodeReport report, View view) {
        Topology topology = view.topology();
        Predicate<Placement> isMember = group -> group.members().contains(report.node());
        Predicate<Placement> arrives =
                group -> group.moving() && group.arriving().contains(report.node());
        return switch (this) {
            case FAILED_DISK -> report.diskFailed();
            case FULL_DISK -> report.diskNearlyFull();
            case FULL_MEMORY -> report.memory().full();
            case STALLED_DISK ->
                report.unanswered() != null && report.unanswered().disk();
            case WRONG_CLOCK -> !report.clock().isTolerated();
            case MISSING_FILES -> !report.sharedFiles().containsAll(view.sharedFiles());
            case CONTROLLER_COPY -> !controllerWorks(report, topology, isMember);
            case LEDGER_COPY -> !ledgersWork(report, topology, isMember);
            case COUNTER_COPY -> !countersWork(report, topology, isMember);
            case ARRIVING_COPY ->
                !controllerWorks(report, topology, arrives)
                        || !ledgersWork(report, topology, arrives)
                        || !countersWork(report, topology, arrives);
            case MISSING_DAYS -> report.counters().stream().anyMatch(CounterCopy::lacksDays);
            case BROKEN_LINK, BEHIND_LEADER -> false;
        };
    }

    private static boolean controllerWorks(NodeReport report, Topology topology, Predicate<Placement> which) {
        return !which.test(topology.roster().controller())
                || report.controller().equals(NodeReport.ControllerCopy.WORKING);
    }

    /** A report may also list copies that have just moved away. */
    private static boolean ledgersWork(NodeReport report, Topology topology, Predicate<Placement> which) {
        Set<Integer> working = report.ledgers().stream()
                .filter(copy -> copy.ready() && copy.trouble() == null)
                .map(LedgerCopy::shard)
                .collect(Collectors.toSet());
        return topology.ledgers().stream()
                .filter(shard -> which.test(shard.placement()))
                .allMatch(shard -> working.contains(shard.id()));
    }

    private static boolean countersWork(NodeReport report, Topology topology, Predicate<Placement> which) {
        Set<Integer> working = report.counters().stream()
                .filter(copy -> copy.current() && copy.trouble() == null)
                .map(CounterCopy::shard)
                .collect(Collectors.toSet());
        return IntStream.range(0, topology.counters().size())
                .filter(shard -> which.test(topology.counters().get(shard)))
                .allMatch(working::contains);
    }
}
