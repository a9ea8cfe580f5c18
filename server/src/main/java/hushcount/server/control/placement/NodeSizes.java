package hushcount.server.control.placement;

import hushcount.server.admin.NodeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/**
 * How much each node can bear, where the cluster's median node counts as 1. A shard needs processors, memory and disk, so the
 * scarcest of the three decides.
 */
final class NodeSizes {
    static final NodeSizes EQUAL = new NodeSizes(List.of());

    private static final double SMALLEST = 1.0 / 8;
    private static final double LARGEST = 16;

    /** A node within this factor of the median counts as equal to it, since moves and finer shards have their own cost. */
    private static final double LEAST_DIFFERENCE = 1.75;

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
        double usual = median(reports.stream().mapToDouble(resource));
        for (NodeReport report : reports) {
            double ratio = resource.applyAsDouble(report) / usual;
            sizes.merge(report.node(), rounded(Math.clamp(ratio, SMALLEST, LARGEST)), Math::min);
        }
    }

    static double median(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 1 : sorted[(sorted.length - 1) / 2];
    }

    /** To a power of the square root of two, so that machines of one kind get one size though their figures differ a little. */
    private static double rounded(double ratio) {
        return Math.max(ratio, 1 / ratio) < LEAST_DIFFERENCE
                ? 1
                : Math.pow(2, Math.round(2 * Math.log(ratio) / Math.log(2)) / 2.0);
    }
}
