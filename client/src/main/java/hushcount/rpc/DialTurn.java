package hushcount.rpc;

import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One of a few places for opening a socket and preparing its first message. A process that needs hundreds of connections
 * thus starts them only as fast as it can compute, and the rest wait with no time-out running.
 */
final class DialTurn implements AutoCloseable {
    private static final Semaphore PLACES =
            new Semaphore(4 * Runtime.getRuntime().availableProcessors(), true);
    /** A peer that is far away or gone must not keep a place. */
    private static final Duration FOR_CONNECTING = Duration.ofMillis(25);

    private final AtomicBoolean held = new AtomicBoolean(true);
    private final Future<?> limit = Timers.after(FOR_CONNECTING.toNanos(), this::giveBack);

    private DialTurn() {}

    static DialTurn await() {
        PLACES.acquireUninterruptibly();
        return new DialTurn();
    }

    /** What remains depends on this process alone. */
    void connected() {
        limit.cancel(false);
    }

    @Override
    public void close() {
        limit.cancel(false);
        giveBack();
    }

    private void giveBack() {
        if (held.getAndSet(false)) {
            PLACES.release();
        }
    }
}
