package hushcount.client;

import hushcount.wire.Watermark;
import java.util.concurrent.TimeUnit;

/**
 * All that a client can tell of its callers' backlog: there may be one since they began to wait for its memory. Events that merely wait
 * for their verdicts do not count, since a single listener's could then decide a mark.
 */
final class Backpressure implements Backlog {
    private final IngestEngine engine;
    private long freeAtNanos = System.nanoTime();

    Backpressure(IngestEngine engine) {
        this.engine = engine;
    }

    @Override
    public Watermark.Reach reach() {
        long now = System.nanoTime();
        if (!engine.takeWaitForMemory() && !engine.hasFailed()) {
            freeAtNanos = now;
        }
        return Watermark.Reach.presumed(TimeUnit.NANOSECONDS.toMillis(now - freeAtNanos));
    }

    @Override
    public boolean isStranded() {
        return engine.hasFailed();
    }
}
