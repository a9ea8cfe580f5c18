package hushcount.cli;

import static hushcount.cli.Markdown.code;
import static hushcount.cli.Markdown.prose;
import static hushcount.cli.Markdown.table;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import hushcount.cli.local.FreePorts;
import hushcount.cli.send.ConnectorMetrics;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.Hosts;
import hushcount.server.node.Node;
import hushcount.server.settings.Settings;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricFamilyDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The metrics and the alert rules, as Markdown tables. */
final class MetricsPage {
    private MetricsPage() {}

    /** Notes what is registered, since a scrape leaves out every metric that has no sample yet. */
    private static final class Declarations extends PrometheusRegistry {
        private final List<List<String>> rows = new ArrayList<>();

        @Override
        public void register(Collector collector) {
            rows.add(metricRow(requireNonNull(collector.getMetricFamilyDescriptor())));
        }

        String asTable() {
            return table(List.of("Metric", "Meaning"), rows.stream().sorted(Comparator.comparing(List::getFirst)));
        }
    }

    /** A node's services register their metrics as they start, so this starts one in the given empty folder. */
    static String ofNode(Path folder) throws IOException {
        ClusterDirectory cluster = new ClusterDirectory(folder);
        cluster.create(
                Hosts.parseAll(List.of(Hosts.LOOPBACK + ":" + FreePorts.find(1))), Settings.DEFAULT, null, null, true);
        Declarations declared = new Declarations();
        Node.start(cluster.node("n1"), null, declared).close();
        return declared.asTable();
    }

    static String ofConnector() {
        Declarations declared = new Declarations();
        ConnectorMetrics.declareIn(declared);
        return declared.asTable();
    }

    static String alerts(Path rules) {
        return table(
                List.of("Alert", "Severity", "Meaning"),
                new YAMLMapper().readTree(rules).findParents("alert").stream().map(MetricsPage::alertRow));
    }

    private static List<String> metricRow(MetricFamilyDescriptor metric) {
        String suffix = switch (metric.getType()) {
            case COUNTER -> "_total";
            case INFO -> "_info";
            default -> "";
        };
        String labels = metric.getLabelNames().isEmpty()
                ? ""
                : metric.getLabelNames().stream().sorted().collect(joining(",", "{", "}"));
        return List.of(
                code(metric.getPrometheusName() + suffix + labels),
                prose(requireNonNull(metric.getMetadata().getHelp())));
    }

    private static List<String> alertRow(JsonNode rule) {
        String summary = rule.at("/annotations/summary")
                .asString()
                .replace("{{ $labels.instance }}", "*node*")
                .replaceAll("\\{\\{ \\$(?:labels\\.)?(\\w+) }}", "*$1*");
        return List.of(
                code(rule.required("alert").asString()),
                rule.at("/labels/severity").asString()
                        + (rule.has("for") ? ", after " + rule.required("for").asString() : ""),
                prose(summary));
    }
}
