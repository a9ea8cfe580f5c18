package hushcount.env;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Java 17 has no virtual threads. From Java 21 on, the jar's version of this class from src/main/java21 is used. */
final class LightThreads {
    private static final Executor POOL = Executors.newCachedThreadPool(Urgency.BULK.daemons("hushcount-task"));

    private LightThreads() {}

    static void start(Runnable task) {
        POOL.execute(task);
    }
}
