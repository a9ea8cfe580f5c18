package hushcount.bench.faults.load;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Starts tasks at a steady pace, each on its own thread, so that a node that hangs holds up no other request. */
public final class Chores implements AutoCloseable {
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final ExecutorService workers = Executors.newVirtualThreadPerTaskExecutor();
    private final Consumer<RuntimeException> onFailure;

    public Chores(Consumer<RuntimeException> onFailure) {
        this.onFailure = onFailure;
    }

    public void every(Duration period, int mostAtOnce, Runnable task) {
        Semaphore room = new Semaphore(mostAtOnce);
        Runnable guarded = () -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                onFailure.accept(e);
            } finally {
                room.release();
            }
        };
        var _ = timer.scheduleWithFixedDelay(
                () -> {
                    if (room.tryAcquire()) {
                        workers.execute(guarded);
                    }
                },
                0,
                period.toNanos(),
                TimeUnit.NANOSECONDS);
    }

    /** Waits for the tasks that have started. */
    @Override
    public void close() {
        timer.close();
        workers.close();
    }
}
