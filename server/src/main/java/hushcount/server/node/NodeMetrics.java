package hushcount.server.node;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.identity.Token;
import hushcount.server.peer.PeerNetwork;
import hushcount.server.store.DiskGuard;
import hushcount.server.tls.TlsFiles;
import hushcount.server.view.ClusterView;
import hushcount.server.view.Progress;
import hushcount.server.view.View;
import hushcount.wire.Program;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;

/** The figures that alerts are written against. Every node has them, so they outlive the controller's leader. */
record NodeMetrics(PrometheusRegistry registry, ClusterView views) {
    void register(TlsFiles certificates, Services services, PeerNetwork peers) {
        DiskGuard disk = services.disk;
        Info.builder()
                .name("hushcount_build_info")
                .help("The node's release, and the newest stored format that it can write")
                .labelNames("version", "format")
                .register(registry)
                .addLabelValues(Program.VERSION, Integer.toString(DataFolder.FORMAT.version()));
        gauge(
                "folder_level",
                "The stored format of the node's folder, which rises when an upgrade is finalized",
                services.folder::level);
        gauge("memory_share_bytes", "The memory that the node counts on", Environment.SYSTEM::memoryBytes);
        gauge(
                "memory_spare_bytes",
                "Memory that is left before the node counts as full",
                () -> services.ledger.memory().spareBytes());
        gauge(
                "memory_nearly_full",
                "1 if the node's copies should move, for lack of memory",
                () -> services.ledger.memory().nearlyFull() ? 1 : 0);
        ofView(
                "token_expiry_timestamp_seconds",
                "When the first token expires, or did and was not revoked; +Inf if none does",
                view -> view.topology().tokens().stream()
                        .map(Token::expires)
                        .filter(Objects::nonNull)
                        .mapToDouble(Instant::getEpochSecond)
                        .min()
                        .orElse(Double.POSITIVE_INFINITY));
        registerReleaseDelay();
        ofView(
                "next_release_due_timestamp_seconds",
                "The end of the first unpublished minute that this node knows of",
                view -> Minutes.startMillis(view.progress().nextMinute() + 1) / 1000.0);
        ofView(
                "halted",
                "1 if ingest and releases have stopped, since the budget cannot be guaranteed",
                view -> view.progress().halted() ? 1 : 0);
        ofView(
                "ledger_audit_failed",
                "1 if the cluster has halted because a ledger's copy has found a fault in its leader's work",
                view -> view.progress().holds(Progress.Hold.FAILED_AUDIT) ? 1 : 0);
        gauge("disk_free_bytes", "Free space for the data directory", disk::freeBytes);
        gauge("disk_nearly_full", "1 if the node refuses events for lack of space", () -> disk.hasRoom() ? 0 : 1);
        gauge(
                "clock_offset_seconds",
                "How far the node's clock is ahead of the nearest of its peers'",
                () -> services.clockOffset().seconds());
        gauge(
                "joined",
                "1 once the node has reached the controller since its start",
                () -> views.current() == null ? 0 : 1);
        gauge("peer_connections", "Connections that other nodes hold to this one", peers::connections);
        CounterWithCallback.builder()
                .name("hushcount_peer_calls_total")
                .help("Calls to other nodes, by the method's number")
                .labelNames("method")
                .callback(
                        counter -> peers.countCalls((method, calls) -> counter.call((double) calls, method.toString())))
                .register(registry);
        CounterWithCallback.builder()
                .name("hushcount_controller_cpu_seconds_total")
                .help("Processor time of the thread that makes the controller's decisions")
                .callback(counter -> counter.call(services.controller.cpuTime().toNanos() / 1e9))
                .register(registry);
        gauge("threads", "The JVM's platform threads", ManagementFactory.getThreadMXBean()::getThreadCount);
        gauge(
                "heap_used_bytes",
                "The JVM's heap in use",
                () -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory());
        gauge(
                "certificate_expiry_timestamp_seconds",
                "When the first of the certificates in use expires",
                () -> certificates.expiry().getEpochSecond());
    }

    private void registerReleaseDelay() {
        Gauge delay = Gauge.builder()
                .name("hushcount_release_delay_seconds")
                .help("From the end of the newest published minute until this node learned of it")
                .register(registry);
        AtomicInteger known = new AtomicInteger();
        views.onChange(() -> {
            int next = Objects.requireNonNull(views.current()).progress().nextMinute();
            int before = known.getAndSet(next);
            if (before != 0 && next > before) {
                delay.set(Minutes.secondsSinceEnd(next - 1, System.currentTimeMillis()));
            }
        });
    }

    private void ofView(String name, String help, ToDoubleFunction<View> value) {
        gauge(name, help, () -> {
            View view = views.current();
            return view == null ? Double.NaN : value.applyAsDouble(view);
        });
    }

    private void gauge(String name, String help, DoubleSupplier value) {
        GaugeWithCallback.builder()
                .name("hushcount_" + name)
                .help(help)
                .callback(gauge -> gauge.call(value.getAsDouble()))
                .register(registry);
    }
}
