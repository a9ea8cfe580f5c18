package hushcount.server.raft;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Whether one run of a replica may still act. Once it has ended, it sends, acknowledges and applies nothing. */
final class Health {
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private volatile boolean ended;

    boolean isUp() {
        return !ended;
    }

    void end() {
        ended = true;
    }

    void fail(Throwable cause) {
        failure.compareAndSet(null, cause);
        end();
    }

    void check() throws IOException {
        if (ended) {
            Throwable cause = failure.get();
            throw cause == null ? new IOException("the replica is stopping") : new IOException(cause.toString(), cause);
        }
    }
}
