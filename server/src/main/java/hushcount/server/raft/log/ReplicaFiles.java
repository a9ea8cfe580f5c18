package hushcount.server.raft.log;

import hushcount.rpc.RpcException;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.raft.standing.IntactMark;
import hushcount.server.raft.standing.Successions;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.Manifest;
import hushcount.server.store.UnreadableFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.function.CheckedConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's directory.
 *
 * <pre>
 * snapshot-N/        the state through entry N
 * snapshot-N-fold-…  the same, as the package raft.fold explains; N may not be committed
 * UUID/current/      Ratis's log, term and vote
 * intact-N           the replica has caught up once, has noticed no loss since, and has synced N entries
 * erasing            the snapshot may have passed an entry that asked for an erasure, which is not finished
 * seed/              a first state, not yet adopted
 * draft/, incoming/  a snapshot being written, or being copied
 * replacement/       a sealed snapshot that is taking the place of one with the same name
 * fetched/           the state files of a copy that broke off
 * stopped            the replica stopped in order, with files that it had checked
 * damaged/           what failed its checks, kept until the replica has caught up again
 * </pre>
 */
public final class ReplicaFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaFiles.class);
    static final String SNAPSHOT = "snapshot-";

    private volatile boolean isFetching;

    private final Path directory;
    private final IntactMark mark;
    private final LogFiles log;
    private final LeftKeys leftKeys;
    private final StateFileCheck stateFileCheck;
    private volatile SnapshotLabel label = SnapshotLabel.NONE;
    private volatile boolean snapshotChecked;
    private volatile boolean suspect;
    /** Found while the replica ran, and left for the next recovery. */
    private volatile @Nullable DamagedFileException snapshotDamage;

    public ReplicaFiles(Path directory, RaftGroupId id) {
        this.directory = directory;
        this.mark = new IntactMark(directory);
        this.leftKeys = new LeftKeys(Directories.parentOf(directory));
        this.stateFileCheck = new StateFileCheck(directory.resolve("stopped"), this::snapshot);
        this.log = new LogFiles(directory.resolve(id.getUuid().toString()).resolve("current"), mark);
    }

    /** The groups that have a replica's directory within this one. */
    public static Set<Long> groupsIn(Path directory) throws IOException {
        return Directories.list(directory).stream()
                .map(path -> path.getFileName().toString())
                .filter(name -> name.matches("\\d{1,18}"))
                .map(Long::valueOf)
                .collect(Collectors.toSet());
    }

    public Path directory() {
        return directory;
    }

    public LogFiles log() {
        return log;
    }

    public StateFileCheck stateFileCheck() {
        return stateFileCheck;
    }

    public SnapshotLabel snapshotLabel() {
        return label;
    }

    public Optional<Path> snapshot() {
        SnapshotLabel known = label;
        return known.equals(SnapshotLabel.NONE) ? Optional.empty() : Optional.of(snapshotAt(known));
    }

    /** Reads the whole snapshot, which must exist. */
    public boolean snapshotIsSound() throws IOException {
        try {
            Manifest.verify(snapshotAt(label));
            return true;
        } catch (DamagedFileException e) {
            return false;
        }
    }

    /** Reads the snapshot and the whole log, and changes nothing. */
    public boolean areSound() throws IOException {
        return (snapshot().isEmpty() || snapshotIsSound()) && log.isSound();
    }

    /** Throws unless the last recovery found all that this replica has ever acknowledged. */
    public void requireIntact() throws IOException {
        if (mark.state() != IntactMark.State.INTACT) {
            throw new IOException("its files are damaged, so going on from them could lose acknowledged entries");
        }
    }

    public void restore(ReplicatedMachine machine) throws IOException {
        if (snapshot().isEmpty()) {
            machine.reset();
            stateFileCheck.noteSound();
        }
        useSnapshot(snapshot -> {
            stateFileCheck.beforeRestore(snapshot, machine, mark.state() == IntactMark.State.INTACT, snapshotChecked);
            PackedEntries.restore(snapshot, machine);
        });
        stateFileCheck.noteRestored(machine);
    }

    /** Something could not be read, so the next recovery checks everything. */
    public void suspectDamage() {
        suspect = true;
    }

    public Path seed() {
        return directory.resolve("seed");
    }

    /** See {@code RaftHost.seed}. */
    public void takeSeed(Path prepared) throws IOException {
        if (Files.exists(seed())) {
            discard(prepared);
            return;
        }
        SnapshotLabel.SEED.seal(prepared);
        Directories.create(directory);
        Directories.move(prepared, seed());
    }

    public Path draft() {
        return directory.resolve("draft");
    }

    Path replacement() {
        return directory.resolve("replacement");
    }

    public Path incoming() {
        return directory.resolve("incoming");
    }

    /** Meanwhile the replica's own snapshots leave the files of the copy alone. */
    void noteFetching(boolean isUnderWay) {
        isFetching = isUnderWay;
    }

    Path fetched() {
        return directory.resolve("fetched");
    }

    public IntactMark.State markState() {
        return mark.state();
    }

    /** See {@link IntactMark#syncedIndex}. */
    long syncedIndex() {
        return mark.syncedIndex();
    }

    public Successions successions() {
        return mark.successions();
    }

    public void learn(Successions successions) throws IOException {
        mark.learn(successions);
    }

    /** Other files have vouched for this replica since these did. */
    public void markRetired() throws IOException {
        mark.retire();
    }

    /** Ratis would go on writing to a deleted segment. */
    public void checkPresent() throws IOException {
        if (mark.hasVanished()) {
            throw new IOException("its files were removed");
        }
    }

    public void markIntact() throws IOException {
        mark.set();
        deleteDamaged();
    }

    public void deleteDamaged() throws IOException {
        discard(damaged());
    }

    /** See {@code RaftHost.expectNew}. */
    public void markUnborn() throws IOException {
        Directories.create(directory);
        mark.load();
        mark.set();
    }

    /** Must precede the snapshot, after which the entry that asked for the erasure is never applied again. */
    public void markErasing() throws IOException {
        Files.write(erasingMark(), new byte[0]);
        Directories.sync(directory);
    }

    public void unmarkErasing() throws IOException {
        Files.deleteIfExists(erasingMark());
    }

    /** Deletes one of the replica's folders, which may hold the last link to a day's key. */
    public void discard(Path folder) throws IOException {
        leftKeys.keepFrom(folder);
        Directories.deleteTree(folder);
    }

    LeftKeys leftKeys() {
        return leftKeys;
    }

    /** The mark goes first, so that what a power cut leaves does not vouch for anything. */
    public void delete() throws IOException {
        mark.clear();
        discard(directory);
    }

    /**
     * Makes the files fit to start from, whatever has happened to them. Returns the last entry that they hold.
     *
     * @param isSpare asked if a file fails to read. Unless the group can spare this copy, the file stays, and this throws.
     */
    public TermIndex recover(BooleanSupplier isSpare) throws IOException {
        suspectDamage();
        return recoverQuickly(isSpare);
    }

    /**
     * As {@link #recover}, but unless damage is suspected, it leaves most of the reading until the replica runs. What then
     * turns out to be damaged is no worse than a file that rots under a running replica.
     */
    public TermIndex recoverQuickly(BooleanSupplier isSpare) throws IOException {
        boolean readsAll = suspect;
        Directories.create(directory);
        requireReadableDisk();
        mark.load();
        if (mark.failedRead().isPresent()) {
            requireSpare(mark.failedRead().get(), isSpare);
        }
        discard(draft());
        discard(incoming());
        if (Files.exists(replacement())) {
            adopt(replacement());
        }
        DamagedFileException damage = snapshotDamage;
        snapshotDamage = null;
        if (damage != null && Files.exists(snapshotAt(label))) {
            setAside(snapshotAt(label), damage, isSpare);
        }
        label = newestSoundSnapshot(readsAll, isSpare);
        snapshotChecked = readsAll;
        deleteOtherSnapshots();
        TermIndex last = recoverLog(isSpare);
        suspect = false;
        return last;
    }

    /** The part of a recovery that fits the log to the present snapshot, and finishes an erasure. */
    public TermIndex recoverLog(BooleanSupplier isSpare) throws IOException {
        boolean erasing = Files.exists(erasingMark());
        TermIndex last = log.recover(label, suspect || erasing, (file, why) -> setAside(file, why, isSpare));
        if (erasing) {
            log.trimThrough(label.index());
            unmarkErasing();
        }
        return last;
    }

    /** Puts a sealed directory in the place of the present snapshot, which must not be newer. */
    public void adopt(Path sealed) throws IOException {
        SnapshotLabel adopted = SnapshotLabel.readFrom(sealed);
        discard(snapshotAt(adopted));
        Directories.move(sealed, snapshotAt(adopted));
        label = adopted;
        snapshotChecked = true;
        snapshotDamage = null;
        if (sealed.equals(incoming())) {
            stateFileCheck.noteCopied();
        }
        deleteOtherSnapshots();
        if (!isFetching) {
            discard(fetched());
        }
    }

    /** The new snapshot is later in Raft's order, but may have a lower index. */
    public void replaceFold(Path sealed) throws IOException {
        long index = SnapshotLabel.readFrom(sealed).index();
        mark.noteSynced(Math.min(index, label.index()));
        adopt(sealed);
        mark.noteSynced(index);
    }

    private void useSnapshot(CheckedConsumer<Path, IOException> use) throws IOException {
        Path snapshot = snapshot().orElse(null);
        if (snapshot == null) {
            return;
        }
        try {
            use.accept(snapshot);
        } catch (UnreadableFileException e) {
            // It may have passed by the next recovery, which therefore reads for itself.
            suspectDamage();
            throw e;
        } catch (DamagedFileException e) {
            snapshotDamage = e;
            throw e;
        }
    }

    /** If two unrelated files fail, the fault is the disk's. It may pass, and may have struck the other copies too. */
    private void requireReadableDisk() throws IOException {
        if (log.voteFailsToRead() && mark.failsToRead()) {
            throw new IOException("its disk fails to read, so its files are left as they are");
        }
    }

    /** A file that fails to read may be sound, and a replica that has once stopped vouching can only be refilled. */
    private void requireSpare(UnreadableFileException failure, BooleanSupplier isSpare) throws IOException {
        if (mark.state() != IntactMark.State.ABSENT && !isSpare.getAsBoolean()) {
            throw new IOException(
                    "it keeps its files, since too few other copies can replace them, but " + failure.getMessage());
        }
    }

    /** Takes a damaged file out of use, after recording that this replica no longer vouches for its past. */
    public Path setAside(Path path, IOException why, BooleanSupplier isSpare) throws IOException {
        requireReadableDisk();
        if (why instanceof UnreadableFileException failure) {
            requireSpare(failure, isSpare);
        }
        LOGGER.error("Setting {} aside, to be replaced from the other copies: {}", path, RpcException.describe(why));
        mark.clear();
        Path aside = Directories.create(damaged()).resolve(path.getFileName());
        discard(aside);
        Directories.move(path, aside);
        return aside;
    }

    private SnapshotLabel newestSoundSnapshot(boolean readsAll, BooleanSupplier isSpare) throws IOException {
        for (Path snapshot : snapshots().reversed()) {
            try {
                if (readsAll) {
                    Manifest.verify(snapshot);
                }
                return SnapshotLabel.readFrom(snapshot);
            } catch (DamagedFileException | NoSuchFileException e) {
                setAside(snapshot, e, isSpare);
            }
        }
        return SnapshotLabel.NONE;
    }

    private void deleteOtherSnapshots() throws IOException {
        for (Path snapshot : snapshots()) {
            if (!snapshot.equals(snapshotAt(label))) {
                discard(snapshot);
            }
        }
    }

    List<Path> snapshots() throws IOException {
        return Directories.list(directory).stream()
                .filter(path -> path.getFileName().toString().startsWith(SNAPSHOT))
                .toList();
    }

    private Path snapshotAt(SnapshotLabel at) {
        // Padded, so that names sort as indexes do.
        String fold = at.isFold() ? "-fold-%019d-%09d" : "";
        return directory.resolve(SNAPSHOT
                + String.format(
                        Locale.ROOT, "%019d" + fold, at.index(), at.position().getTerm(), at.folds()));
    }

    private Path erasingMark() {
        return directory.resolve("erasing");
    }

    private Path damaged() {
        return directory.resolve("damaged");
    }
}
