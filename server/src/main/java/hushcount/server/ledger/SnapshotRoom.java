package hushcount.server.ledger;

import hushcount.server.store.DiskGuard;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps copied snapshots out of the disk's reserve, and out of each other's room. One that is no larger than the files it
 * replaces may borrow from the reserve, since only that frees them.
 */
final class SnapshotRoom {
    private final DiskGuard disk;
    private final Map<Integer, Long> reservedBytes = new HashMap<>();

    SnapshotRoom(DiskGuard disk) {
        this.disk = disk;
    }

    /** If it does, the bytes are reserved until {@link #release}. */
    synchronized boolean admits(int shard, long bytes, long replacedBytes) {
        release(shard);
        long others = reservedBytes.values().stream().mapToLong(Long::longValue).sum();
        // An eighth more is for the logs, which go on growing.
        boolean fits = others + bytes + bytes / 8 <= disk.freeBytes()
                && (bytes <= replacedBytes || others + bytes - replacedBytes <= disk.roomBytes());
        if (fits) {
            reservedBytes.put(shard, bytes);
        }
        return fits;
    }

    synchronized void release(int shard) {
        reservedBytes.remove(shard);
    }
}
