package hushcount.server.control.placement;

import hushcount.server.admin.NodeReport;
import hushcount.server.admin.Space;
import hushcount.server.control.reports.NodeReports;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What the nodes will have left once the copies that are on their way have come and gone. It lasts for one round.
 *
 * <p>A ledger's files grow all day, so a disk's room is measured against the ledgers that it holds. Copies leave when there is
 * room for less than a sixteenth more, arrive only if an eighth is left, and arrive from a full disk only if a quarter is. The
 * marks lie apart so that a copy that has moved does not come straight back.
 */
final class RoomForecast {
    /** The counters' files of the open day grow beside the ledgers', by about a third as much. */
    private static final double WITH_COUNTERS = 4.0 / 3;

    private final NodeReports nodeReports;
    private final double dayGrowth;
    private final Map<String, Space> coming = new HashMap<>();
    private final Map<String, Space> leaving = new HashMap<>();

    /**
     * @param dayGrowth how many times over the ledgers' files must still be able to grow. Disks are sized for their own day and a
     *     few repairs, so this matters only when a whole zone's copies look for a place. They would fit in the morning, and
     *     stop the cluster in the evening.
     */
    RoomForecast(NodeReports nodeReports, double dayGrowth) {
        this.dayGrowth = dayGrowth;
        this.nodeReports = nodeReports;
    }

    /** Counts room as taken that the nodes' reports may still show as free. */
    void promise(List<String> nodes, Space space) {
        nodes.forEach(node -> coming.merge(node, space, Space::plus));
    }

    /** Nothing is put into that room before a report shows it free, but no further copy need leave for its sake. */
    void release(String node, Space space) {
        leaving.merge(node, space, Space::plus);
    }

    boolean fits(String node, Space needed) {
        Space all = needed.plus(coming.getOrDefault(node, Space.NONE));
        return reports(
                node,
                report -> report.room().diskBytes()
                                > all.diskBytes()
                                        + ledgerDiskBytes(report) / 8
                                        + (all.diskBytes() + ledgerDiskBytes(report)) * dayGrowth * WITH_COUNTERS
                        && (needed.memoryBytes() == 0 || report.room().memoryBytes() > all.memoryBytes()));
    }

    /** More than a fit: a node that fills as fast as the others would not soon have to pass the copy on. */
    boolean fitsEasily(String node, Space needed) {
        return reports(node, report -> {
            long memoryMargin = needed.memoryBytes() == 0 ? 0 : report.memory().shareBytes() / 16;
            return fits(node, needed.plus(new Space(memoryMargin, ledgerDiskBytes(report) / 8)));
        });
    }

    boolean staysShortOfMemory(String node) {
        long freed = leaving.getOrDefault(node, Space.NONE).memoryBytes();
        return reports(node, report -> report.memory().afterFreeing(freed).nearlyFull());
    }

    /** False if other files have filled the disk so far that it would be full without any ledger, since moves are then no cure. */
    boolean staysShortOfDiskForLedgers(String node) {
        long freed = leaving.getOrDefault(node, Space.NONE).diskBytes();
        return reports(node, report -> {
            long ledgers = ledgerDiskBytes(report);
            long room = report.room().diskBytes();
            return room + freed < ledgers / 16 && room + ledgers > 0;
        });
    }

    private boolean reports(String node, Predicate<NodeReport> test) {
        return nodeReports.report(node).filter(test).isPresent();
    }

    private static long ledgerDiskBytes(NodeReport report) {
        long bytes = 0;
        for (NodeReport.LedgerCopy copy : report.ledgers()) {
            bytes += copy.size().diskBytes();
        }
        return bytes;
    }
}
