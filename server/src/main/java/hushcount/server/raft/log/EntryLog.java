package hushcount.server.raft.log;

import static org.apache.ratis.proto.RaftProtos.LogEntryProto.LogEntryBodyCase.STATEMACHINELOGENTRY;

import hushcount.env.Environment;
import hushcount.server.raft.Health;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.log.EntryIndex.Slot;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.HeapShares;
import hushcount.server.store.SystemCalls;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.metrics.RaftLogMetrics;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The log that Ratis runs on, in place of its own. It writes past the page cache, lets go of an entry's bytes as soon as
 * they are used, and deletes old segments without holding up new entries.
 */
public final class EntryLog extends RaftLogBase {
    private static final RaftLogMetrics NO_METRICS = _ -> {};
    private static final long MOST_CACHED_BYTES = 16 << 20;

    /** Of the whole process, since they share its heap. */
    private static final AtomicInteger OPEN_LOGS = new AtomicInteger();

    private final RaftServer.Division division;
    private final ReplicaFiles replicaFiles;
    private final EntryIndex index;
    private final DiskQueue disk;
    private final Object voteLock = new Object();
    private boolean released;

    /** The files must be recovered. Runs {@code synced} whenever the flush index has moved. */
    public EntryLog(
            RaftServer.Division division,
            ReplicaFiles files,
            Tuning tuning,
            Executor pool,
            Health health,
            Runnable synced) {
        RaftProperties properties = division.getRaftServer().getProperties();
        super(division.getMemberId(), () -> files.snapshotLabel().position().getIndex(), properties);
        this.division = division;
        this.replicaFiles = files;
        OPEN_LOGS.incrementAndGet();
        this.index = new EntryIndex(getSnapshotIndex());
        this.disk = new DiskQueue(files.log(), tuning, pool, health, () -> {
            synced.run();
            index.evictBefore(firstNeeded(), mostCachedBytes());
        });
    }

    @Override
    protected void openImpl(long snapshotIndex, Consumer<LogEntryProto> reader) throws IOException {
        disk.runNow(writer -> {
            for (LogSegment segment : replicaFiles.log().segments()) {
                writer.adopt(segment, (entry, place) -> {
                    Slot slot = index.add(entry, place.length());
                    slot.place = place;
                    synced(slot);
                    emptyCache();
                    reader.accept(entry);
                });
            }
        });
    }

    @Override
    public long getStartIndex() {
        return index.first();
    }

    @Override
    public long getNextIndex() {
        return index.next();
    }

    @Override
    public long getFlushIndex() {
        return index.syncedIndex();
    }

    @Override
    public @Nullable TermIndex getTermIndex(long at) {
        return positionOf(index.get(at));
    }

    @Override
    public @Nullable TermIndex getLastEntryTermIndex() {
        return positionOf(index.last());
    }

    public @Nullable TermIndex lastEvenIfClosed() {
        Slot last = index.last();
        return last == null ? null : last.header.getTermIndex();
    }

    /**
     * For a run that has ended: its last entry, leaving out the proposals that it cannot have acknowledged to anyone. Those are the ones
     * that it has not synced, and the ones that it made as the leader of that term and did not commit. A later leader can commit
     * those only with a later entry, which other members then hold.
     */
    public TermIndex lastAcknowledged(long ledTerm) {
        long synced = index.syncedIndex();
        long committed = getLastCommittedIndex();
        return index.between(Math.min(synced, committed), index.next()).reversed().stream()
                .map(slot -> slot.header)
                .filter(entry -> entry.getLogEntryBodyCase() != STATEMACHINELOGENTRY
                        || (entry.getIndex() <= synced
                                && (entry.getTerm() != ledTerm || entry.getIndex() <= committed)))
                .map(LogEntryHeader::getTermIndex)
                .findFirst()
                .orElse(replicaFiles.snapshotLabel().position());
    }

    @Override
    public LogEntryHeader[] getEntries(long from, long to) {
        return index.between(from, to).stream().map(slot -> slot.header).toArray(LogEntryHeader[]::new);
    }

