package hushcount.bench.scale;

import hushcount.bench.Figures;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.server.config.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.DoubleStream;

/** Every node's metrics at one moment, by name and labels. */
record Gauges(List<Map<String, Double>> nodes) {
    private static final String PREFIX = "hushcount_";
    private static final Map<String, List<Integer>> METHODS_BY_KIND = new TreeMap<>(Map.of(
            "raft_appends", List.of(10),
            "raft_heartbeats", List.of(11),
            "polls_for_rows", List.of(30),
            "clocks_and_room", List.of(33, 77),
            "reports", List.of(70),
            "views", List.of(71, 72)));

    static Gauges read(LocalCluster cluster) {
        List<CompletableFuture<Map<String, Double>>> reads = cluster.nodes().stream()
                .map(node -> CompletableFuture.supplyAsync(() -> read(cluster, node), Thread::startVirtualThread))
                .toList();
        return new Gauges(reads.stream().map(CompletableFuture::join).toList());
    }

    private static Map<String, Double> read(LocalCluster cluster, LocalNode node) {
        Map<String, Double> values = new HashMap<>();
        cluster.api(node, Role.OPERATOR).get("/metrics").text().lines().forEach(line -> {
            if (line.startsWith(PREFIX)) {
                int space = line.lastIndexOf(' ');
                values.put(line.substring(PREFIX.length(), space), Double.parseDouble(line.substring(space + 1)));
            }
        });
        return values;
    }

    /** How long after the last minute's end the median node and the slowest had reached each stage of its release. */
    Figures stages() {
        Figures stages = new Figures();
        for (String stage : List.of("first_seal", "last_seal", "closed")) {
            stages.put(stage, medianAndMost("counter_minute_delay_seconds{stage=\"" + stage + "\"}"));
        }
        return stages.put("published", medianAndMost("release_delay_seconds"));
    }

    /** Adds the sizes now, and the work for each minute since an earlier reading. */
    Figures addCosts(Figures figures, Gauges earlier, int minutes) {
        Figures calls = new Figures();
        double nodeMinutes = (double) nodes.size() * minutes;
        METHODS_BY_KIND.forEach((kind, methods) -> calls.put(
                kind,
                methods.stream()
                                .mapToDouble(method -> rise(earlier, "peer_calls_total{method=\"" + method + "\"}"))
                                .sum()
                        / nodeMinutes));
        calls.put("all", rise(earlier, "peer_calls_total") / nodeMinutes);
        return figures.put("ram_bytes_per_key", sum("counter_off_heap_bytes") / sum("counter_keys"))
                .put("calls_per_node_minute", calls)
                .put("producer_batches_per_node_minute", rise(earlier, "ledger_batches_total") / nodeMinutes)
                .put("connections_per_node", medianAndMost("peer_connections"))
                .put("threads_per_node", medianAndMost("threads"))
                .put("controller_cpu_s_per_minute", rise(earlier, "controller_cpu_seconds_total") / minutes);
    }

    private List<Double> medianAndMost(String name) {
        double[] sorted = each(name).sorted().toArray();
        if (sorted.length == 0) {
            throw new Failure("no node has the metric " + name);
        }
        return List.of(sorted[sorted.length / 2], sorted[sorted.length - 1]);
    }

    private double rise(Gauges earlier, String name) {
        return sum(name) - earlier.sum(name);
    }

    private double sum(String name) {
        return each(name).sum();
    }

    /** A name without labels stands for all its labels. */
    private DoubleStream each(String name) {
        return nodes.stream()
                .flatMap(node -> node.entrySet().stream())
                .filter(value -> value.getKey().equals(name) || value.getKey().startsWith(name + "{"))
                .mapToDouble(Map.Entry::getValue);
    }
}
