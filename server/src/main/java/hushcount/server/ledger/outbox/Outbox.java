package hushcount.server.ledger.outbox;

import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.HugePages;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A replica's chunks, kept until the counters hold them durably. The latest two segments are in memory, where counters
 * that keep up read them. The directory is scratch space: every start fills it from a snapshot and the log. Thread-safe.
 */
public final class Outbox implements AutoCloseable {
    private static final int SEGMENT_BYTES = 8 << 20;
    private static final int CACHED_HEADERS = 64;

    /** How a reader's cursor relates to this replica's chain. */
    public enum Relation {
        /** Chunks follow it. */
        BEHIND,
        AT_END,
        /** This replica has not come as far. */
        AHEAD,
        TRIMMED,
        DIVERGED
    }

    /**
     * The result of a read.
     *
     * @param relation of the cursor that it started from
     * @param next the cursor after what it read
     * @param child the shard that its seal split off, or 0
     */
    public record Reading(Relation relation, Cursor next, int child) {}

    private final Path directory;
    private final TreeMap<Long, ChunkSegment> segments = new TreeMap<>();
    private final LinkedHashMap<Long, ChunkSegment.Stored> headers = new LinkedHashMap<>();
    private @Nullable ChunkSegment writing;
    /** The segments that still have their memory, oldest first. */
    private final Deque<ChunkSegment> inMemory = new ArrayDeque<>();

    private volatile @Nullable Cursor end;
    private @Nullable DamagedFileException damage;

    public Outbox(Path directory) {
        this.directory = directory;
    }

    /** Drops everything, and goes on from a cursor. The chunks before it are those of the snapshot, if one is given. */
    public synchronized void restart(Cursor at, @Nullable Path snapshot) throws IOException {
        close();
        Files.createDirectories(directory);
        for (Path file : snapshot == null ? List.<Path>of() : Directories.list(snapshot)) {
            if (file.toString().endsWith(ChunkSegment.SUFFIX)) {
                ChunkSegment segment = ChunkSegment.open(Files.createLink(directory.resolve(file.getFileName()), file));
                segments.put(segment.firstSeq(), segment);
            }
        }
        end = at;
    }

    /** The cursor after the last chunk; null while the outbox is closed. Never waits. */
    public @Nullable Cursor end() {
        return end;
    }

    public synchronized long bytes() {
        return segments.values().stream().mapToLong(ChunkSegment::bytes).sum();
    }

    /** Also fails once a reader has found damage, so that the replica starts again and makes or fetches the file anew. */
    public synchronized void append(Chunk chunk) throws IOException {
        throwIfDamaged();
        byte[] head = ChunkSegment.headOf(chunk);
        int length = head.length + chunk.body().length;
        if (writing == null || !writing.hasRoomFor(length)) {
            endSegment();
            writing =
                    ChunkSegment.create(directory, chunk.header().from().seq()).fillingIn(memoryFor(length));
            segments.put(chunk.header().from().seq(), writing);
            inMemory.add(writing);
        }
        writing.append(head, chunk);
        end = chunk.header().next();
    }

    /** Hard-links every chunk into a snapshot. Those files never change again. */
    public synchronized void linkInto(Path snapshot) throws IOException {
        throwIfDamaged();
        endSegment();
        for (ChunkSegment segment : segments.values()) {
            segment.linkInto(snapshot);
        }
    }

    /** Deletes the files that hold no rows after that minute. */
    public synchronized void trimThrough(int minute) throws IOException {
        while (!segments.isEmpty()) {
            ChunkSegment oldest = segments.firstEntry().getValue();
            if (oldest.lastMinute() > minute || oldest.equals(writing)) {
                return;
            }
            segments.pollFirstEntry();
            inMemory.remove(oldest);
            oldest.delete();
        }
    }

    /**
     * Appends the wanted slices of the chunks after a cursor, each as its counter shard, its length and its bytes. Stops
     * after a seal, at the end, or once it has written {@code enoughBytes}.
     */
    public synchronized Reading read(Cursor from, int[] counterShards, int enoughBytes, ByteWriter out)
            throws IOException {
        try {
            Relation relation = relationOf(from);
            return relation == Relation.BEHIND
                    ? copy(from, counterShards, enoughBytes, out)
                    : new Reading(relation, from, 0);
        } catch (DamagedFileException e) {
            damage = e;
            throw e;
        }
    }

    public synchronized Relation relationOf(Cursor cursor) throws IOException {
        Cursor last = end;
        if (last == null || last.equals(cursor)) {
            return last == null ? Relation.AHEAD : Relation.AT_END;
        }
        if (cursor.seq() >= last.seq()) {
            boolean mayGetThere = cursor.seq() > last.seq() && cursor.sealedMinute() >= last.sealedMinute();
            return mayGetThere ? Relation.AHEAD : Relation.DIVERGED;
        }
        Map.Entry<Long, ChunkSegment> holder = segments.floorEntry(cursor.seq());
        if (holder == null) {
            return Relation.TRIMMED;
        }
        return stored(holder.getValue(), cursor.seq()).header().from().equals(cursor)
                ? Relation.BEHIND
                : Relation.DIVERGED;
    }

    private Reading copy(Cursor from, int[] counterShards, int enoughBytes, ByteWriter out) throws IOException {
        int limit = out.size() + enoughBytes;
        for (long seq = from.seq(); ; seq++) {
            ChunkSegment segment = segments.floorEntry(seq).getValue();
            ChunkSegment.Stored chunk = stored(segment, seq);
            Chunk.Header header = chunk.header();
            for (int shard : counterShards) {
                if (header.length(shard) > 0) {
                    segment.copySlice(chunk, shard, out.writeVarint(shard).writeVarint(header.length(shard)));
                }
            }
            if (header.isSeal() || header.next().equals(end) || out.size() >= limit) {
                return new Reading(Relation.BEHIND, header.next(), header.child());
            }
        }
    }

    /** Deletes the files too. */
    @Override
    public synchronized void close() throws IOException {
        end = null;
        writing = null;
        damage = null;
        headers.clear();
        inMemory.clear();
        List<ChunkSegment> open = new ArrayList<>(segments.values());
        segments.clear();
        for (ChunkSegment segment : open) {
            segment.close();
        }
        Directories.deleteTree(directory);
    }

    private void endSegment() {
        if (writing != null) {
            writing.save();
            writing = null;
        }
    }

    /** Reuses the older segment's memory, and so waits for a disk that has fallen two segments behind. */
    private HugePages memoryFor(int length) throws IOException {
        if (inMemory.size() > 1) {
            HugePages used = inMemory.removeFirst().leaveMemory();
            if (used.memory().byteSize() >= length) {
                return used;
            }
            used.close();
        }
        return new HugePages(Math.ceilDiv(length, SEGMENT_BYTES) * (long) SEGMENT_BYTES);
    }

    private ChunkSegment.Stored stored(ChunkSegment segment, long seq) throws IOException {
        ChunkSegment.Stored chunk = headers.get(seq);
        if (chunk == null) {
            chunk = segment.read(seq);
            headers.put(seq, chunk);
            if (headers.size() > CACHED_HEADERS) {
                headers.pollFirstEntry();
            }
        }
        return chunk;
    }

    private void throwIfDamaged() throws DamagedFileException {
        if (damage != null) {
            throw damage;
        }
    }
}