    /** For Ratis, which passes every committed entry to the driver. A proposal that has left memory comes as an outline. */
    @Override
    public @Nullable LogEntryProto get(long at) throws RaftLogIOException {
        Slot slot = index.get(at);
        return slot != null && slot.cached == null && slot.header.getLogEntryBodyCase() == STATEMACHINELOGENTRY
                ? LogSegment.outline(slot.header.getTerm(), at)
                : read(at);
    }

    /** The whole entry if it is in memory, or else null. */
    public @Nullable LogEntryProto cached(long at) {
        Slot slot = index.get(at);
        return slot == null ? null : slot.cached;
    }

    /** Without a leader, entries that await their commit would stay in memory after their keys are destroyed. */
    public void emptyCache() {
        index.evictBefore(Long.MAX_VALUE, 0);
    }

    /** Runs an action that appends entries, and then writes them on the same thread, unless another is writing already. */
    public <T> T appendAndWrite(CheckedSupplier<T, IOException> action) throws IOException {
        return disk.addAndDrain(action);
    }

    /** The whole entry, or null if the log does not hold it. */
    public @Nullable LogEntryProto read(long at) throws RaftLogIOException {
        checkLogState();
        return readEvenIfClosed(at);
    }

    /** Each entry is read by itself, so damage to the others does no harm. Works after the log is closed. */
    public List<LogEntryProto> entriesAfter(LogSegment segment, long after) throws RaftLogIOException {
        List<LogEntryProto> entries = new ArrayList<>();
        for (long at = after + 1; at <= segment.last(); at++) {
            entries.add(Objects.requireNonNull(readEvenIfClosed(at), "a synced entry"));
        }
        return entries;
    }

    private @Nullable LogEntryProto readEvenIfClosed(long at) throws RaftLogIOException {
        Slot slot = index.get(at);
        LogEntryProto cached = slot == null ? null : slot.cached;
        if (slot == null || cached != null) {
            return cached;
        }
        try {
            LogWriter.Place place = slot.place;
            return place == null ? null : place.read(at);
        } catch (IOException e) {
            if (slot.equals(index.get(at))) {
                if (e instanceof DamagedFileException || e instanceof NoSuchFileException) {
                    replicaFiles.suspectDamage();
                }
                throw new RaftLogIOException(e);
            }
            return null; // purged or truncated meanwhile
        }
    }

    /** Throws if a segment with synced entries is missing or, if it reads them all, one of those is damaged on the disk. */
    public void checkStored(boolean readsAll) throws IOException {
        long last = index.syncedIndex();
        long checkedThrough = -1;
        for (long at = index.first(); at <= last; at++) {
            Slot slot = index.get(at);
            LogWriter.Place place = slot != null && slot.synced.isDone() ? slot.place : null;
            try {
                if (place != null && at > checkedThrough) {
                    LogSegment segment = place.checkSegment();
                    checkedThrough = segment.last();
                    if (readsAll) {
                        SystemCalls.dropFromCache(segment.file());
                    }
                }
                if (place != null && readsAll) {
                    var _ = place.read(at);
                }
            } catch (IOException e) {
                if (Objects.equals(slot, index.get(at))) {
                    throw e;
                }
            }
            if (!readsAll) {
                at = Math.clamp(checkedThrough, at, last);
            }
        }
    }

    @Override
    protected CompletableFuture<Long> appendEntryImpl(LogEntryProto entry, @Nullable TransactionContext unused) {
        checkLogState();
        try (var _ = writeLock()) {
            validateLogEntry(entry);
            Slot slot = index.add(entry, entry.getSerializedSize());
            disk.add(writer -> slot.place = writer.write(entry), () -> synced(slot));
            return slot.synced;
        }
    }

    /** An entry that came before is not written again, but its future still waits for the disk. */
    @Override
    protected List<CompletableFuture<Long>> appendImpl(List<LogEntryProto> entries) {
        List<CompletableFuture<Long>> synced = new ArrayList<>();
        try (var _ = writeLock()) {
            for (LogEntryProto entry : entries) {
                Slot held = index.get(entry.getIndex());
                if (held != null && held.header.getTerm() == entry.getTerm()) {
                    synced.add(held.synced);
                    continue;
                }
                if (held != null) {
                    synced.add(truncateImpl(entry.getIndex()));
                }
                synced.add(appendEntryImpl(EntryBytes.withOwnArray(entry), null));
            }
        }
        return synced;
    }

