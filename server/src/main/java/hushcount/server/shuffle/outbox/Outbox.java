package hushcount.server.shuffle.outbox;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's chunks, kept until the counters hold them durably. At least the latest two segments are in memory, where counters
 * that keep up read them. The directory is scratch space: every start fills it from a snapshot and the log.
 *
 * <p>Thread-safe. Changes hold the outbox's lock, and may wait for the disk with it. Reads never take it.
 */
public final class Outbox implements AutoCloseable {
    /** While releases flow, a snapshot has about as many rows as the outbox. */
    private static final int BACKLOG_FACTOR = 4;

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
     * @param shares one for each counter shard that was wanted; none unless chunks followed the cursor
     */
    public record Reading(Relation relation, Cursor next, int child, List<Share> shares) {}

    private final Path directory;
    private @Nullable ChunkSegment writing;
    private final SegmentMemory memory;
    private final SaveTimer saveTimer;

    private boolean isTrimmedSinceSnapshot;
    private volatile long bytesAwaitingTrim;
    private long bytesOnlyInSnapshot;

    private int firstMinuteOnlyInSnapshot = Integer.MAX_VALUE;
    private int firstRetainedMinute;
    private int askedInMinute;
    private int checkedInMinute;
    private long checkedSeq = -1;

    private volatile Chain chain = new Chain(new TreeMap<>(), null, new MinuteSums());
    private volatile @Nullable DamagedFileException damage;

    /** What a read works from, so that a trim or a restart meanwhile can fail it but not mislead it. Never changed. */
    private record Chain(
            NavigableMap<Long, ChunkSegment> segments,
            @Nullable Cursor end,
            MinuteSums sums) {
        Relation relationOf(Cursor cursor) throws IOException {
            if (end == null || end.equals(cursor)) {
                return end == null ? Relation.AHEAD : Relation.AT_END;
            }
            if (cursor.seq() >= end.seq()) {
                return end.mayLeadTo(cursor) ? Relation.AHEAD : Relation.DIVERGED;
            }
            Map.Entry<Long, ChunkSegment> holder = segments.floorEntry(cursor.seq());
            if (holder == null) {
                return Relation.TRIMMED;
            }
            return holder.getValue().read(cursor.seq()).header().from().equals(cursor)
                    ? Relation.BEHIND
                    : Relation.DIVERGED;
        }

        Reading read(Cursor from, int[] counterShards, int enoughBytes) throws IOException {
            List<ChunkSegment.Stored> chunks = new ArrayList<>();
            int bytes = 0;
            Chunk.Header last;
            do {
                long seq = from.seq() + chunks.size();
                chunks.add(segmentOf(seq).read(seq));
                last = chunks.getLast().header();
                for (int shard : counterShards) {
                    bytes += last.length(shard);
                }
            } while (!last.isSeal() && !last.next().equals(end) && bytes < enoughBytes);

            List<Share> shares = new ArrayList<>(counterShards.length);
            for (int shard : counterShards) {
                long sum = SliceSums.ofWay(shard, from, last.next(), last.child());
                List<SliceBytes> slices = new ArrayList<>();
                for (ChunkSegment.Stored chunk : chunks) {
                    if (chunk.header().length(shard) > 0) {
                        slices.add(segmentOf(chunk.header().from().seq()).slice(chunk, shard));
                        sum += chunk.header().sumOf(shard);
                    }
                }
                shares.add(new Share(sum, slices));
            }
            return new Reading(Relation.BEHIND, last.next(), last.child(), shares);
        }

        private ChunkSegment segmentOf(long seq) {
            return segments.floorEntry(seq).getValue();
        }
    }

    public Outbox(Environment env, Path directory) {
        this.directory = directory;
        saveTimer = new SaveTimer(env::nanoTime);
        memory = new SegmentMemory(save -> env.threads("outbox-saver", Urgency.BULK)
                .newThread(() -> saveTimer.time(save))
                .start());
    }

    /** Whether a snapshot's file holds chunks, whose headers and slices are checked as they are read. */
    public static boolean isSegment(Path file) {
        return file.toString().endsWith(ChunkSegment.SUFFIX);
    }

    /** Drops everything, and goes on from a cursor. The chunks before it are those of the sealed snapshot, if one is given. */
    public synchronized void restart(Cursor at, @Nullable Path snapshot) throws IOException {
        close();
        Files.createDirectories(directory);
        NavigableMap<Long, ChunkSegment> segments = new TreeMap<>();
        MinuteSums sums = new MinuteSums();
        try {
            for (Manifest.Entry found : snapshot == null ? List.<Manifest.Entry>of() : Manifest.entriesOf(snapshot)) {
                if (isSegment(found.file())) {
                    ChunkSegment segment = ChunkSegment.open(directory, found, sums);
                    segments.put(segment.firstSeq(), segment);
                }
            }
        } finally {
            // So that closing finds them after a failure too.
            chain = new Chain(segments, null, sums);
        }
        chain = new Chain(segments, at, sums);
    }

