package hushcount.server.raft.host;

import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;

/** What operators can see of Raft. */
record RaftMetrics(Counter proposedBytes, Counter snapshotsWritten, Counter snapshotsInstalled, Counter failures) {
    static RaftMetrics register(PrometheusRegistry registry, Map<Long, ? extends Replica> replicas) {
        GaugeWithCallback.builder()
                .name("hushcount_raft_replicas")
                .help("Replicas on this node")
                .labelNames("role")
                .callback(gauge -> {
                    var roles = replicas.values().stream()
                            .map(replica -> replica.status().role())
                            .toList();
                    for (var role : ReplicaStatus.Role.values()) {
                        gauge.call(
                                Collections.frequency(roles, role), role.name().toLowerCase(Locale.ROOT));
                    }
                })
                .register(registry);
        return new RaftMetrics(
                counter(registry, "proposed_bytes", "Bytes of entries that this node proposed"),
                counter(registry, "snapshots_written", "Snapshots written"),
                counter(registry, "snapshots_installed", "Snapshots taken over from another node or from a split"),
                counter(registry, "failures", "Failures after which a replica started again"));
    }

    private static Counter counter(PrometheusRegistry registry, String name, String help) {
        return Counter.builder()
                .withoutExemplars()
                .name("hushcount_raft_" + name + "_total")
                .help(help)
                .withoutExemplars()
                .register(registry);
    }
}
