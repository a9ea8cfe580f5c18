package hushcount.server.backup.continuous;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A request to the store for a caller that must not block. */
interface StoreRequest<T> {
    T send() throws IOException;

    static <T> CompletableFuture<T> sendOn(Executor threads, StoreRequest<T> request) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        threads.execute(() -> {
            try {
                answer.complete(request.send());
            } catch (IOException | RuntimeException e) {
                answer.completeExceptionally(e);
            }
        });
        return answer;
    }
}
