package hushcount.client;

import hushcount.env.Environment;
import hushcount.env.Signal;
import hushcount.env.Urgency;
import hushcount.wire.RouteTable;
import hushcount.wire.Verdicts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Routes, batches and retries events over any {@link Transport}, in bounded memory. Safe for many threads. Programs
 * outside the cluster use {@link HushcountClient}, which adds the network.
 */
public final class IngestEngine implements AutoCloseable {
    /** An event is held in its buffer and in its batch. */
    private static final int COPIES = 2;
    /** A verdict, and the way back to it from a batch. */
    private static final int TRACKING_BYTES_PER_EVENT = 13;

    private static final int TRACKING_BYTES_PER_BUFFER = 1024;
    /** While busy, the engine does not wake for each message: waking costs as much as hundreds of events. */
    static final long BUSY_STEP_MILLIS = 5;

    private static final long IDLE_STEP_MILLIS = 5_000;

    private final Environment env;
    private final long startNanos;
    // Bounded by the memory limit, and by the one batch and few probes that each shard has in flight.
    private final BlockingQueue<Runnable> inbox = new LinkedBlockingQueue<>();
    private final Signal posted;
    private final Set<CountDownLatch> deliveries = ConcurrentHashMap.newKeySet();
    private final Dispatcher dispatcher;
    private final int memoryBytes;
    private final Semaphore memory;
    private final Thread thread;
    private boolean stopped;
    private @Nullable IngestException failure;

    public IngestEngine(Environment env, Transport transport, RouteTable route, Limits limits) {
        this.env = env;
        startNanos = env.nanoTime();
        posted = new Signal(env);
        dispatcher =
                new Dispatcher(transport, route, limits, env.secureRandom().nextLong(), this::post, this::nowMillis);
        memoryBytes = limits.memoryBytes();
        memory = new Semaphore(memoryBytes, true);
        thread = env.threads("hushcount-client", Urgency.BULK).newThread(this::run);
        thread.start();
    }

    /** For a caller that learns of routes before the engine would. */
    public void follow(RouteTable route) {
        dispatcher.offer(route);
    }

    /** The fields that the cluster needs of every event, as far as the engine knows. */
    public List<String> fields() {
        return dispatcher.route().fields();
    }

    /** A buffer for {@link #fields}. If the cluster needs another before they are judged, its events get retry. */
    public EventBuffer newBuffer(int expectedEvents) {
        RouteTable route = dispatcher.route();
        return new EventBuffer(route.hasher(), route.fields(), true, expectedEvents);
    }

    /** A buffer for all the fields that the caller has. Only those that the cluster needs are sent. */
    public EventBuffer newBuffer(List<String> fields, int expectedEvents) {
        RouteTable route = dispatcher.route();
        List<String> all = Stream.concat(fields.stream(), route.fields().stream())
                .distinct()
                .toList();
        return new EventBuffer(route.hasher(), all, false, expectedEvents);
    }

    /**
     * Waits until there is memory for the events, and returns their future verdicts.
     *
     * @throws IngestException if the engine has failed for good
     */
    public CompletableFuture<Verdicts> send(EventBuffer events) throws InterruptedException {
        int charge = charge(events);
        memory.acquire(charge);
        return submit(events, charge);
    }

    /** Waits until all that was sent before has its verdicts, and the callbacks on them have returned. */
    public void flush() throws InterruptedException {
        for (CountDownLatch delivery : List.copyOf(deliveries)) {
            delivery.await();
        }
    }

    /** Whether an {@link IngestException} has ended it. */
    public synchronized boolean hasFailed() {
        return failure != null;
    }

    /** Stops at once. Events without a verdict get {@code retry}. */
    @Override
    public synchronized void close() {
        stopped = true;
        thread.interrupt();
    }

    /** A buffer larger than the limit goes alone. */
    private int charge(EventBuffer events) {
        long tracking = TRACKING_BYTES_PER_BUFFER + (long) TRACKING_BYTES_PER_EVENT * events.size();
        return (int) Math.min(memoryBytes, COPIES * events.memoryBytes() + tracking);
    }

    private synchronized CompletableFuture<Verdicts> submit(EventBuffer events, int charge) {
        try {
            if (failure != null) {
                throw new IngestException(String.valueOf(failure.getMessage()), failure);
            }
            if (stopped) {
                throw new IllegalStateException("the client is closed");
            }
            events.markSent();
        } catch (RuntimeException e) {
            memory.release(charge);
            throw e;
        }
        Submission submission = new Submission(events, nowMillis());
        CompletableFuture<Verdicts> verdicts = deliver(submission.result, charge);
        post(() -> dispatcher.accept(submission));
        return verdicts;
    }

    /** Callbacks run on a thread of their own, where they may block, and may send more. */
    private CompletableFuture<Verdicts> deliver(CompletableFuture<Verdicts> result, int charge) {
        CompletableFuture<Verdicts> verdicts = new CompletableFuture<>();
        CountDownLatch delivered = new CountDownLatch(1);
        deliveries.add(delivered);
        var unused = result.whenComplete((judged, error) -> env.spawn(() -> {
            memory.release(charge);
            if (error == null) {
                verdicts.complete(judged);
            } else {
                verdicts.completeExceptionally(error);
            }
            deliveries.remove(delivered);
            delivered.countDown();
        }));
        return verdicts;
    }

    private void run() {
        try {
            while (true) {
                if (dispatcher.isIdle()) {
                    posted.await(Duration.ofMillis(IDLE_STEP_MILLIS));
                } else {
                    env.sleep(Duration.ofMillis(BUSY_STEP_MILLIS));
                }
                runInbox();
                if (memory.hasQueuedThreads()) {
                    dispatcher.stopGathering();
                }
                dispatcher.step();
            }
        } catch (InterruptedException closed) {
            stop(null);
        } catch (IngestException e) {
            stop(e);
        } catch (RuntimeException | Error e) {
            stop(new IngestException("the client failed: " + e, e));
        }
    }

    private void post(Runnable task) {
        inbox.add(task);
        posted.raise();
    }

    private void runInbox() {
        List<Runnable> tasks = new ArrayList<>();
        inbox.drainTo(tasks);
        tasks.forEach(Runnable::run);
    }

    private void stop(@Nullable IngestException cause) {
        synchronized (this) {
            stopped = true;
            failure = cause;
        }
        runInbox();
        dispatcher.stop(cause);
    }

    private long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(env.nanoTime() - startNanos);
    }
}
