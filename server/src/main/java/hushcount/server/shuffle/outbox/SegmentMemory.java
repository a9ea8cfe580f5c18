package hushcount.server.shuffle.outbox;

import hushcount.server.store.HugePages;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Gives an outbox's segments their memory, and decides when the full ones are saved. The log holds the same rows, so a file is
 * needed only for a snapshot. Within an allowance, a full segment is therefore <i>held</i> unsaved, and most are trimmed before
 * they are ever written. The outbox's lock guards it.
 */
final class SegmentMemory implements AutoCloseable {
    static final int SEGMENT_BYTES = 8 << 20;

    private final Executor saver;
    // The oldest first. The saved ones still have their memory, and are older than all that are held.
    private final Deque<ChunkSegment> saved = new ArrayDeque<>();
    private final Deque<ChunkSegment> held = new ArrayDeque<>();
    /** Kept from one minute for the next, since the system must clear fresh pages. */
    private final Deque<HugePages> spare = new ArrayDeque<>();

    private CompletableFuture<?> lastSaving = CompletableFuture.completedFuture(0);
    private long allowedBytes;

    SegmentMemory(Executor saver) {
        this.saver = saver;
    }

    /** What the segments that are held would write. */
    long heldBytes() {
        return held.stream().mapToLong(ChunkSegment::bytes).sum();
    }

    /** Sets the memory for segments that are held, and gives back what is beyond it as soon as that is saved. Never waits. */
    void allow(long bytes) throws IOException {
        allowedBytes = bytes;
        saveAllBut(allowedSegments());
        while (saved.size() > 1 && saved.getFirst().isSaved()) {
            spare.add(saved.removeFirst().leaveMemory());
        }
        keepSpare(allowedSegments() - held.size());
    }

    /** Takes a segment that is no longer being filled. */
    void add(ChunkSegment full) {
        held.add(full);
        saveAllBut(allowedSegments());
    }

    void saveAll() {
        saveAllBut(0);
    }

    /** Without spare memory it reuses a saved segment's, and so waits for a disk that has fallen two segments behind. */
    HugePages take(int length) throws IOException {
        HugePages used =
                spare.isEmpty() && saved.size() > 1 ? saved.removeFirst().leaveMemory() : spare.poll();
        if (used != null && used.memory().byteSize() >= length) {
            return used;
        }
        if (used != null) {
            used.close();
        }
        return new HugePages(Math.ceilDiv(length, SEGMENT_BYTES) * (long) SEGMENT_BYTES);
    }

    /** Deleting a segment waits until it is saved, which takes seconds if many that were held are before it. */
    boolean isSlowToDelete(ChunkSegment full) {
        return full.isBeingSaved()
                && saved.stream().filter(ChunkSegment::isBeingSaved).count() > 2;
    }

    void delete(ChunkSegment full) throws IOException {
        saved.remove(full);
        held.remove(full);
        full.delete(spare::add);
        keepSpare(allowedSegments() - held.size());
    }

    /** Frees the memory that has not been needed since segments were last deleted. */
    void freeSpare() {
        keepSpare(0);
    }

    /** Forgets the segments, which the caller closes. It may be used again. */
    @Override
    public void close() {
        saved.clear();
        held.clear();
        freeSpare();
    }

    private long allowedSegments() {
        return allowedBytes / SEGMENT_BYTES;
    }

    /** One after another, since the log's syncs wait behind all writes that are under way. */
    private void saveAllBut(long newest) {
        while (held.size() > newest) {
            saved.add(held.removeFirst());
            lastSaving = saved.getLast().saveAfter(lastSaving, saver);
        }
    }

    private void keepSpare(long segments) {
        while (spare.size() > Math.max(0, segments)) {
            spare.removeLast().close();
        }
    }
}
