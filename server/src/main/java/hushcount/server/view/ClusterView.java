package hushcount.server.view;

import hushcount.env.Clock;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A node's link to the controller, as its ledger and counter see it. */
public interface ClusterView {
    /**
     * How old a view may be for a node to acknowledge events under it. The controller writes no shard's leader off sooner.
     */
    Duration LEASE = Duration.ofSeconds(30);

    /** Null until the controller has answered once. Versions only rise. */
    @Nullable
    View current();

    /** How long ago the controller is last known to have had nothing newer than {@link #current}. Ask this first. */
    Duration age();

    /**
     * The node may acknowledge no events under this version of the view or an older one, since the next may write its ledgers off.
     * 0 if the controller has never asked for that.
     */
    default long fencedVersion() {
        return 0;
    }

    /** The controller's last word. */
    default RowAllowance rowAllowance() {
        return RowAllowance.UNLIMITED;
    }

    /** Whether the view is new enough to let a token in, which may have been revoked since. */
    default boolean knowsTokens() {
        return age().compareTo(LEASE.multipliedBy(2)) < 0;
    }

    /** False until this node knows that the cluster has not started from disks that were put back, if a store can tell. */
    default boolean hasCheckedStart() {
        return true;
    }

    /** The real time, also on a test clock, by which tokens expire. One wrong clock must not decide that. */
    default RealTime realTime(Clock machine) {
        return RealTime.at(machine.currentTimeMillis());
    }

    /** The time that events go by: the real one, or that of a test cluster's clock. */
    default RealTime clusterTime(View view, Clock machine) {
        long testClock = view.progress().testClockMillis();
        return testClock == 0 ? realTime(machine) : RealTime.at(testClock);
    }

    /** Calls the listener after each change, on a thread that it must not block. */
    void onChange(Runnable listener);

    /** Sends this node's report now, instead of at the next heartbeat. Cheap, and calls are merged. */
    void reportSoon();
}