    @Override
    protected CompletableFuture<Long> truncateImpl(long from) {
        checkLogState();
        var done = new CompletableFuture<Long>();
        try (var _ = writeLock()) {
            index.removeFrom(from);
            disk.add(writer -> writer.truncate(from), () -> done.complete(from));
        }
        return done;
    }

    /** About the bytes of the entries that it holds after one index and up to another. */
    public long weightBetween(long after, long through) {
        return index.weightBetween(after, through);
    }

    public long weightThrough(long last) {
        return index.weightThrough(last);
    }

    public boolean diskHangs(Duration longest) {
        return disk.hangs(longest);
    }

    /** Ends the open segment, so that it can be deleted. Returns an index that no entry written so far is beyond. */
    public long closeSegment() throws IOException {
        disk.runNow(LogWriter::closeSegment);
        return index.next() - 1;
    }

    /** Deletes the closed segments that end by that entry and that the snapshot covers, on the caller's thread. */
    public void purgeThrough(long last) throws IOException {
        updateSnapshotIndexFromStateMachine();
        List<LogSegment> covered = new ArrayList<>();
        disk.runNow(writer -> covered.addAll(writer.takeThrough(Math.min(last, getSnapshotIndex()))));
        if (!covered.isEmpty()) {
            index.removeThrough(covered.getLast().last());
        }
        for (LogSegment segment : covered) {
            segment.delete();
        }
    }

    @Override
    public void persistMetadata(RaftStorageMetadata metadata) throws IOException {
        synchronized (voteLock) {
            // Ratis's close does not wait for an election or a vote that is under way.
            if (released) {
                throw new IOException("the log is closed");
            }
            division.getRaftStorage().getMetadataFile().persist(metadata);
        }
    }

    @Override
    public RaftStorageMetadata loadMetadata() throws IOException {
        return division.getRaftStorage().getMetadataFile().getMetadata();
    }

    @Override
    public RaftLogMetrics getRaftLogMetrics() {
        return NO_METRICS;
    }

    @Override
    public void close() throws IOException {
        super.close();
        releaseFiles();
    }

    /** Returns once the files will not be touched again. */
    public void releaseFiles() throws IOException {
        synchronized (voteLock) {
            if (!released) {
                OPEN_LOGS.decrementAndGet();
            }
            released = true;
        }
        disk.close();
    }

    // Only Ratis's own appender and snapshots use these.

    @Override
    public EntryWithData getEntryWithData(long at) throws RaftLogIOException {
        return newEntryWithData(Objects.requireNonNull(read(at)), null);
    }

    @Override
    protected CompletableFuture<Long> purgeImpl(long through) {
        throw new UnsupportedOperationException("the snapshotter purges the log");
    }

    @Override
    public CompletableFuture<Long> onSnapshotInstalled(long snapshotIndex) {
        throw new UnsupportedOperationException("a replica restarts to install a snapshot");
    }

    private void synced(Slot slot) {
        index.noteSynced(slot);
        slot.synced.complete(slot.header.getIndex());
    }

    private static long mostCachedBytes() {
        long ofAllLogs = new HeapShares(Environment.SYSTEM.maxHeapBytes()).cachedEntries();
        return Math.min(MOST_CACHED_BYTES, ofAllLogs / Math.max(1, OPEN_LOGS.get()));
    }

    /** The first entry that the machine or a follower still waits for. */
    private long firstNeeded() {
        long needed = division.getInfo().getLastAppliedIndex() + 1;
        for (long next : Objects.requireNonNullElse(division.getInfo().getFollowerNextIndices(), new long[0])) {
            needed = Math.min(needed, next);
        }
        return needed;
    }

    private @Nullable TermIndex positionOf(@Nullable Slot slot) {
        checkLogState();
        return slot == null ? null : slot.header.getTermIndex();
    }
}
