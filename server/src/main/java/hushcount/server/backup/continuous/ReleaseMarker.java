package hushcount.server.backup.continuous;

import hushcount.server.bucket.Bucket;
import hushcount.server.control.witness.MarkWait;
import hushcount.server.view.View;
import java.io.IOException;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Leaves an agreed release's mark in the store. The release waits for that, so it takes only two round trips: one to read the claims
 * and the marks side by side, and one to write. A cluster that does not have the folder, such as a rehearsal, goes on without a mark.
 */
record ReleaseMarker(Executor threads, Bucket.Opener buckets, FolderClaim claim, ReleaseMarks marks)
        implements MarkWait.Marker {
    @Override
    public CompletableFuture<OptionalInt> mark(View view) {
        CompletableFuture<Boolean> holds = inBackground(() -> claim.tryToHold(view, bucketOf(view)));
        return inBackground(() -> {
            OptionalInt forgotten = marks.forgottenIn(bucketOf(view), view);
            if (forgotten.isEmpty() && holds.join()) {
                marks.put(bucketOf(view), Objects.requireNonNull(view.progress().agreed()), view);
            }
            return forgotten;
        });
    }

    private Bucket bucketOf(View view) {
        return buckets.open(Objects.requireNonNull(view.schedule().store()).address());
    }

    private interface Request<T> {
        T send() throws IOException;
    }

    private <T> CompletableFuture<T> inBackground(Request<T> request) {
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
