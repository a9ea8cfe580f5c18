package hushcount.server.shuffle.feed;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Minutes;
import hushcount.server.view.Worker;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The thread that owns one part of the feed. Its clocks only choose ways and moments, so a wrong one never costs rows. */
final class FeedThread implements Executor, AutoCloseable {
    static final long NEVER = Long.MAX_VALUE;

    private static final long LONGEST_REST_MILLIS = 60_000;

    private final Environment env;
    private final Worker worker;
    /** Holds a task for each open pull and each credit at most. */
    private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();

    /** @param step runs after every batch of tasks, and returns when it is due next */
    FeedThread(Environment env, String name, LongSupplier step) {
        this.env = env;
        worker = new Worker(env, name, Urgency.RELEASE, () -> {
            for (Runnable task = inbox.poll(); task != null; task = inbox.poll()) {
                task.run();
            }
            long dueAt = step.getAsLong();
            long now = now();
            return Duration.ofMillis(Math.clamp(dueAt, now, now + LONGEST_REST_MILLIS) - now);
        });
    }

    void start() {
        worker.start();
    }

    void wake() {
        worker.wake();
    }

    @Override
    public void execute(Runnable task) {
        inbox.add(task);
        worker.wake();
    }

    /** Milliseconds of a steady clock, as are all times in this package. */
    long now() {
        return TimeUnit.NANOSECONDS.toMillis(env.nanoTime());
    }

    /** By the machine's clock. */
    long untilMinuteEnds() {
        return Minutes.MILLIS - env.currentTimeMillis() % Minutes.MILLIS;
    }

    @Override
    public void close() {
        worker.close();
    }
}
