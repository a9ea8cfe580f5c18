package hushcount.server.control.reports;

import hushcount.server.admin.NodeReport;
import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.admin.NodeReport.LedgerCopy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** How busy each node is with the work that it has now. Times are milliseconds on any steady clock. */
final class BusyNodes {
    /** A node that has started or come back is busy with compiling and catching up. */
    private static final long WARMING_UP_MILLIS = Duration.ofMinutes(2).toMillis();

    /** The busiest nodes miss a report now and then, and have little to catch up with after that. */
    private static final long ABSENCE_MILLIS = Duration.ofSeconds(10).toMillis();

    /** A node is known by the range of its figures in this time. They then cover a whole minute, so that no short burst decides. */
    private static final long RANGE_MILLIS = Duration.ofSeconds(30).toMillis();

    private record Work(Set<Integer> leads, Set<Integer> ledgers, Set<Integer> counters) {
        /** A counter copy less changes little, and a node that is too busy must not wait a minute for further relief. */
        boolean goesOnAs(Work now) {
            return leads.equals(now.leads) && ledgers.equals(now.ledgers) && counters.containsAll(now.counters);
        }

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

    /** A node's time with the same work. */
    private static final class Stint {
        final Work work;
        /** The figures before then include other work. */
        final long fromMillis;

        final List<Figure> figures = new ArrayList<>();
        long heardMillis;

        Stint(Work work, long fromMillis) {
            this.work = work;
            this.fromMillis = fromMillis;
        }

        void hear(int percent, long nowMillis) {
            if (nowMillis >= fromMillis) {
                figures.add(new Figure(nowMillis, percent));
            }
            // The oldest stays until the others span the range, however rare the rounds of planning are.
            while (figures.size() > 1 && nowMillis - figures.get(1).atMillis >= RANGE_MILLIS) {
                figures.removeFirst();
            }
        }

        boolean isMeasured() {
            return !figures.isEmpty() && figures.getLast().atMillis - figures.getFirst().atMillis >= RANGE_MILLIS;
        }
    }

    private final Map<String, Stint> stints = new HashMap<>();

    /**
     * @param reports of the nodes that are up
     * @param copying the nodes that take, give up or send a ledger's copy
     */
    void watch(Collection<NodeReport> reports, Set<String> copying, long nowMillis) {
        for (NodeReport report : reports) {
            Work work = Work.of(report);
            NodeReport.Load load = report.machine().load();
            Stint stint = stints.get(report.node());
            if (stint == null) {
                stint = new Stint(work, nowMillis + WARMING_UP_MILLIS - RANGE_MILLIS);
            } else if (load == null || copying.contains(report.node()) || !stint.work.goesOnAs(work)) {
                stint = new Stint(work, Math.max(stint.fromMillis, nowMillis + NodeReport.Load.SPAN.toMillis()));
            } else {
                stint.hear(load.busyPercent(), nowMillis);
            }
            stint.heardMillis = nowMillis;
            stints.put(report.node(), stint);
        }
        stints.values().removeIf(stint -> nowMillis - stint.heardMillis > ABSENCE_MILLIS);
    }

    /** Empty until the node has had the same work for long enough. */
    Optional<IntSummaryStatistics> percentOf(String node) {
        return Optional.ofNullable(stints.get(node))
                .filter(Stint::isMeasured)
                .map(stint -> stint.figures.stream().mapToInt(Figure::percent).summaryStatistics());
    }
}
