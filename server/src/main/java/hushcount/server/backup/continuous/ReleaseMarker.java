package hushcount.server.backup.continuous;

import hushcount.server.backup.continuous.FolderClaim.Standing;
import hushcount.server.bucket.Bucket;
import hushcount.server.control.witness.MarkWait;
import hushcount.server.control.witness.Succession;
import hushcount.server.settings.StoreAddress;
import hushcount.server.view.Publication;
import hushcount.server.view.StoreWriter;
import hushcount.server.view.View;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Leaves an agreed release's mark in the store, which the release waits for. Only a declared rehearsal goes on without one. It takes three round
 * trips: to read the claims and the marks side by side, to write, and to read the claims again.
 *
 * <p>A writer looks for a successor after it has left its mark, and a successor looks for marks after it has left its claim. So at
 * least one of them sees the other, and they never both publish a minute.
 */
final class ReleaseMarker implements MarkWait.Marker {
    private record Tenure(StoreAddress store, @Nullable StoreWriter writer) {}

    private final Executor threads;
    private final Bucket.Opener buckets;
    private final FolderClaim claim;
    private final ReleaseMarks marks;
    private volatile @Nullable Tenure knownToBeClaimed;

    ReleaseMarker(Executor threads, Bucket.Opener buckets, FolderClaim claim, ReleaseMarks marks) {
        this.threads = threads;
        this.buckets = buckets;
        this.claim = claim;
        this.marks = marks;
    }

    @Override
    public CompletableFuture<OptionalInt> mark(View view) {
        Tenure tenure = new Tenure(addressOf(view), view.schedule().writer());
        boolean isClaimed = tenure.equals(knownToBeClaimed);
        CompletableFuture<Standing> standing =
                StoreRequest.sendOn(threads, () -> claim.tryToHold(view, bucketOf(view)));
        return StoreRequest.sendOn(threads, () -> {
            if (!isClaimed && standing.join() == Standing.WRITER) {
                knownToBeClaimed = tenure;
            }
            Optional<ReleaseMarks.Ahead> other =
                    marks.newestAheadOf(view, bucketOf(view)).filter(mark -> !marks.isOfAgreedRelease(mark, view));
            return switch (standing.join()) {
                case WRITER -> other.isPresent() ? minuteOf(other) : leaveMark(view);
                // The live cluster's marks run ahead of a rehearsal, and say nothing about it.
                case REHEARSAL ->
                    withoutMark(view, minuteOf(other.filter(mark -> ReleaseMarks.isByWriterOf(view, mark))));
                case REPLACED -> throw new Succession.ReplacedException();
            };
        });
    }

    /** A recovered cluster looks like a rehearsal, and its predecessor may yet return and publish the same minutes. */
    private static OptionalInt withoutMark(View view, OptionalInt forgotten) throws IOException {
        StoreWriter own = view.schedule().writer();
        if (forgotten.isPresent()
                || (own != null && own.rehearses())
                || view.topology().roster().level().admitsRelease6()) {
            return forgotten;
        }
        throw new IOException(
                "its folder belongs to another run of this cluster. Run `hushcount admin recover`, and order `take-over-store` or `rehearsal`");
    }

    private OptionalInt leaveMark(View view) throws IOException {
        Publication agreed = Objects.requireNonNull(view.progress().agreed());
        marks.put(bucketOf(view), agreed, view);
        if (claim.tryToHold(view, bucketOf(view)) != Standing.WRITER) {
            marks.putContested(bucketOf(view), agreed);
            throw new IOException("its folder changed hands while the mark was written");
        }
        return OptionalInt.empty();
    }

    private static OptionalInt minuteOf(Optional<ReleaseMarks.Ahead> mark) {
        return mark.stream().mapToInt(ReleaseMarks.Ahead::minute).findAny();
    }

    private static StoreAddress addressOf(View view) {
        return Objects.requireNonNull(view.schedule().store()).address();
    }

    private Bucket bucketOf(View view) {
        return buckets.open(addressOf(view));
    }
}
