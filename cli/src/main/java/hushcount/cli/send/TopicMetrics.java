package hushcount.cli.send;

import hushcount.cli.api.Connection;
import hushcount.cli.api.Failure;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Map;
import org.apache.kafka.common.utils.Utils;

/** Serves what an operator alerts on: the connector's verdicts, and how far behind it is. */
final class TopicMetrics {
    private TopicMetrics() {}

    static void register(PrometheusRegistry registry, Totals totals, TopicSource source) {
        CounterWithCallback.builder()
                .name("hushcount_send_records")
                .help("Records that were read, by what became of them")
                .labelNames("status")
                .callback(sample -> {
                    Map<String, Long> statuses = totals.byStatus();
                    statuses.putIfAbsent(Totals.DELETED, 0L);
                    statuses.remove("read");
                    statuses.remove("unanswered");
                    statuses.forEach((status, records) -> sample.call((double) records, status));
                })
                .register(registry);
        GaugeWithCallback.builder()
                .name("hushcount_send_unanswered_records")
                .help("Records that wait for their verdicts")
                .callback(sample -> sample.call((double) totals.unanswered()))
                .register(registry);
        GaugeWithCallback.builder()
                .name("hushcount_send_lag_records")
                .help("Records of this process's partitions that it had not read at its last poll")
                .callback(sample -> sample.call((double) source.lag()))
                .register(registry);
        GaugeWithCallback.builder()
                .name("hushcount_send_last_poll_timestamp_seconds")
                .help("When it last asked Kafka for records, which it stops doing while the cluster takes none")
                .callback(sample -> sample.call(source.lastPollMillis() / 1e3))
                .register(registry);
    }

    static HTTPServer serve(String address, Totals totals, TopicSource source, Connection cluster) {
        PrometheusRegistry registry = new PrometheusRegistry();
        register(registry, totals, source);
        String host = Utils.getHost(address);
        Integer port = Utils.getPort(address);
        if (host == null || host.isEmpty() || port == null) {
            throw Failure.misuse("--metrics takes HOST:PORT, such as 127.0.0.1:9464");
        }
        try {
            InetAddress local = InetAddress.getByName(host);
            if (!local.isLoopbackAddress()) {
                throw Failure.misuse(
                        "--metrics has no TLS, so it takes only a loopback address, such as 127.0.0.1:9464."
                                + " To scrape from another machine, put a proxy with TLS in front of it.");
            }
            return HTTPServer.builder()
                    .inetAddress(local)
                    .authenticator(new MonitorTokens(cluster))
                    .port(port)
                    .registry(registry)
                    .buildAndStart();
        } catch (IOException | IllegalArgumentException e) {
            throw new Failure("--metrics " + address, e);
        }
    }
}
