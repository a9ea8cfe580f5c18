package hushcount.server.control.quorum;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Asks a group's nodes one question, and waits for most of them. */
public final class Quorum {
    private Quorum() {}

    /** The first answers of a majority. Fails once that cannot be had. */
    public static <T> CompletableFuture<List<T>> of(List<String> nodes, Function<String, CompletableFuture<T>> ask) {
        return of(nodes, nodes.size() / 2 + 1, ask);
    }

    /** The same for any number of answers. */
    static <T> CompletableFuture<List<T>> of(
            List<String> nodes, int needed, Function<String, CompletableFuture<T>> ask) {
        CompletableFuture<List<T>> result = new CompletableFuture<>();
        List<T> answers = new CopyOnWriteArrayList<>();
        AtomicInteger failures = new AtomicInteger();
        for (String node : nodes) {
            var _ = ask.apply(node).whenComplete((answer, failure) -> {
                if (failure == null) {
                    answers.add(answer);
                    if (answers.size() >= needed) {
                        result.complete(List.copyOf(answers));
                    }
                } else if (nodes.size() - failures.incrementAndGet() < needed) {
                    result.completeExceptionally(failure);
                }
            });
        }
        return result;
    }
}
