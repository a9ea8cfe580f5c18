package hushcount.env;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a process gets from its machine, besides files and connections. Code that waits without a time limit may use any
 * lock, queue or future of the JDK. Every wait with a limit goes through here, since the JDK's own follow the real clock.
 */
public interface Environment extends Clock {
    @SuppressWarnings("ClassInitializationDeadlock") // Nothing else names that class, so it is never initialized first.
    Environment SYSTEM = new SystemEnvironment();

    /** The system property that gives a process only so many bytes of the real machine. */
    String MEMORY_PROPERTY = "hushcount.memory.bytes";

    /** A task that is yet to run. */
    interface Alarm {
        void cancel();
    }

    /** Makes daemon threads for lasting work. */
    ThreadFactory threads(String name, Urgency urgency);

    /** Runs a task that may block, on a light thread of its own. */
    void spawn(Runnable task);

    /** Runs a task after a delay, on a thread that all alarms share, so it must not block. */
    Alarm schedule(Duration delay, Runnable task);

    /** As {@link java.util.concurrent.locks.LockSupport#parkNanos(long)}. */
    void parkNanos(long nanos);

    /** For choices that need not be secret. Ask anew on each thread. */
    RandomGenerator random();

    SecureRandom secureRandom();

    int processors();

    long maxHeapBytes();

    /** The part of the machine's memory that is this process's: as a rule, all. */
    long memoryBytes();

    /** The memory that the system cannot take back from this process. */
    long residentBytes();

    /**
     * A clock that runs as fast as the processors are busy: with this process, the system, other programs, or the host's other
     * guests. Under a quota, it goes by the part of that which is used. Ask every few seconds.
     */
    long machineBusyNanos();

    /** The same without the machine's other programs. */
    long ownBusyNanos();

    /** Gives back the heap that only holds garbage. It takes a pause. */
    void collectGarbage();

    /** A fixed number of threads with an unbounded queue. */
    default ExecutorService pool(String name, Urgency urgency, int threads) {
        return Executors.newFixedThreadPool(threads, threads(name, urgency));
    }

    /** Runs each task after the delay, on a light thread of its own. */
    default Executor after(Duration delay) {
        return task -> schedule(delay, () -> spawn(task));
    }

    /** Returns the future, which fails with a {@link TimeoutException} unless it completes in time. */
    default <T extends @Nullable Object> CompletableFuture<T> within(Duration time, CompletableFuture<T> future) {
        return unlessDone(future, schedule(time, () -> future.completeExceptionally(new TimeoutException())));
    }

    /** Returns the future, which gets the fallback unless it completes in time. */
    default <T extends @Nullable Object> CompletableFuture<T> within(
            Duration time, CompletableFuture<T> future, @Nullable T fallback) {
        return unlessDone(future, schedule(time, () -> future.complete(fallback)));
    }

    default void sleep(Duration time) throws InterruptedException {
        new Signal(this).await(time);
    }

    /** Waits for a future, and leaves it as it is if the time runs out. */
    default <T extends @Nullable Object> T await(CompletableFuture<T> future, Duration time)
            throws InterruptedException, ExecutionException, TimeoutException {
        if (!future.isDone()) {
            Signal done = new Signal(this);
            var unused = future.whenComplete((result, failure) -> done.raise());
            if (!done.await(time)) {
                throw new TimeoutException();
            }
        }
        return future.get();
    }

    private static <T extends @Nullable Object> CompletableFuture<T> unlessDone(
            CompletableFuture<T> future, Alarm alarm) {
        var unused = future.whenComplete((result, failure) -> alarm.cancel());
        return future;
    }
}
