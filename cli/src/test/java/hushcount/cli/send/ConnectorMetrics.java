package hushcount.cli.send;

import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** The Kafka connector's metrics without a connector behind them. They can be listed, but not scraped. */
public final class ConnectorMetrics {
    private ConnectorMetrics() {}

    @SuppressWarnings("NullAway") // Only a scrape would use the totals and the source.
    public static void declareIn(PrometheusRegistry registry) {
        TopicMetrics.register(registry, null, null);
    }
}
