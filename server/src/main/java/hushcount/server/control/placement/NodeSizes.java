package hushcount.server.control.placement;

import hushcount.server.admin.NodeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * How much each node can bear, where the cluster's median node counts as 1. A shard needs processor time, memory and disk, so the
 * scarcest of the three decides.
 */
final class NodeSizes {
    static final NodeSizes EQUAL = new NodeSizes(List.of());

    private static final double SMALLEST = 1.0 / 8;
    private static final double LARGEST = 16;

    private final Map<String, Double> sizes = new HashMap<>();

    NodeSizes(List<NodeReport> reports) {
        limitBy(reports, report -> report.machine().processors());
        limitBy(reports, report -> report.memory().shareBytes());
        limitBy(reports, report -> report.machine().diskBytes());
    }

    double of(String node) {
        return sizes.getOrDefault(node, 1.0);
    }

    private void limitBy(List<NodeReport> reports, ToDoubleFunction<NodeReport> resource) {
        double[] sorted = reports.stream().mapToDouble(resource).sorted().toArray();
        for (NodeReport report : reports) {
            double ratio = resource.applyAsDouble(report) / sorted[(sorted.length - 1) / 2];
            sizes.merge(report.node(), rounded(Math.clamp(ratio, SMALLEST, LARGEST)), Math::min);
        }
    }

    /** To a power of the square root of two, so that machines of one kind count as equal though their figures differ a little. */
    private static double rounded(double ratio) {
        return Math.pow(2, Math.round(2 * Math.log(ratio) / Math.log(2)) / 2.0);
    }
}
