package hushcount.env;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Wakes the one thread that waits on it. Raised while nobody waits, it ends the next wait at once. */
public final class Signal {
    private final Environment env;
    private final AtomicBoolean raised = new AtomicBoolean();
    private volatile @Nullable Thread waiter;

    public Signal(Environment env) {
        this.env = env;
    }

    /** Any thread may call this. */
    public void raise() {
        if (!raised.getAndSet(true)) {
            LockSupport.unpark(waiter);
        }
    }

    /** Lowers the signal, or returns false if it was not raised in time. */
    public boolean await(Duration time) throws InterruptedException {
        long deadlineNanos = env.nanoTime() + time.toNanos();
        waiter = Thread.currentThread();
        try {
            while (!Thread.interrupted()) {
                if (raised.getAndSet(false)) {
                    return true;
                }
                long leftNanos = deadlineNanos - env.nanoTime();
                if (leftNanos <= 0) {
                    return false;
                }
                env.parkNanos(leftNanos);
            }
            throw new InterruptedException();
        } finally {
            waiter = null;
        }
    }
}
