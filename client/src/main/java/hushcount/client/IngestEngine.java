package hushcount.client;

import hushcount.env.Environment;
import hushcount.env.Signal;
import hushcount.env.Urgency;
import hushcount.wire.RouteTable;
import hushcount.wire.Verdicts;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Routes, batches and retries events over any {@link Transport}, in bounded memory. Safe for many threads. Programs
 * outside the cluster use {@link HushcountClient}, which adds the network.
 */
public final class IngestEngine implements AutoCloseable {
    private static final long IDLE_STEP_MILLIS = 5_000;

    private final Environment env;
    private final long startNanos;
    // Bounded by the memory limit, and by the one batch and few probes that each shard has in flight.
    private final BlockingQueue<Runnable> inbox = new LinkedBlockingQueue<>();
    private final Signal posted;
    private final Deliveries deliveries;
    private final Dispatcher dispatcher;
    private final BlockPool blocks;
    private final int memoryBytes;
    private final Semaphore memory;
    private final AtomicBoolean hasWaitedForMemory = new AtomicBoolean();
    private final Thread thread;
    private boolean stopped;
    private @Nullable IngestException failure;

    public IngestEngine(Environment env, Transport transport, RouteTable route, Limits limits) {
        this.env = env;
        startNanos = env.nanoTime();
        posted = new Signal(env);
        dispatcher = new Dispatcher(
                transport,
                route,
                limits,
                env.secureRandom().nextLong(),
                this::post,
                this::nowMillis,
                env::currentTimeMillis);
        deliveries = new Deliveries(env);
        blocks = new BlockPool(route.hasher());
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
        return dispatcher.shards().route().fields();
    }

    /** A buffer for {@link #fields}. If the cluster needs another before they are judged, its events get retry. */
    public EventBuffer newBuffer(int expectedEvents) {
        ShardIndex shards = dispatcher.shards();
        return new EventBuffer(shards, blocks, shards.route().fields(), true, expectedEvents);
    }

    /** A buffer for all the fields that the caller has. Only those that the cluster needs are sent. */
    public EventBuffer newBuffer(List<String> fields, int expectedEvents) {
        return new EventBuffer(dispatcher.shards(), blocks, List.copyOf(fields), false, expectedEvents);
    }

    /**
     * Waits until there is memory for the events, and returns their future verdicts.
     *
     * @throws IngestException if the engine has failed for good
     */
    public CompletableFuture<Verdicts> send(EventBuffer events) throws InterruptedException {
        EventBuffer.Contents contents = events.contents();
        // A buffer larger than the limit goes alone.
        int charge = (int) Math.min(memoryBytes, Submission.memoryBytes(contents));
        // Unlike acquire, tryAcquire would pass those who wait.
        if (memory.hasQueuedThreads() || !memory.tryAcquire(charge)) {
            hasWaitedForMemory.set(true);
            memory.acquire(charge);
        }
        return submit(events, contents, charge);
    }

    /** Whether a sender has had to wait for memory since the last call. */
    boolean takeWaitForMemory() {
        return hasWaitedForMemory.getAndSet(false) || memory.hasQueuedThreads();
    }

    /** Waits until all that was sent before has its verdicts, and the callbacks on them have returned. */
    public void flush() throws InterruptedException {
        deliveries.await();
    }

    /** Like {@link #flush}, but also waits for what the callbacks send. */
    void drain() throws InterruptedException {
        deliveries.awaitWithSequels();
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

    private synchronized CompletableFuture<Verdicts> submit(
            EventBuffer events, EventBuffer.Contents contents, int charge) {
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
        Submission submission = new Submission(contents, nowMillis(), charge, memory::release);
        events.watch(submission.verdicts);
        CompletableFuture<Verdicts> verdicts = deliveries.of(submission.result);
        post(() -> dispatcher.accept(submission, contents));
        return verdicts;
    }

    private void run() {
        try {
            while (true) {
                if (dispatcher.isIdle()) {
                    posted.await(Duration.ofMillis(deliveries.isBusy() ? StepPace.USUAL_MILLIS : IDLE_STEP_MILLIS));
                } else {
                    env.sleep(Duration.ofMillis(dispatcher.nextSleepMillis()));
                }
                runInbox();
                if (memory.hasQueuedThreads()) {
                    dispatcher.stopGathering();
                }
                dispatcher.step();
                deliveries.step();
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
        // One by one, so that a task that fails leaves the others for stop.
        for (int left = inbox.size(); left > 0; left--) {
            inbox.remove().run();
        }
    }

    private void stop(@Nullable IngestException cause) {
        synchronized (this) {
            stopped = true;
            failure = cause;
        }
        runInbox();
        dispatcher.stop(cause);
        deliveries.finish();
    }

    private long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(env.nanoTime() - startNanos);
    }
}
