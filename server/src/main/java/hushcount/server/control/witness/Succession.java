package hushcount.server.control.witness;

import hushcount.server.settings.StoreAddress;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.StoreWriter;
import hushcount.server.view.View;
import java.io.IOException;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** What the object store has told a leader about a successor: another run of the cluster, which has taken the folder over. */
public final class Succession {
    public static final class ReplacedException extends IOException {
        public static final String REASON =
                "another run of this cluster has taken its folder over, so this one must stop";
        private static final long serialVersionUID = 1;

        public ReplacedException() {
            super(REASON);
        }
    }

    public interface Witness extends OutsideWitness {
        /** Whether the writer has had the store's folder, and another has taken it over. It must not block. */
        CompletableFuture<Boolean> hasSuccessor(StoreAddress store, StoreWriter writer);
    }

    private record Tenure(
            @Nullable StoreAddress store, @Nullable StoreWriter writer) {
        static Tenure of(View view) {
            StoreSettings store = view.schedule().store();
            return new Tenure(
                    store == null ? null : store.address(), view.schedule().writer());
        }
    }

    private final Witness witness;
    private final MarkWait.Marker marker;
    private volatile @Nullable Tenure ended;

    public Succession(Witness witness, MarkWait.Marker marker) {
        this.witness = witness;
        this.marker = marker;
    }

    /** Taking the folder back changes the writer, and so ends this. */
    public boolean hasReplaced(View view) {
        return Tenure.of(view).equals(ended);
    }

    /** As {@link OutsideWitness#newestMinute}, but it fails for a replaced cluster. That would take its successor's marks for a rollback. */
    public CompletableFuture<Integer> newestMinute(StoreAddress store, View view) {
        StoreWriter writer = view.schedule().writer();
        return noting(
                view,
                witness.newestMinute(store)
                        .thenCompose(minute -> writer == null
                                ? CompletableFuture.completedFuture(minute)
                                : witness.hasSuccessor(store, writer)
                                        .thenCompose(has -> has
                                                ? CompletableFuture.failedFuture(new ReplacedException())
                                                : CompletableFuture.completedFuture(minute))));
    }

    /** As {@link MarkWait.Marker#mark}. */
    public CompletableFuture<OptionalInt> mark(View view) {
        return noting(view, marker.mark(view));
    }

    private <T> CompletableFuture<T> noting(View view, CompletableFuture<T> answer) {
        return answer.whenComplete((_, failure) -> {
            if ((failure instanceof CompletionException ? failure.getCause() : failure) instanceof ReplacedException) {
                ended = Tenure.of(view);
            } else if (failure == null && hasReplaced(view)) {
                ended = null;
            }
        });
    }
}
