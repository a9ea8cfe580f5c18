package hushcount.server.control.witness;

import hushcount.server.settings.StoreAddress;
import java.util.concurrent.CompletableFuture;

/** The object store, as the controller sees it: a record of releases that no rollback of the nodes' disks takes back. */
public interface OutsideWitness {
    /** The newest minute of which the store knows that the cluster agreed on its release; 0 if none. It must not block. */
    CompletableFuture<Integer> newestMinute(StoreAddress store);
}
