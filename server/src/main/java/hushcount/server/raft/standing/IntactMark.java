package hushcount.server.raft.standing;

import hushcount.formats.Json;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.DiskReads;
import hushcount.server.store.FileFormat;
import hushcount.server.store.FileIdentity;
import hushcount.server.store.IdentifiedFile;
import hushcount.server.store.UnreadableFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;

/**
 * The file by which a replica vouches for its past. It holds its own identity, which tells a copied folder. Its name says
 * how many entries were reported as synced, which tells a damaged end of the log from a torn write. That is a name and
 * not content, so that copying old files over the present ones cannot take it back.
 */
public final class IntactMark {
    public enum State {
        /** The replica has never caught up, or has noticed a loss since. */
        ABSENT,
        /** It has noticed no loss, but these files may be an old copy, or are retired. */
        COPY,
        INTACT
    }

    private static final FileFormat FORMAT = new FileFormat("HCIM", 1);
    /** Stored formats 1 and 2 have an empty file of just this name. */
    private static final String NAME = "intact";

    /** @param identity null once the files are retired */
    private record Content(@Nullable FileIdentity identity, Successions successions) {}

    private final Path directory;
    private final Lock lock = new ReentrantLock();
    private volatile State state = State.ABSENT;
    private volatile long syncedEntries;
    private volatile Successions successions = Successions.NONE;
    private volatile @Nullable UnreadableFileException failedRead;

    public IntactMark(Path directory) {
        this.directory = directory;
    }

    public State state() {
        return state;
    }

    /** The last entry that was reported as synced, or -1. */
    public long syncedIndex() {
        return syncedEntries - 1;
    }

    /** Present if the last load took the files for a copy only because it could not read the mark. */
    public Optional<UnreadableFileException> failedRead() {
        return Optional.ofNullable(failedRead);
    }

    public void load() throws IOException {
        locked(() -> {
            failedRead = null;
            long entries = relatedFiles().stream()
                    .map(file -> file.getFileName().toString())
                    .filter(name -> name.matches(NAME + "-\\d{1,18}"))
                    .mapToLong(name -> Long.parseLong(name.substring(NAME.length() + 1)))
                    .max()
                    .orElse(-1);
            state = State.ABSENT;
            syncedEntries = Math.max(0, entries);
            if (entries >= 0) {
                Optional<FileIdentity> original = read();
                state = original.isPresent() ? State.INTACT : State.COPY;
                if (original.isPresent() && original.get().lacksVolumeOf(file())) {
                    write();
                }
            } else if (Files.exists(directory.resolve(NAME))) {
                write();
            }
            for (Path other : relatedFiles()) {
                if (!other.equals(file())) {
                    Directories.deleteTree(other);
                }
            }
        });
    }

    public void set() throws IOException {
        if (state != State.INTACT) {
            locked(this::write);
        }
    }

    public Successions successions() {
        return successions;
    }

    /** Files that do not vouch keep it in memory until they do. */
    public void learn(Successions heard) throws IOException {
        if (!successions.merge(heard).equals(successions)) {
            locked(() -> {
                successions = successions.merge(heard);
                if (state == State.INTACT) {
                    write();
                }
            });
        }
    }

    public void retire() throws IOException {
        locked(() -> {
            if (state == State.INTACT) {
                state = State.COPY;
                IdentifiedFile.write(file(), FORMAT, _ -> Json.write(new Content(null, successions)));
            }
        });
    }

    public void clear() throws IOException {
        locked(() -> {
            state = State.ABSENT;
            for (Path file : relatedFiles()) {
                Directories.deleteTree(file);
            }
        });
    }

    /** Must follow a sync and precede its acknowledgement, and precede the removal of synced entries. */
    public void noteSynced(long index) throws IOException {
        locked(() -> {
            if (state != State.ABSENT && index != syncedIndex()) {
                if (state == State.INTACT && FileIdentity.isShared(file())) {
                    write();
                }
                Directories.move(file(), fileFor(index + 1));
            }
            syncedEntries = index + 1;
        });
    }

    /** Whether someone has removed it. Does not wait for a write. */
    public boolean hasVanished() {
        if (!lock.tryLock()) {
            return false;
        }
        try {
            return state != State.ABSENT && !Files.exists(file());
        } finally {
            lock.unlock();
        }
    }

    /** Works before {@link #load}. */
    public boolean failsToRead() throws IOException {
        for (Path file : relatedFiles()) {
            if (DiskReads.failFor(file)) {
                return true;
            }
        }
        return false;
    }

    /** Returns its identity if the file is the one that was written, and is not retired. */
    private Optional<FileIdentity> read() throws IOException {
        try {
            Content content = Json.read(AtomicFile.read(file(), FORMAT), Content.class);
            successions = content.successions();
            FileIdentity recorded = content.identity();
            return recorded != null && recorded.identifies(file()) ? Optional.of(recorded) : Optional.empty();
        } catch (UnreadableFileException e) {
            failedRead = e;
            return Optional.empty();
        } catch (DamagedFileException e) {
            return Optional.empty();
        }
    }

    private void write() throws IOException {
        IdentifiedFile.write(file(), FORMAT, identity -> Json.write(new Content(identity, successions)));
        state = State.INTACT;
    }

    private List<Path> relatedFiles() throws IOException {
        return Directories.list(directory).stream()
                .filter(file -> file.getFileName().toString().startsWith(NAME))
                .toList();
    }

    private Path file() {
        return fileFor(syncedEntries);
    }

    private Path fileFor(long entries) {
        return directory.resolve(NAME + "-" + entries);
    }

    private void locked(CheckedRunnable<IOException> work) throws IOException {
        lock.lock();
        try {
            work.run();
        } finally {
            lock.unlock();
        }
    }
}
