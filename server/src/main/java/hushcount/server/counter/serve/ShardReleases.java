package hushcount.server.counter.serve;

import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.tally.History;
import hushcount.server.counter.tally.SpanTotals;
import hushcount.server.store.LruCache;
import org.jspecify.annotations.Nullable;

/** The most recently scanned releases. Published counts never change, so none is ever stale. */
final class ShardReleases {

    private static final long ENTRY_BYTES = 1024;

    private final LruCache<Name, Slot> recent;
    private final SpanTotals totals = new SpanTotals();
    private final RecentWaypoints waypoints;

    /** The plan's fingerprint stands for the day. */
    private record Name(int shard, long fingerprint, int keyIndex, int minute, int since) {}

    private static final class Slot {
        @Nullable
        ShardRelease release;
    }

    ShardReleases(long mostBytes, KeyHasher hasher) {
        waypoints = new RecentWaypoints(hasher);
        recent = new LruCache<>(mostBytes);
    }

    ShardRelease get(int shard, History history, Scan scan) {
        Name name =
                new Name(shard, history.plan().fingerprint(), scan.filter().keyIndex(), scan.minute(), scan.since());
        Slot slot = recent.getOrPut(name, new Slot(), ENTRY_BYTES);
        // Many nodes ask for a new release at once, and only the first works it out.
        synchronized (slot) {
            if (slot.release == null) {
                slot.release = new ShardRelease(shard, history, scan, totals, waypoints);
                recent.put(name, slot, ENTRY_BYTES + slot.release.heapBytes());
            }
            return slot.release;
        }
    }
}
