package hushcount.server.raft.log;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.jspecify.annotations.Nullable;

/** What a log keeps in memory: a slot for each entry, and the bytes of the latest ones. Thread-safe. */
final class EntryIndex {

    /** An entry costs about this much heap and replay time, however small it is. */
    private static final int ENTRY_WEIGHT_BYTES = 1024;

    /** One entry. It has its place before it loses its cached bytes. */
    static final class Slot {
        final LogEntryHeader header;
        final CompletableFuture<Long> synced = new CompletableFuture<>();
        volatile @Nullable LogEntryProto cached;
        volatile LogWriter.@Nullable Place place;

        /** The weights of all the entries before this one, and with it, since the run began. */
        private final long weightBefore;

        private final long weightThrough;

        private Slot(LogEntryProto entry, long weightBefore, int bytes) {
            this.weightBefore = weightBefore;
            weightThrough = weightBefore + ENTRY_WEIGHT_BYTES + bytes;
            header = LogEntryHeader.valueOf(entry);
            cached = entry;
        }
    }

    private final List<Slot> slots = new ArrayList<>();
    private long first;
    private long firstCached;
    private long cachedBytes;
    private volatile long syncedIndex;

    /** An empty log that follows a snapshot. Its first entry may also lie within the snapshot. */
    EntryIndex(long snapshotIndex) {
        first = snapshotIndex + 1;
        firstCached = first;
        syncedIndex = snapshotIndex;
    }

    synchronized long first() {
        return first;
    }

    synchronized long next() {
        return first + slots.size();
    }

    long syncedIndex() {
        return syncedIndex;
    }

    synchronized @Nullable Slot get(long index) {
        return index < first || index >= next() ? null : slots.get((int) (index - first));
    }

    synchronized @Nullable Slot last() {
        return get(next() - 1);
    }

    /** The slots that exist from one index up to another, which is left out. */
    synchronized List<Slot> between(long from, long to) {
        int start = Math.clamp(from - first, 0, slots.size());
        return List.copyOf(slots.subList(start, Math.clamp(to - first, start, slots.size())));
    }

    /** About the bytes of the entries that exist after one index and up to another. */
    synchronized long weightBetween(long after, long through) {
        Slot oldest = get(Math.max(after + 1, first));
        Slot newest = get(Math.min(through, next() - 1));
        return oldest == null || newest == null ? 0 : Math.max(0, newest.weightThrough - oldest.weightBefore);
    }

    /** About the bytes of all entries up to that one, or up to the nearest that exists, from some fixed start. */
    synchronized long weightThrough(long index) {
        if (slots.isEmpty()) {
            return 0;
        }
        Slot slot = get(Math.min(index, next() - 1));
        return slot == null ? slots.getFirst().weightBefore : slot.weightThrough;
    }

    /** @param bytes of the whole entry, which may be given as an outline */
    synchronized Slot add(LogEntryProto entry, int bytes) {
        if (slots.isEmpty()) {
            first = entry.getIndex();
            firstCached = first;
        }
        slots.add(new Slot(entry, slots.isEmpty() ? 0 : slots.getLast().weightThrough, bytes));
        cachedBytes += entry.getSerializedSize();
        return slots.getLast();
    }

    /** A slot that was truncated while it was being written says nothing of the entry that has its index now. */
    synchronized void noteSynced(Slot slot) {
        if (slot.equals(get(slot.header.getIndex()))) {
            syncedIndex = slot.header.getIndex();
        }
    }

    /** Drops the bytes of synced entries before an index, and of more while too many are held. They are read back when needed. */
    synchronized void evictBefore(long index, long mostCachedBytes) {
        while (firstCached <= syncedIndex && (firstCached < index || cachedBytes > mostCachedBytes)) {
            uncache(get(firstCached++));
        }
    }

    synchronized void removeFrom(long index) {
        while (!slots.isEmpty() && next() > index) {
            uncache(slots.removeLast());
        }
        firstCached = Math.min(firstCached, next());
        syncedIndex = Math.min(syncedIndex, next() - 1);
    }

    synchronized void removeThrough(long index) {
        List<Slot> removed = slots.subList(0, Math.clamp(index + 1 - first, 0, slots.size()));
        removed.forEach(this::uncache);
        first += removed.size();
        firstCached = Math.max(firstCached, first);
        removed.clear();
    }

    private void uncache(@Nullable Slot slot) {
        LogEntryProto entry = slot == null ? null : slot.cached;
        if (slot != null && entry != null) {
            cachedBytes -= entry.getSerializedSize();
            slot.cached = null;
        }
    }
}
