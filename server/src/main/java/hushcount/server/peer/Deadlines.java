package hushcount.server.peer;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Time-outs for futures that are made for every message. {@code orTimeout} would wake its thread twice for each. */
public final class Deadlines {
    private static final ScheduledThreadPoolExecutor TIMER = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("deadlines").daemon().factory());

    static {
        TIMER.setRemoveOnCancelPolicy(true);
        // The thread is woken only for a task that comes before all others, so this one keeps it asleep.
        var _ = TIMER.scheduleWithFixedDelay(() -> {}, 0, 1, TimeUnit.SECONDS);
    }

    private Deadlines() {}

    /** Returns the future, which fails with a {@link TimeoutException} unless it completes in time. */
    public static <T> CompletableFuture<T> within(Duration time, CompletableFuture<T> future) {
        Future<?> alarm = TIMER.schedule(
                () -> future.completeExceptionally(new TimeoutException()), time.toNanos(), TimeUnit.NANOSECONDS);
        var _ = future.whenComplete((_, _) -> alarm.cancel(false));
        return future;
    }
}