    /** The cursor after the last chunk; null while the outbox is closed. */
    public @Nullable Cursor end() {
        return chain.end();
    }

    /** Empty unless that minute is sealed here. */
    public Optional<MinuteSums> sumsThrough(int minute) {
        Chain known = chain;
        return known.end() != null && known.end().sealedMinute() >= minute
                ? Optional.of(known.sums())
                : Optional.empty();
    }

    public long bytes() {
        return chain.segments().values().stream().mapToLong(ChunkSegment::bytes).sum();
    }

    /** Without the newest segment, which a quiet shard keeps long after its rows are counted. */
    public long waitingBytes() {
        return Math.max(0, bytes() - SegmentMemory.SEGMENT_BYTES);
    }

    /** Also fails once a reader has found damage, so that the replica starts again and makes or fetches the file anew. */
    public synchronized void append(Chunk chunk) throws IOException {
        throwIfDamaged();
        if (!chunk.header().from().equals(end())) {
            throw new IllegalStateException("a chunk from " + chunk.header().from() + " does not follow " + end());
        }
        byte[] head = ChunkSegment.headOf(chunk);
        int length = head.length + chunk.body().length;
        NavigableMap<Long, ChunkSegment> segments = chain.segments();
        if (writing == null || !writing.hasRoomFor(length)) {
            endSegment();
            writing =
                    ChunkSegment.create(directory, chunk.header().from().seq()).fillingIn(memory.take(length));
            segments = new TreeMap<>(segments);
            segments.put(chunk.header().from().seq(), writing);
        }
        writing.append(head, chunk);
        chain.sums().add(chunk.header());
        chain = new Chain(segments, chunk.header().next(), chain.sums());
    }

    /**
     * Hard-links every chunk into a snapshot. Those files never change again.
     *
     * @return what must follow before the snapshot is sealed. Only that waits for the disk, and chunks may be added meanwhile.
     */
    public synchronized LinkedSegments linkInto(Path snapshot) throws IOException {
        throwIfDamaged();
        endSegment();
        memory.saveAll();
        isTrimmedSinceSnapshot = false;
        noteHeldBytes();
        bytesOnlyInSnapshot = 0;
        firstMinuteOnlyInSnapshot = Integer.MAX_VALUE;
        var linked = new LinkedSegments(snapshot, List.copyOf(chain.segments().values()), dueForCheck());
        for (ChunkSegment segment : chain.segments().values()) {
            segment.linkInto(snapshot);
        }
        return linked;
    }

    /**
     * Files that pass from one snapshot to the next have had time to rot. They take turns to be read, one in a minute, since a
     * busy shard has a gigabyte of them and a snapshot every few seconds.
     */
    private @Nullable ChunkSegment dueForCheck() {
        Cursor end = chain.end();
        if (end == null || end.openMinute() == checkedInMinute) {
            return null;
        }
        ChunkSegment next = Stream.of(chain.segments().tailMap(checkedSeq, false), chain.segments())
                .flatMap(segments -> segments.values().stream())
                .filter(ChunkSegment::isInSnapshot)
                .findFirst()
                .orElse(null);
        if (next != null) {
            checkedInMinute = end.openMinute();
            checkedSeq = next.firstSeq();
        }
        return next;
    }

    public boolean hasOverloadedDisk() {
        return saveTimer.wasOverloadedLately();
    }

    /** Lets so many bytes of rows stay in memory without a file, until a snapshot needs them. It starts with none. */
    public synchronized void holdUpTo(long bytes) throws IOException {
        memory.allow(bytes);
        noteHeldBytes();
    }

    /**
     * The rows that a snapshot would have to write now, and that the next trim is likely to take. From a trim until the next snapshot
     * it is 0, since no better time will come. Never waits.
     */
    public long bytesAwaitingTrim() {
        return bytesAwaitingTrim;
    }

    /** Earlier rows are past the retention. A quiet shard would go on filling their segment, which could not be trimmed. */
    public synchronized void retainFrom(int minute) {
        firstRetainedMinute = minute;
        if (writing != null && writing.firstMinute() < minute) {
            endSegment();
        }
    }

