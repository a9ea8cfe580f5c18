package hushcount.server.counter.serve;

import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.tally.History;
import hushcount.server.counter.tally.SpanTotals;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The most recently scanned releases. Published counts never change, so none is ever stale. */
final class ShardReleases {

    private static final long ENTRY_BYTES = 1024;

    private final LinkedHashMap<Name, Slot> recent = new LinkedHashMap<>(16, 0.75f, true);
    private final SpanTotals totals = new SpanTotals();
    private final RecentWaypoints waypoints;
    private final long mostBytes;
    private long bytes;

    /** The plan's fingerprint stands for the day. */
    private record Name(int shard, long fingerprint, int keyIndex, int minute, int since) {}

    private static final class Slot {
        @Nullable
        ShardRelease release;

        long bytes;
    }

    ShardReleases(long mostBytes, KeyHasher hasher) {
        waypoints = new RecentWaypoints(hasher);
        this.mostBytes = mostBytes;
    }

    ShardRelease get(int shard, History history, Scan scan) {
        Name name =
                new Name(shard, history.plan().fingerprint(), scan.filter().keyIndex(), scan.minute(), scan.since());
        Slot slot;
        synchronized (this) {
            slot = recent.computeIfAbsent(name, _ -> new Slot());
        }
        // Many nodes ask for a new release at once, and only the first works it out.
        synchronized (slot) {
            if (slot.release == null) {
                slot.release = new ShardRelease(shard, history, scan, totals, waypoints);
                admit(name, slot, ENTRY_BYTES + slot.release.heapBytes());
            }
            return slot.release;
        }
    }

    private synchronized void admit(Name name, Slot slot, long slotBytes) {
        if (slot.equals(recent.get(name))) {
            slot.bytes = slotBytes;
            bytes += slotBytes;
        }
        while (bytes > mostBytes) {
            bytes -= recent.pollFirstEntry().getValue().bytes;
        }
    }
}
