package hushcount.server.control;

import hushcount.server.admin.Refusal;
import hushcount.server.admin.Status;
import hushcount.server.settings.StoreAddress;
import hushcount.server.view.Day;
import java.util.List;

/** What the leader's node knows of the object store, into which it backs the cluster up. */
public interface StoreNews {
    /** While the node starts. */
    StoreNews NONE = new StoreNews() {
        @Override
        public Status addTo(Status status) {
            return status;
        }

        @Override
        public void requireDaysIn(StoreAddress next, List<Day> days) {
            throw new Refusal(503, "The controller's leader is starting. Ask again.");
        }
    };

    Status addTo(Status status);

    /** Throws {@link Refusal} unless that store is known to have those days whole. It must not block. */
    void requireDaysIn(StoreAddress next, List<Day> days);
}
