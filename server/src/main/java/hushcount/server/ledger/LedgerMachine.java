package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.leader.Proposer;
import hushcount.server.ledger.legacy.LedgerFile;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Image;
import hushcount.server.ledger.state.Ledger;
import hushcount.server.ledger.state.Standing;
import hushcount.server.raft.Replica;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.server.store.Directories;
import hushcount.server.store.Manifest;
import hushcount.server.store.Scratch;
import hushcount.server.view.Origin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Joins a {@link Ledger} to Raft and the disk. A snapshot is its image in one file, and links to the outbox's files. */
final class LedgerMachine implements ShardMachine {
    /** What the machine needs of its node. It holds its lock while it calls these. */
    interface Surroundings extends SnapshotRoom {
        void chunkAdded();

        /** Without the lock. */
        void mayLead();

        /** Without the lock. Whether a load of about that size may begin. Its room is kept until it has ended. */
        boolean admitsLoad(int shard, long bytes);

        void loadEnded(int shard);

        /** The standing shows a new seal, whose sum a release waits for. */
        void sealed();

        /** The log and the last snapshot hold listeners whose day is over, or who went to a child. */
        void listenersDropped(int shard);

        /** Takes over a directory with the first snapshot of a new shard, durably, and the same state in memory. */
        void childBorn(int child, Path snapshot, Ledger state) throws IOException;

        /** Without the lock. Whether that snapshot, or a later one of the child, is safe on this node's disk. */
        boolean holdsChild(int child) throws IOException;

        /** Gives that state away, if it is still there. */
        Optional<Ledger> claimFirstState(int child);
    }

    private final Genesis genesis;
    private final Origin origin;
    private final int shard;
    private final Path directory;
    /** For archived ids. All shards share it, since a child takes over files from its parent. */
    private final Scratch scratch;

    private final Surroundings surroundings;
    private final Outbox outbox;
    /** Takes a fold's rows, which no counter may see. */
    private final Outbox foldedRows;
    /** Fair, so that entries and the pieces of a snapshot take turns. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private final Condition imageMoved = lock.newCondition();
    private final long mostUndoBytes;
    private final SplitCopier halves;

    private @Nullable Ledger ledger;
    private @Nullable Image unfinished;
    private boolean filesHaveChildsListeners;
    private volatile @Nullable Standing standing;
    private volatile long listenerBytes;
    private volatile long archivedBytes;
    private volatile long heldArchiveBytes;
    private volatile long fenceFloor;
    private volatile int firstKeptDay;
    private volatile boolean storesOnly;
    /** Without the archived ids, since what those need depends on the disk. */
    private volatile long putOffBytes;

    private volatile long putOffArchivedBytes;
    private volatile boolean lacksDisk;
    private volatile SplitCopier.Phase splitPhase = SplitCopier.Phase.IDLE;

    /** @param mostUndoBytes the heap that events may take while a snapshot is being written, or a half copied */
    LedgerMachine(
            Environment env,
            Genesis genesis,
            Origin origin,
            int shard,
            Path directory,
            Scratch scratch,
            Surroundings surroundings,
            long mostUndoBytes) {
        this.mostUndoBytes = mostUndoBytes;
        this.genesis = genesis;
        this.origin = origin;
        this.shard = shard;
        this.directory = directory;
        this.scratch = scratch;
        this.surroundings = surroundings;
        this.outbox = new Outbox(env, directory.resolve("outbox"));
        this.foldedRows = new Outbox(env, directory.resolve("fold"));
        this.halves = new SplitCopier(genesis, scratch, directory.resolve("child"), surroundings, mostUndoBytes);
    }

    @Override
    public Proposer.Log logOn(Replica replica) {
        return Proposer.Log.ofEvents(replica);
    }

    @Override
    public boolean beginsAt(Origin other) {
        return origin.firstMinute() == other.firstMinute();
    }

    @Override
    public Outbox outbox() {
        return outbox;
    }

    @Override
    public @Nullable Standing standing() {
        return standing;
    }

    @Override
    public long fenceFloor() {
        return fenceFloor;
    }

    @Override
    public long neededBytes() {
        return listenerBytes;
    }

    @Override
    public boolean isWarmingUp() {
        return false;
    }

    @Override
    public boolean isBehind() {
        return false;
    }

    @Override
    public long listenerBytes() {
        return listenerBytes;
    }

    @Override
    public long imageBytes() {
        return listenerBytes - heldArchiveBytes + archivedBytes;
    }

    SplitCopier.Phase splitPhase() {
        return splitPhase;
    }

    /** Begins to copy out the listeners of the next child, unless that is under way. */
    void prepareSplit() {
        try (var _ = takeTurn()) {
            if (ledger != null) {
                halves.beginLeaving(ledger);
            }
        }
    }

    void callOffSplit() throws IOException {
        try (var _ = takeTurn()) {
            halves.dropLeaving();
        }
    }

