package hushcount.server.raft.log;

import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.store.Manifest;
import hushcount.server.store.SystemCalls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Knows whether one replica's {@linkplain ReplicatedMachine#checksAsItReads state files} have been read through since its start.
 * They can be many gigabytes, so the replica serves first. That is safe, since the machine checks each block that it uses. But
 * the copy must not count as one that the group can fall back on until all of it is known to be sound.
 */
public final class StateFileCheck {
    /** So little is read before the restore, which then needs no second step. */
    private static final long MOST_BYTES_AT_ONCE = 16 << 20;
    /** Files are no likelier to rot during a stop this short than they were under the running replica. */
    private static final Duration SHORT_STOP = Duration.ofMinutes(10);

    private final Path stopMark;
    private final Supplier<Optional<Path>> presentSnapshot;
    private volatile boolean hasRestored;
    private volatile boolean isOwed;
    private volatile boolean isDamageSuspected;
    private volatile boolean isFreshlyCopied;

    StateFileCheck(Path stopMark, Supplier<Optional<Path>> presentSnapshot) {
        this.stopMark = stopMark;
        this.presentSnapshot = presentSnapshot;
    }

    /** Whether the machine runs on files that {@link #readThrough} has yet to read. */
    public boolean isOwed() {
        return isOwed;
    }

    /** Makes the next restore read everything first. */
    public void suspectDamage() {
        isDamageSuspected = true;
    }

    /**
     * Reads every file of the present snapshot. Under load that outlasts many snapshots, so it follows the files into each new
     * one, and passes over those that are no longer needed.
     */
    public void readThrough() throws IOException {
        Path snapshot = presentSnapshot.get().orElse(null);
        Set<Path> unread = null;
        while (snapshot != null) {
            Path folder = snapshot;
            try {
                List<Manifest.Entry> entries = Manifest.entriesOf(folder);
                if (unread == null) {
                    unread = entries.stream()
                            .map(entry -> folder.relativize(entry.file()))
                            .collect(Collectors.toCollection(HashSet::new));
                }
                for (Manifest.Entry entry : entries) {
                    if (unread.contains(folder.relativize(entry.file()))) {
                        SystemCalls.dropFromCache(entry.file());
                        entry.verify();
                        unread.remove(folder.relativize(entry.file()));
                    }
                }
                break;
            } catch (IOException e) {
                snapshot = presentSnapshot.get().orElse(null);
                if (folder.equals(snapshot)) {
                    throw e;
                }
            }
        }
    }

    /** To be called when {@link #readThrough} has succeeded, if it began after the last restore. */
    public void noteSound() {
        isOwed = false;
    }

    /** For an orderly stop of a replica that knows of no damage. A prompt start then takes up where this one leaves off. */
    public void noteOrderlyStop() throws IOException {
        if (hasRestored && !isOwed && !isDamageSuspected) {
            Files.write(stopMark, new byte[0]);
        }
    }

    /** Every file of the present snapshot was checked as it was copied. */
    void noteCopied() {
        isFreshlyCopied = true;
    }

    /**
     * Checks as much as a restore must wait for.
     *
     * @param isOriginal whether the folder is the one that the replica last ran on, and no copy of it
     * @param wasRead whether the whole snapshot has just been read or written
     */
    void beforeRestore(Path snapshot, ReplicatedMachine machine, boolean isOriginal, boolean wasRead)
            throws IOException {
        boolean isKnownSound = wasRead || (isFreshlyCopied && !isDamageSuspected);
        isFreshlyCopied = false;
        Manifest.verifySizes(snapshot);
        List<Manifest.Entry> entries = Manifest.entriesOf(snapshot);
        List<Manifest.Entry> stateFiles = entries.stream()
                .filter(entry -> machine.checksAsItReads(entry.file()))
                .toList();
        boolean defers = !isDamageSuspected
                && stateFiles.stream().mapToLong(Manifest.Entry::size).sum() > MOST_BYTES_AT_ONCE;
        for (Manifest.Entry entry : entries) {
            if (!isKnownSound && !(defers && machine.checksAsItReads(entry.file()))) {
                entry.verify();
            }
        }
        isOwed = defers && !isKnownSound && !(isOriginal && areAsAtShortStop(stateFiles));
        Files.deleteIfExists(stopMark);
        isDamageSuspected = false;
    }

    /** The machine has its state, from a snapshot or from nothing. */
    void noteRestored(ReplicatedMachine machine) {
        hasRestored = machine.keepsStateInFiles();
    }

    private boolean areAsAtShortStop(List<Manifest.Entry> stateFiles) throws IOException {
        if (!Files.exists(stopMark)) {
            return false;
        }
        Instant stopped = Files.getLastModifiedTime(stopMark).toInstant();
        for (Manifest.Entry entry : stateFiles) {
            if (!Files.getLastModifiedTime(entry.file()).toInstant().isBefore(stopped)) {
                return false;
            }
        }
        return Duration.between(stopped, Instant.now()).abs().compareTo(SHORT_STOP) < 0;
    }
}
