package hushcount.server.view;

import org.jspecify.annotations.Nullable;

/** A node's link to the controller, as its ledger and counter see it. */
public interface ClusterView {
    /** Null until the controller has answered once. Versions only rise. */
    @Nullable
    View current();

    /** Calls the listener after each change, on a thread that it must not block. */
    void onChange(Runnable listener);

    /** Sends this node's report now, instead of at the next heartbeat. Cheap, and calls are merged. */
    void reportSoon();
}