    /** Asks for a snapshot without the last child's listeners, if that is still to do. */
    void forgetChildsListeners() {
        try (var _ = takeTurn()) {
            if (filesHaveChildsListeners) {
                filesHaveChildsListeners = false;
                surroundings.listenersDropped(shard);
            }
        }
    }

    /** Takes one short step of a split's copying. Returns whether there may be more. */
    boolean copySome() {
        try (var _ = takeTurn()) {
            return halves.stepLeaving() || halves.phase() == SplitCopier.Phase.COPYING;
        }
    }

    /** Takes one short step that frees memory, as entries do too. Returns whether there may be more. */
    boolean tidySome() {
        try (var _ = takeTurn()) {
            if (ledger == null) {
                return false;
            }
            boolean stepped = ledger.tidy();
            publish(ledger);
            return stepped;
        }
    }

    @Override
    public byte[] apply(long index, byte[] entry) throws IOException {
        try (var _ = takeTurn()) {
            while (unfinished != null && unfinished.isOvertaken(mostUndoBytes, 0)) {
                imageMoved.awaitUninterruptibly();
            }
            Ledger.Effects effects = current().apply(Entry.decode(entry));
            try (var _ = effects.split()) {
                for (Chunk chunk : effects.chunks()) {
                    outbox.append(chunk);
                    surroundings.chunkAdded();
                }
                publish(current());
                if (effects.chunks().stream().anyMatch(chunk -> chunk.header().isSeal())) {
                    surroundings.sealed();
                }
                halves.follow(entry, effects);
                filesHaveChildsListeners |= effects.split() != null;
            }
            if (effects.forgotDay()) {
                surroundings.listenersDropped(shard);
            }
            return Entry.encodeAnswer(effects.verdicts());
        }
    }

    @Override
    public Remainder snapshot(Path snapshot) throws IOException {
        try (var _ = takeTurn()) {
            dropUnfinished();
            List<Path> inherited = outbox.linkInto(snapshot);
            Image image = current().image();
            unfinished = image;
            long archived = current().archivedBytes();
            return () -> {
                write(image, snapshot);
                ArchivedBytes.write(snapshot, archived);
                // A failure restarts the replica, which then finds its last snapshot damaged and is refilled.
                for (Path file : inherited) {
                    Manifest.verifyVouched(file);
                }
            };
        }
    }

    @Override
    public void restore(Path snapshot) throws IOException {
        try (var _ = takeTurn()) {
            dropState();
            Ledger restored = load(snapshot);
            ledger = restored;
            outbox.restart(restored.end(), snapshot);
            publish(restored);
            endLoad();
        }
    }

    /** A shard that was split from another stays without state until it gets a snapshot. */
    @Override
    public void reset() throws IOException {
        try (var _ = takeTurn()) {
            close();
            ledger = firstState().orElse(null);
            if (ledger != null) {
                outbox.restart(ledger.end(), null);
                publish(ledger);
            }
        }
    }

    @Override
    public void keepFrom(int day) {
        firstKeptDay = day;
    }

    @Override
    public boolean holdsOverdue(Optional<Path> snapshot) throws IOException {
        int day = firstKeptDay;
        return Minutes.day(origin.firstMinute()) < day
                && (snapshot.isEmpty()
                        || LedgerFile.standingIn(LedgerFile.in(snapshot.get())).firstKeptDay() < day);
    }

    /** The outbox stays, since its rows are committed and counters may still need them. */
    @Override
    public void fold(Optional<Path> snapshot, Entries entries, Path into) throws IOException {
        if (!mayLoad(snapshot)) {
            throw new IOException("it lacks the memory to erase its listeners");
        }
        List<Integer> seeded;
        try (var _ = takeTurn()) {
            seeded = ledger == null ? List.of() : ledger.standing().children();
            dropLedger();
        }
        try (Ledger folded = snapshot.isPresent()
                        ? load(snapshot.get())
                        : firstState().orElseThrow();
                Outbox rows = foldedRows) {
            rows.restart(folded.end(), snapshot.orElse(null));
            entries.forEach(entry -> {
                Ledger.Effects effects = folded.apply(Entry.decode(entry));
                try (Ledger.Split split = effects.split()) {
                    // The split may not be committed, so a fold cannot seed its child.
                    if (split != null && !seeded.contains(split.child()) && !surroundings.holdsChild(split.child())) {
                        throw new IOException("it cannot erase its listeners, since its log holds an unfinished split");
                    }
                }
                for (Chunk chunk : effects.chunks()) {
                    rows.append(chunk);
                }
            });
            folded.forgetBefore(firstKeptDay);
            var _ = rows.linkInto(into);
            write(folded.image(), into);
            ArchivedBytes.write(into, folded.archivedBytes());
        } finally {
            endLoad();
        }
    }

    private Optional<Ledger> firstState() {
        return origin.shards().stream()
                .filter(first -> first.id() == shard)
                .findFirst()
                .map(first -> Ledger.empty(genesis, scratch, origin, first));
    }

