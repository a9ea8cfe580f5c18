package hushcount.server.control.reports;

import hushcount.server.admin.NodeReport;
import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.admin.NodeReport.LedgerCopy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** How busy each node is with the work that it has now. Times are milliseconds on any steady clock. */
final class BusyNodes {
    /** A node that has started or come back is busy with compiling and catching up. */
    private static final long WARMING_UP_MILLIS = Duration.ofSeconds(90).toMillis();

    /** Nodes measure and report at different moments, so each is known by the range of its figures in this time. */
    private static final long RANGE_MILLIS = Duration.ofSeconds(12).toMillis();

    private record Work(Set<Integer> leads, Set<Integer> ledgers, Set<Integer> counters) {
        static Work of(NodeReport report) {
            return new Work(
                    report.ledgers().stream()
                            .filter(LedgerCopy::leader)
                            .map(LedgerCopy::shard)
                            .collect(Collectors.toSet()),
                    report.ledgers().stream().map(LedgerCopy::shard).collect(Collectors.toSet()),
                    report.counters().stream().map(CounterCopy::shard).collect(Collectors.toSet()));
        }
    }

    private record Figure(long atMillis, int percent) {}

    /** @param fromMillis the figures before then include other work */
    private record Stint(Work work, long fromMillis, Deque<Figure> figures) {}

    private final Map<String, Stint> stints = new HashMap<>();

    /**
     * @param reports of the nodes that are up
     * @param copying the nodes that take, give up or send a ledger's copy
     */
    void watch(Collection<NodeReport> reports, Set<String> copying, long nowMillis) {
        stints.keySet().retainAll(reports.stream().map(NodeReport::node).collect(Collectors.toSet()));
        for (NodeReport report : reports) {
            Work work = Work.of(report);
            NodeReport.Load load = report.machine().load();
            Stint stint = stints.get(report.node());
            if (stint == null || load == null || copying.contains(report.node()) || !stint.work.equals(work)) {
                long fromMillis = Math.max(
                        nowMillis + NodeReport.Load.SPAN.toMillis(),
                        stint == null ? nowMillis + WARMING_UP_MILLIS - RANGE_MILLIS : stint.fromMillis);
                stints.put(report.node(), new Stint(work, fromMillis, new ArrayDeque<>()));
            } else if (nowMillis >= stint.fromMillis) {
                stint.figures.removeIf(figure -> nowMillis - figure.atMillis > RANGE_MILLIS);
                stint.figures.add(new Figure(nowMillis, load.busyPercent()));
            }
        }
    }

    /** Empty until the node has had the same work for long enough. */
    Optional<IntSummaryStatistics> percentOf(String node, long nowMillis) {
        return Optional.ofNullable(stints.get(node))
                .filter(stint -> nowMillis - stint.fromMillis >= RANGE_MILLIS && stint.figures.size() > 1)
                .map(stint -> stint.figures.stream().mapToInt(Figure::percent).summaryStatistics());
    }
}
