package hushcount.cli.send;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Asks the cluster something now and then, as each answer names its present nodes. Events go to another port, so {@code send}
 * may have no other question for a day, by when the nodes that it knew can be gone.
 */
final class NodeWatch implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(2);

    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

    NodeWatch(Api api) {
        var _ = timer.scheduleWithFixedDelay(() -> ask(api), 0, PERIOD.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static void ask(Api api) {
        try {
            api.get("/v1/ingest/cluster");
        } catch (Failure away) {
            // Whoever needs the cluster reports its outage.
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
