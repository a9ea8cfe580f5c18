package hushcount.rpc;

import hushcount.rpc.HandshakeQueue.Stage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Runs the arithmetic of one link's TLS handshake on threads that do nothing else. On virtual threads, hundreds of
 * handshakes would stand in front of every time-out and every connection of our own.
 */
final class Handshake {
    /** Must not wait for the peer. */
    interface Step<T> {
        T run() throws IOException;
    }

    private final HandshakeQueue queue;
    private Stage stage;
    private boolean abandoned;
    private @Nullable FutureTask<?> pending;

    Handshake(HandshakeQueue queue, boolean serving) {
        this.queue = queue;
        stage = serving ? Stage.ANSWERING : Stage.DIALLING;
    }

    /** Blocks until the step has had its turn, or the handshake is abandoned. */
    <T> T compute(Step<T> step) throws IOException {
        try {
            return enqueue(step).get();
        } catch (CancellationException e) {
            throw new ClosedChannelException();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
        }
    }

    /** Spends nothing more on it. */
    synchronized void abandon() {
        abandoned = true;
        if (pending != null && pending.cancel(false)) {
            queue.remove(pending);
        }
    }

    private synchronized <T> FutureTask<T> enqueue(Step<T> step) throws ClosedChannelException {
        if (abandoned) {
            throw new ClosedChannelException();
        }
        FutureTask<T> turn = new FutureTask<>(step::run);
        pending = turn;
        queue.add(stage, turn);
        stage = Stage.BEGUN;
        return turn;
    }
}