    void setStoresOnly(boolean storesOnly) {
        this.storesOnly = storesOnly;
        if (storesOnly) {
            putOffBytes = 0;
        }
    }

    /** The memory that a load waits for; 0 if none does. */
    long putOffBytes() {
        long bytes = putOffBytes;
        return bytes == 0 ? 0 : bytes + scratch.overflowOf(putOffArchivedBytes);
    }

    /** Has its state dropped soon, and waits for the memory to load as much again. */
    void giveUp() {
        putOff(listenerBytes - heldArchiveBytes, archivedBytes);
    }

    void takeUp() {
        putOffBytes = 0;
    }

    private void putOff(long bytes, long archived) {
        putOffArchivedBytes = archived;
        putOffBytes = Math.max(1, bytes);
    }

    @Override
    public boolean mayLoad(Optional<Path> snapshot) throws IOException {
        // If the file is missing, the restore finds the damage.
        Optional<Path> file = snapshot.map(LedgerFile::in).filter(Files::exists);
        long archived = file.isPresent() ? ArchivedBytes.read(snapshot.orElseThrow()) : 0;
        long bytes = file.isPresent() ? Math.max(0, Files.size(file.get()) - archived) : 0;
        if (putOffBytes == 0) {
            // The load first drops the state that is here, with its files.
            long overflow = scratch.expect(this, Math.max(0, archived - (archivedBytes - heldArchiveBytes)));
            if (!surroundings.admitsLoad(shard, bytes + overflow - listenerBytes)) {
                scratch.expectNothing(this);
                putOff(bytes, archived);
            }
        }
        return putOffBytes == 0;
    }

    @Override
    public boolean mayCopy(long bytes, long replacedBytes) {
        lacksDisk = !surroundings.admitsCopy(shard, bytes, replacedBytes);
        return !lacksDisk;
    }

    @Override
    public void copyEnded() {
        surroundings.copyEnded(shard);
    }

    @Override
    public boolean lacksDisk() {
        return lacksDisk;
    }

    @Override
    public boolean storesOnly() {
        return storesOnly || putOffBytes > 0;
    }

    @Override
    public void mayLead() {
        surroundings.mayLead();
    }

    /** Without an outbox, the copy sends counters to the others. */
    @Override
    public void unload() throws IOException {
        close();
    }

    @Override
    public void close() throws IOException {
        try {
            dropState();
        } finally {
            endLoad();
        }
    }

    private void endLoad() {
        scratch.expectNothing(this);
        surroundings.loadEnded(shard);
    }

    private void dropState() throws IOException {
        try (var _ = takeTurn()) {
            dropLedger();
            outbox.close();
            Directories.deleteTree(directory);
        }
    }

    private void dropLedger() throws IOException {
        standing = null;
        listenerBytes = 0;
        archivedBytes = 0;
        heldArchiveBytes = 0;
        dropUnfinished();
        halves.dropLeaving();
        if (ledger != null) {
            ledger.close();
            ledger = null;
        }
    }

    private Ledger current() throws IOException {
        if (ledger == null) {
            throw new IOException("ledger " + shard + " has no state here");
        }
        return ledger;
    }

    private void publish(Ledger changed) {
        listenerBytes = changed.listenerBytes();
        archivedBytes = changed.archivedBytes();
        heldArchiveBytes = changed.heldArchiveBytes();
        fenceFloor = changed.fenceFloor();
        standing = changed.standing();
    }

    private void dropUnfinished() {
        if (unfinished != null) {
            unfinished.close();
            imageMoved.signalAll();
            unfinished = null;
        }
    }

    private Ledger load(Path snapshot) throws IOException {
        Path file = LedgerFile.in(snapshot);
        Optional<Ledger> inMemory =
                file.endsWith(LedgerFile.SEED) ? surroundings.claimFirstState(shard) : Optional.empty();
        return inMemory.isPresent() ? inMemory.get() : LedgerFile.read(genesis, scratch, file);
    }

    private void write(Image image, Path snapshot) throws IOException {
        try (var out = new LedgerFile(snapshot.resolve(LedgerFile.IMAGE))) {
            for (byte[] piece = next(image); piece != null; piece = next(image)) {
                out.add(piece);
            }
            out.commit();
        } finally {
            try (var _ = takeTurn()) {
                image.close();
                imageMoved.signalAll();
            }
        }
    }

    private byte @Nullable [] next(Image image) {
        try (var _ = takeTurn()) {
            imageMoved.signalAll();
            return image.next();
        }
    }

    private interface Turn extends AutoCloseable {
        @Override
        void close();
    }

    /** The end of a turn shows other threads how far it has taken a split. */
    @SuppressWarnings("LockNotBeforeTry") // The caller's try-with-resources unlocks.
    private Turn takeTurn() {
        lock.lock();
        return () -> {
            splitPhase = halves.phase();
            lock.unlock();
        };
    }
}
