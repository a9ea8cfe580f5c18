package hushcount.rpc;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The one timer thread of all connections. Each task gets its own light thread, so none delays another. */
final class Timers {
    private static final ScheduledThreadPoolExecutor TIMER =
            new ScheduledThreadPoolExecutor(1, Urgency.BULK.daemons("rpc-timer"));

    static {
        TIMER.setRemoveOnCancelPolicy(true);
    }

    private Timers() {}

    static Future<?> after(long nanos, Runnable task) {
        return TIMER.schedule(() -> Environment.SYSTEM.spawn(task), nanos, TimeUnit.NANOSECONDS);
    }
}
