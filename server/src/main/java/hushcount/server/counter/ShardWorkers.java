package hushcount.server.counter;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Shares work on many shards between the caller's thread and a few more, if the machine has cores for them. */
final class ShardWorkers implements AutoCloseable {
    /** Waking a thread costs tens of microseconds, so short work is not shared. */
    private static final long ALONE_NANOS = 3_000_000;

    private static final long UNHURRIED_ALONE_NANOS = 40_000_000;

    private final Environment env;
    private final int count;
    private final ExecutorService threads;

    interface FileWork<T> {
        void run(T item) throws IOException;
    }

    ShardWorkers(Environment env, String name, Urgency urgency, int most) {
        this.env = env;
        count = Math.min(most, env.processors());
        threads = env.pool(name, urgency, count);
    }

    /** Returns when all are done. */
    <T> void forEach(Collection<T> items, Consumer<T> action) {
        forEach(items, ALONE_NANOS, action);
    }

    /** The same for work that nobody waits for, which costs less on one core, with what it needs in that core's cache. */
    <T> void forEachUnhurried(Collection<T> items, Consumer<T> action) {
        forEach(items, UNHURRIED_ALONE_NANOS, action);
    }

    private <T> void forEach(Collection<T> items, long aloneNanos, Consumer<T> action) {
        Queue<T> left = new ConcurrentLinkedQueue<>(items);
        long started = env.nanoTime();
        while (!left.isEmpty() && env.nanoTime() - started < aloneNanos) {
            action.accept(left.remove());
        }
        Runnable lane = () -> {
            for (T item = left.poll(); item != null; item = left.poll()) {
                action.accept(item);
            }
        };
        List<CompletableFuture<Void>> others = new ArrayList<>();
        for (int i = 1; i < Math.min(count, left.size()); i++) {
            others.add(CompletableFuture.runAsync(lane, threads));
        }
        try {
            lane.run();
        } finally {
            others.forEach(CompletableFuture::join);
        }
    }

    /** Goes on after failures, and returns one of them unless the caller was interrupted. */
    <T> Optional<IOException> tryEach(Collection<T> items, FileWork<T> work) {
        AtomicReference<IOException> failure = new AtomicReference<>();
        forEach(items, item -> {
            try {
                work.run(item);
            } catch (IOException e) {
                failure.set(e);
            }
        });
        return Optional.ofNullable(failure.get())
                .filter(_ -> !Thread.currentThread().isInterrupted());
    }

    @Override
    public void close() {
        threads.shutdown();
    }
}
