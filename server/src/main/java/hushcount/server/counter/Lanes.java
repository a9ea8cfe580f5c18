package hushcount.server.counter;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Shares work on many shards between the caller's thread and a few more, if the machine has cores for them. */
final class Lanes implements AutoCloseable {
    private final int count;
    private final ExecutorService threads;

    Lanes(String name, int most) {
        count = Math.min(most, Runtime.getRuntime().availableProcessors());
        threads = Executors.newFixedThreadPool(
                count, Thread.ofPlatform().daemon().name(name + "-", 1).factory());
    }

    /** Returns when all are done. */
    <T> void forEach(Collection<T> items, Consumer<T> action) {
        Queue<T> left = new ConcurrentLinkedQueue<>(items);
        Runnable lane = () -> {
            for (T item = left.poll(); item != null; item = left.poll()) {
                action.accept(item);
            }
        };
        List<CompletableFuture<Void>> others = new ArrayList<>();
        for (int i = 1; i < Math.min(count, items.size()); i++) {
            others.add(CompletableFuture.runAsync(lane, threads));
        }
        try {
            lane.run();
        } finally {
            others.forEach(CompletableFuture::join);
        }
    }

    @Override
    public void close() {
        threads.shutdown();
    }
}
