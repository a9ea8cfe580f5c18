package hushcount.server.control;

import hushcount.server.admin.Status;
import hushcount.server.settings.Settings;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the leader's node knows of the object store, into which it backs the cluster up. */
public interface StoreNews {
    StoreNews NONE = new StoreNews() {
        @Override
        public Status addTo(Status status) {
            return status;
        }

        @Override
        public CompletableFuture<Optional<String>> objectionTo(Settings next) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
    };

    Status addTo(Status status);

    /** Why those settings' store cannot take the present one's place, if it cannot. It must not block. */
    CompletableFuture<Optional<String>> objectionTo(Settings next);
}
