package hushcount.wire;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The one timer thread of all connections. Each task gets its own virtual thread, so none delays another. */
final class Timers {
    private static final ScheduledThreadPoolExecutor TIMER = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("rpc-timer").daemon().factory());

    static {
        TIMER.setRemoveOnCancelPolicy(true);
    }

    private Timers() {}

    static Future<?> after(long nanos, Runnable task) {
        return TIMER.schedule(() -> Thread.startVirtualThread(task), nanos, TimeUnit.NANOSECONDS);
    }
}
