package hushcount.client;

import hushcount.env.Environment;
import hushcount.wire.Verdicts;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;

/**
 * Completes the callers' futures away from the engine's thread, since their callbacks may block, and may send more. Waking
 * a thread costs as much as hundreds of events, so one thread takes all that a step has finished. Only what it leaves
 * until the next step gets threads of its own.
 */
final class Deliveries {
    private final Environment env;
    private final Set<CountDownLatch> undelivered = ConcurrentHashMap.newKeySet();
    private final Set<CountDownLatch> sentByCallbacks = Collections.synchronizedSet(new HashSet<>());
    private final Set<Thread> delivering = ConcurrentHashMap.newKeySet();
    private final Queue<Runnable> handedOut = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> finished = new ConcurrentLinkedQueue<>();

    Deliveries(Environment env) {
        this.env = env;
    }

    /** The caller's future for a submission's result. */
    CompletableFuture<Verdicts> of(CompletableFuture<Verdicts> result) {
        CompletableFuture<Verdicts> verdicts = new CompletableFuture<>();
        CountDownLatch delivered = new CountDownLatch(1);
        undelivered.add(delivered);
        if (delivering.contains(Thread.currentThread())) {
            sentByCallbacks.add(delivered);
        }
        var unused = result.whenComplete((judged, error) -> finished.add(() -> {
            delivering.add(Thread.currentThread());
            if (error == null) {
                verdicts.complete(judged);
            } else {
                verdicts.completeExceptionally(error);
            }
            delivering.remove(Thread.currentThread());
            sentByCallbacks.remove(delivered);
            undelivered.remove(delivered);
            delivered.countDown();
        }));
        return verdicts;
    }

    /** Whether {@link #step} must be called again soon. */
    boolean isBusy() {
        return !handedOut.isEmpty();
    }

    void step() {
        spawnEach(handedOut);
        if (!finished.isEmpty()) {
            for (Runnable next = finished.poll(); next != null; next = finished.poll()) {
                handedOut.add(next);
            }
            env.spawn(this::deliverInTurn);
        }
    }

    /** For when no step will follow. */
    void finish() {
        spawnEach(handedOut);
        spawnEach(finished);
    }

    /** Waits until the callbacks on all that was sent before have returned. */
    void await() throws InterruptedException {
        for (CountDownLatch delivery : List.copyOf(undelivered)) {
            delivery.await();
        }
    }

    /** Also waits for what those callbacks send, and so on. */
    void awaitWithSequels() throws InterruptedException {
        await();
        while (!sentByCallbacks.isEmpty()) {
            for (CountDownLatch delivery : List.copyOf(sentByCallbacks)) {
                delivery.await();
            }
        }
    }

    private void spawnEach(Queue<Runnable> deliveries) {
        for (Runnable next = deliveries.poll(); next != null; next = deliveries.poll()) {
            env.spawn(next);
        }
    }

    private void deliverInTurn() {
        for (Runnable next = handedOut.poll(); next != null; next = handedOut.poll()) {
            next.run();
        }
    }
}
