package hushcount.server.control;

import hushcount.server.admin.Refusal;
import hushcount.server.admin.Status;
import hushcount.server.control.witness.MarkWait;
import hushcount.server.settings.StoreAddress;
import hushcount.server.view.Day;
import hushcount.server.view.View;
import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** What the leader's node knows of the object store, into which it backs the cluster up. */
public interface StoreNews extends MarkWait.Marker {
    /** While the node starts. */
    StoreNews NONE = new StoreNews() {
        @Override
        public Status addTo(Status status) {
            return status;
        }

        @Override
        public CompletableFuture<OptionalInt> mark(View view) {
            return CompletableFuture.failedFuture(new IOException("the controller's leader is starting"));
        }

        @Override
        public boolean hasCheckedStart() {
            return false;
        }

        @Override
        public void requireDaysIn(StoreAddress next, List<Day> days) {
            throw new Refusal(503, "The controller's leader is starting. Ask again.");
        }
    };

    Status addTo(Status status);

    /** Whether this node has learnt since its start that the disks were not put back. It must not block. */
    boolean hasCheckedStart();

    /** Throws {@link Refusal} unless that store answers, and has those days whole. It must not block. */
    void requireDaysIn(StoreAddress next, List<Day> days);
}
