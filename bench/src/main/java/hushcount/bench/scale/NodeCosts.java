package hushcount.bench.scale;

import hushcount.bench.Figures;
import hushcount.bench.Gauges;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.server.identity.Role;
import hushcount.server.peer.PeerMethod;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** What the nodes' metrics at one moment say of their lag and their costs. */
record NodeCosts(Gauges gauges) {
    private static final Map<String, List<Integer>> METHODS_BY_KIND = new TreeMap<>(Map.of(
            "raft_appends", List.of(PeerMethod.RAFT_APPEND),
            "raft_heartbeats", List.of(PeerMethod.RAFT_HEARTBEAT),
            "credits_for_rows", List.of(PeerMethod.ROWS, PeerMethod.RELAYED_ROWS),
            "clocks_and_room", List.of(PeerMethod.ROOM, PeerMethod.CLOCK),
            "reports", List.of(PeerMethod.REPORT, PeerMethod.CELL_REPORT),
            "views",
                    List.of(
                            PeerMethod.WATCH_VIEW,
                            PeerMethod.FRESH_VIEW,
                            PeerMethod.CELL_WATCH_VIEW,
                            PeerMethod.CELL_FRESH_VIEW)));

    static NodeCosts read(LocalCluster cluster) {
        List<CompletableFuture<String>> reads = cluster.nodes().stream()
                .map(node -> CompletableFuture.supplyAsync(
                        () -> cluster.api(node, Role.OPERATOR).get("/metrics").text(), Thread::startVirtualThread))
                .toList();
        return new NodeCosts(
                new Gauges(reads.stream().map(CompletableFuture::join).toList()));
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
    Figures addCosts(Figures figures, NodeCosts earlier, int minutes) {
        Figures calls = new Figures();
        double nodeMinutes = (double) gauges.pages().size() * minutes;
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
        double[] sorted = gauges.of(name).sorted().toArray();
        if (sorted.length == 0) {
            throw new Failure("no node has the metric " + name);
        }
        return List.of(sorted[sorted.length / 2], sorted[sorted.length - 1]);
    }

    private double rise(NodeCosts earlier, String name) {
        return sum(name) - earlier.sum(name);
    }

    private double sum(String name) {
        return gauges.of(name).sum();
    }
}
