package hushcount.server.counter;

import hushcount.env.Clock;
import hushcount.formats.Minutes;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;

/** Shows where a release's lag comes from: how long after a minute's end this node's counters reached each stage. */
final class MinuteDelays {
    private final Clock clock;
    private final Gauge delays;
    private int newestSeal;

    MinuteDelays(Clock clock, PrometheusRegistry registry) {
        this.clock = clock;
        delays = Gauge.builder()
                .name("hushcount_counter_minute_delay_seconds")
                .help(
                        "From the last minute's end until the first and the last ledger's seal had come, and until it closed")
                .labelNames("stage")
                .register(registry);
    }

    synchronized void sealCame(int minute) {
        if (minute > newestSeal) {
            newestSeal = minute;
            note("first_seal");
        }
        note("last_seal");
    }

    synchronized void minuteClosed() {
        note("closed");
    }

    private void note(String stage) {
        delays.labelValues(stage).set(Minutes.secondsSinceEnd(newestSeal, clock.currentTimeMillis()));
    }
}
