package hushcount.server.control.placement;

import hushcount.server.admin.NodeReport;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.view.NodeMemory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What the nodes will have left once the copies that are on their way have come and gone. It lasts for one round. */
final class MemoryForecast {
    private final NodeReports nodeReports;
    private final Map<String, Long> comingBytes = new HashMap<>();
    private final Map<String, Long> leavingBytes = new HashMap<>();

    MemoryForecast(NodeReports nodeReports) {
        this.nodeReports = nodeReports;
    }

    /** Counts room as taken that the nodes' reports may still show as free. */
    void promise(List<String> nodes, long bytes) {
        nodes.forEach(node -> comingBytes.merge(node, bytes, Long::sum));
    }

    /** Nothing is put into that memory before a report shows it free, but no further copy need leave for its sake. */
    void release(String node, long bytes) {
        leavingBytes.merge(node, bytes, Long::sum);
    }

    boolean fits(String node, long bytes) {
        return nodeReports.report(node).map(NodeReport::roomBytes).orElse(0L)
                > comingBytes.getOrDefault(node, 0L) + bytes;
    }

    /** More than a fit: a node that fills as fast as the others would not soon have to pass the copy on. */
    boolean fitsEasily(String node, long bytes) {
        return fits(node, bytes + reported(node).map(NodeMemory::shareBytes).orElse(0L) / 16);
    }

    /** Less than a fit: the node would not be nearly full at once. */
    boolean canSpare(String node, long bytes) {
        return afterTaking(node, bytes).filter(memory -> !memory.nearlyFull()).isPresent();
    }

    /** Far less than a fit: the node would not have to unload anything at once. */
    boolean canBear(String node, long bytes) {
        return afterTaking(node, bytes).filter(memory -> !memory.critical()).isPresent();
    }

    private Optional<NodeMemory> afterTaking(String node, long bytes) {
        return reported(node).map(memory -> memory.afterFreeing(-comingBytes.getOrDefault(node, 0L) - bytes));
    }

    boolean staysNearlyFull(String node) {
        return reported(node)
                .filter(memory ->
                        memory.afterFreeing(leavingBytes.getOrDefault(node, 0L)).nearlyFull())
                .isPresent();
    }

    Optional<NodeMemory> reported(String node) {
        return nodeReports.report(node).map(NodeReport::memory);
    }
}
