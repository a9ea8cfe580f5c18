package hushcount.wire;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs the arithmetic of one link's TLS handshake on threads that do nothing else. On virtual threads, hundreds of
 * handshakes would stand in front of every time-out and every connection of our own.
 *
 * <p>Our own handshakes and those that have begun go first. New callers wait, the newest first: in a storm the oldest
 * would give up halfway, and nobody would get through.
 */
final class Handshake {
    /** Must not wait for the peer. */
    interface Step<T> {
        T run() throws IOException;
    }

    private static final ThreadPoolExecutor SHARED =
            newThreads(Math.max(1, Runtime.getRuntime().availableProcessors() / 2));
    private static final AtomicLong ARRIVALS = new AtomicLong();

    private final ThreadPoolExecutor threads;
    private boolean newCaller;
    private boolean abandoned;
    private @Nullable Turn<?> pending;

    Handshake(boolean serving) {
        this(serving, SHARED);
    }

    Handshake(boolean serving, ThreadPoolExecutor threads) {
        this.newCaller = serving;
        this.threads = threads;
    }

    @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
    static ThreadPoolExecutor newThreads(int count) {
        // Below the event loops, which serve the connections that are open, and above work that nobody waits for.
        var factory = Thread.ofPlatform()
                .name("rpc-handshake-", 0)
                .priority(Thread.MAX_PRIORITY - 1)
                .daemon()
                .factory();
        var threads = new ThreadPoolExecutor(count, count, 1, TimeUnit.MINUTES, new PriorityBlockingQueue<>(), factory);
        threads.allowCoreThreadTimeOut(true);
        return threads;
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
            threads.remove(pending);
        }
    }

    private synchronized <T> Turn<T> enqueue(Step<T> step) throws ClosedChannelException {
        if (abandoned) {
            throw new ClosedChannelException();
        }
        long arrival = ARRIVALS.incrementAndGet();
        Turn<T> turn = new Turn<>(step, newCaller ? Long.MAX_VALUE - arrival : arrival);
        newCaller = false;
        pending = turn;
        threads.execute(turn);
        return turn;
    }

    private static final class Turn<T> extends FutureTask<T> implements Comparable<Turn<?>> {
        private final long place;

        Turn(Step<T> step, long place) {
            super(step::run);
            this.place = place;
        }

        @Override
        public int compareTo(Turn<?> other) {
            return Long.compare(place, other.place);
        }
    }
}
