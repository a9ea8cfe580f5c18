package hushcount.server.control.orders;

import hushcount.env.Clock;
import hushcount.server.control.reports.Silence;
import java.util.HashMap;
import java.util.Map;

/**
 * Who has had a fresh view from this node. That renews a node's lease, also if none of its reports arrives, so its silence does not
 * prove that it has stopped acknowledging events. Any thread may call it.
 */
public final class LeaseBook {
    private final Clock clock;
    private final Map<String, Long> renewedAtNanos = new HashMap<>();
    private final Map<String, Long> barredVersions = new HashMap<>();
    private final Map<Long, Long> suspensionSeenAtNanos = new HashMap<>();
    private long awaitedVersion;

    public LeaseBook(Clock clock) {
        this.clock = clock;
    }

    /** Returns the least version that the node may be told is the newest. */
    public synchronized long renew(String node) {
        renewedAtNanos.put(node, clock.nanoTime());
        long least = barredVersions.getOrDefault(node, 0L) + 1;
        awaitedVersion = Math.max(awaitedVersion, least);
        return least;
    }

    /** From now on the node's lease is renewed only with a later version. Returns whether it may still hold one. */
    synchronized boolean bar(String node, long version) {
        barredVersions.put(node, version);
        Long renewedAt = renewedAtNanos.get(node);
        return renewedAt != null && clock.nanoTime() - renewedAt <= Silence.LEASE_OUT_AFTER.toNanos();
    }

    /** Whether the leases are out that began before a logged suspension. It counts from when this node is first asked. */
    synchronized boolean hasOutlasted(long suspension) {
        long now = clock.nanoTime();
        return now - suspensionSeenAtNanos.computeIfAbsent(suspension, _ -> now) > Silence.LEASE_OUT_AFTER.toNanos();
    }

    /** Whether a barred node waits for the version after this one. */
    synchronized boolean isAwaitedAfter(long version) {
        return awaitedVersion == version + 1;
    }
}