    /** Deletes the files that hold no rows after that minute. Those far back in the queue for the disk are left to a later call. */
    public synchronized void trimThrough(int minute) throws IOException {
        chain.sums().trimThrough(minute);
        List<ChunkSegment> needless = chain.segments().values().stream()
                .takeWhile(segment -> segment.lastMinute() <= minute && !segment.equals(writing))
                .takeWhile(segment -> !memory.isSlowToDelete(segment))
                .toList();
        if (needless.isEmpty()) {
            return;
        }
        memory.freeSpare();
        for (ChunkSegment oldest : needless) {
            chain = new Chain(
                    new TreeMap<>(chain.segments().tailMap(oldest.firstSeq(), false)), chain.end(), chain.sums());
            if (oldest.isInSnapshot()) {
                bytesOnlyInSnapshot += oldest.bytes();
                firstMinuteOnlyInSnapshot = Math.min(firstMinuteOnlyInSnapshot, oldest.firstMinute());
            }
            memory.delete(oldest);
        }
        isTrimmedSinceSnapshot = true;
        noteHeldBytes();
    }

    /**
     * Whether the last snapshot keeps a backlog of trimmed rows on the disk, far beyond what is usual, or any that have
     * expired. It says so once a minute, unless the disk is short: counters that catch up then need the room for their next step.
     *
     * @param costBytes what a new snapshot would write
     */
    public synchronized boolean asksForSnapshot(long costBytes, boolean diskIsShort) {
        if (diskIsShort && bytesOnlyInSnapshot > costBytes) {
            return true;
        }
        Cursor end = chain.end();
        boolean needed = snapshotHoldsExpiredRows()
                || bytesOnlyInSnapshot > SegmentMemory.SEGMENT_BYTES + costBytes + BACKLOG_FACTOR * bytes();
        if (end == null || end.openMinute() == askedInMinute || !needed) {
            return false;
        }
        askedInMinute = end.openMinute();
        return true;
    }

    public synchronized boolean snapshotHoldsExpiredRows() {
        return firstMinuteOnlyInSnapshot < firstRetainedMinute;
    }

    /** Whether a read from this cursor would wait for the disk. */
    public boolean isOnDisk(Cursor from) {
        Chain known = chain;
        Map.Entry<Long, ChunkSegment> holder = known.segments().floorEntry(from.seq());
        return holder != null
                && known.end() != null
                && from.seq() < known.end().seq()
                && !holder.getValue().isInMemory();
    }

    /** About how many bytes follow a cursor for so many counter shards; -1 if no chunk does. It reads one header. */
    public long bytesAfter(Cursor from, int counterShards) throws IOException {
        Chain known = chain;
        if (known.relationOf(from) != Relation.BEHIND) {
            return -1;
        }
        ChunkSegment first = known.segmentOf(from.seq());
        ChunkSegment.Stored chunk = first.read(from.seq());
        long bytes = -chunk.bodyPosition();
        for (ChunkSegment segment : known.segments().tailMap(first.firstSeq()).values()) {
            bytes += segment.bytes();
        }
        return bytes * counterShards / chunk.header().counterShards();
    }

    /** About what part of the rows after a cursor is for so many counter shards; 1 if no chunk follows it. */
    public double partAfter(Cursor from, int counterShards) throws IOException {
        Chain known = chain;
        return known.relationOf(from) == Relation.BEHIND
                ? (double) counterShards
                        / known.segmentOf(from.seq()).read(from.seq()).header().counterShards()
                : 1;
    }

    /** Gives the wanted slices of the chunks after a cursor. Stops after a seal, at the end, or at {@code enoughBytes}. */
    public Reading read(Cursor from, int[] counterShards, int enoughBytes) throws IOException {
        Chain known = chain;
        try {
            Relation relation = known.relationOf(from);
            return relation == Relation.BEHIND
                    ? known.read(from, counterShards, enoughBytes)
                    : new Reading(relation, from, 0, List.of());
        } catch (DamagedFileException e) {
            damage = e;
            throw e;
        }
    }

    public Relation relationOf(Cursor cursor) throws IOException {
        return chain.relationOf(cursor);
    }

    /** Deletes the files too. */
    @Override
    public synchronized void close() throws IOException {
        Chain closed = chain;
        chain = new Chain(new TreeMap<>(), null, new MinuteSums());
        writing = null;
        bytesOnlyInSnapshot = 0;
        firstMinuteOnlyInSnapshot = Integer.MAX_VALUE;
        memory.close();
        noteHeldBytes();
        for (ChunkSegment segment : closed.segments().values()) {
            segment.close();
        }
        damage = null;
        Directories.deleteTree(directory);
    }

    private void endSegment() {
        if (writing != null) {
            memory.add(writing);
            noteHeldBytes();
            writing = null;
        }
    }

    private void noteHeldBytes() {
        bytesAwaitingTrim = isTrimmedSinceSnapshot ? 0 : memory.heldBytes();
    }

    private void throwIfDamaged() throws DamagedFileException {
        DamagedFileException found = damage;
        if (found != null) {
            throw found;
        }
    }
}
