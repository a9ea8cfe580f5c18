package hushcount.server.control.link;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one read at a time. One that is under way began too early to serve a new caller, so callers share the next. */
final class SharedRounds<T> {
    private final Supplier<CompletableFuture<T>> round;
    private CompletableFuture<?> running = CompletableFuture.completedFuture(null);
    private @Nullable CompletableFuture<T> next;

    SharedRounds(Supplier<CompletableFuture<T>> round) {
        this.round = round;
    }

    CompletableFuture<T> read() {
        CompletableFuture<T> read = new CompletableFuture<>();
        CompletableFuture<?> before;
        synchronized (this) {
            if (next != null) {
                return next.copy();
            }
            next = read;
            before = running;
        }
        var _ = before.handle((_, _) -> true)
                .thenCompose(_ -> begin(read))
                .thenAccept(read::complete)
                .exceptionally(failure -> {
                    read.completeExceptionally(failure);
                    return null;
                });
        return read.copy();
    }

    private CompletableFuture<T> begin(CompletableFuture<T> read) {
        synchronized (this) {
            next = null;
            running = read;
        }
        return round.get();
    }
}
