package hushcount.server.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Whether one run of a replica may still act. Once it has ended, it sends, acknowledges and applies nothing. */
public final class Health {
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private volatile boolean ended;
    private volatile long canvassedNanos = System.nanoTime();

    public boolean isUp() {
        return !ended;
    }

    public void end() {
        ended = true;
    }

    public void fail(Throwable cause) {
        failure.compareAndSet(null, cause);
        end();
    }

    /** Notes that the replica asks for votes, or has no need to. */
    public void canvassed() {
        canvassedNanos = System.nanoTime();
    }

    public boolean hasCanvassedWithin(Duration time) {
        return System.nanoTime() - canvassedNanos < time.toNanos();
    }

    public void check() throws IOException {
        if (ended) {
            Throwable cause = failure.get();
            throw cause == null ? new IOException("the replica is stopping") : new IOException(cause.toString(), cause);
        }
    }
}
