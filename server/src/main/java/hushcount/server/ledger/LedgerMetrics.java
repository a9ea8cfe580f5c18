package hushcount.server.ledger;

import hushcount.wire.Ingest;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** The ledgers' figures for operators. */
final class LedgerMetrics {
    private final Counter parts;

    LedgerMetrics(PrometheusRegistry registry, Collection<Copy> copies) {
        parts = Counter.builder()
                .withoutExemplars()
                .name("hushcount_ledger_batches_total")
                .help("Producers' batches that reached this node, by outcome")
                .labelNames("outcome")
                .register(registry);
        // An alert on a rate misses the first rise of a series that did not exist.
        List.of("judged", "not_leader", "stale_route", "busy", "fenced").forEach(parts::initLabelValues);
        sum(
                registry,
                copies,
                "listener_bytes",
                "Memory that holds listeners' ids and caps",
                copy -> copy.machine.listenerBytes());
        sum(
                registry,
                copies,
                "led_listener_bytes",
                "Memory that all listeners of the shards that this node leads would take",
                copy -> copy.replica.isLeader() ? copy.machine.neededBytes() : 0);
        sum(
                registry,
                copies,
                "outbox_bytes",
                "Rows on disk that wait for the counters' checkpoints",
                copy -> copy.outbox().bytes());
        sum(
                registry,
                copies,
                "unapplied_bytes",
                "Entries that copies have logged and not yet applied",
                copy -> copy.backlog().unappliedBytes());
        sum(
                registry,
                copies,
                "overdue_bytes",
                "Effects that checkpoints should have taken in by now",
                copy -> copy.backlog().overdueBytes());
        sum(
                registry,
                copies,
                "unchecked_copies",
                "Copies that have yet to read their files through after a start",
                copy -> copy.replica.hasCheckedFiles() ? 0 : 1);
        sum(
                registry,
                copies,
                "shards_led",
                "Ledger shards that this node leads",
                copy -> copy.replica.isLeader() ? 1 : 0);
        sum(
                registry,
                copies,
                "follower_lag_bytes",
                "Entries that the slowest follower of each shard led here has yet to log or apply",
                copy -> copy.followers.mostBehindBytes());
        GaugeWithCallback.builder()
                .name("hushcount_ledger_lagging_copies")
                .help("Shards led here on which that follower has stayed behind for 10 s")
                .labelNames("follower")
                .callback(gauge -> laggingCopies(copies).forEach((node, count) -> gauge.call(count, node)))
                .register(registry);
    }

    private static Map<String, Integer> laggingCopies(Collection<Copy> copies) {
        Map<String, Integer> byNode = new TreeMap<>();
        for (Copy copy : copies) {
            copy.shard.placement().members().forEach(node -> byNode.putIfAbsent(node, 0));
            copy.followers.laggards().forEach(node -> byNode.merge(node, 1, Integer::sum));
        }
        return byNode;
    }

    void count(Ingest.Outcome outcome) {
        String label = switch (outcome) {
            case Ingest.Judged _ -> "judged";
            case Ingest.NotLeader _ -> "not_leader";
            case Ingest.StaleRoute _ -> "stale_route";
            case Ingest.Busy _ -> "busy";
            case Ingest.Fenced _ -> "fenced";
        };
        parts.labelValues(label).inc();
    }

    private static void sum(
            PrometheusRegistry registry,
            Collection<Copy> copies,
            String name,
            String help,
            ToLongFunction<Copy> figure) {
        GaugeWithCallback.builder()
                .name("hushcount_ledger_" + name)
                .help(help)
                .callback(gauge ->
                        gauge.call((double) copies.stream().mapToLong(figure).sum()))
                .register(registry);
    }
}
