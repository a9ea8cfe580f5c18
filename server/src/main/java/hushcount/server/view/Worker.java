package hushcount.server.view;

import hushcount.env.Environment;
import hushcount.env.Signal;
import hushcount.env.Urgency;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that repeats one step, at the pace that the step asks for or sooner when woken. */
public final class Worker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
    private static final Duration AFTER_FAILURE = Duration.ofMillis(500);

    public interface Step {
        /** Returns how long to rest. After an exception, which is logged, the step runs again. */
        Duration run() throws IOException, InterruptedException;
    }

    private final Signal wakeUp;
    private final Thread thread;
    private volatile boolean closed;

    public Worker(Environment env, String name, Step step) {
        this(env, name, Urgency.BULK, step);
    }

    public Worker(Environment env, String name, Urgency urgency, Step step) {
        wakeUp = new Signal(env);
        thread = env.threads(name, urgency).newThread(() -> repeat(step));
    }

    public void start() {
        thread.start();
    }

    /** The processor time that the thread has used, while it lives. */
    public Duration cpuTime() {
        return Duration.ofNanos(Math.max(0, ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId())));
    }

    /** Runs the step once more as soon as it can. */
    public void wake() {
        wakeUp.raise();
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
    }

    private void repeat(Step step) {
        try {
            while (!closed) {
                Duration rest = AFTER_FAILURE;
                try {
                    rest = step.run();
                } catch (IOException | RuntimeException | Error e) {
                    // An error too, such as a failed read of a mapped file: a node without this thread would look well.
                    if (!closed) {
                        LOG.warn("A step of {} failed", Thread.currentThread().getName(), e);
                    }
                }
                wakeUp.await(rest);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
