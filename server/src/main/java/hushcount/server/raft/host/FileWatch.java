package hushcount.server.raft.host;

import hushcount.env.Urgency;
import hushcount.rpc.RpcException;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.run.RatisRun;
import hushcount.server.raft.run.ReplicaParts;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Manifest;
import hushcount.server.store.UnreadableFileException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the files that vanish or rot under one run, which would otherwise count as a copy until its next start. It looks for
 * them often, and reads them through more rarely the larger they are. Only the supervising thread calls {@link #step}.
 */
final class FileWatch {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileWatch.class);
    private static final long READ_BYTES_PER_SECOND = 512 << 10;

    private static final long MOST_BYTES_WITHOUT_TURN = 16 << 20;

    /** After a crash every replica owes a reading. All at once, they would take the disk from the slots that events wait for. */
    private static final Semaphore READING_TURN = new Semaphore(1, true);

    private final ReplicaParts parts;
    private final ReplicaFiles files;
    private final RatisRun run;
    private @Nullable CompletableFuture<Optional<IOException>> look;
    private long lookedNanos = System.nanoTime();
    private long readNanos = lookedNanos;
    private volatile String problem = "";
    private volatile boolean isDoubted;
    private volatile boolean hasReadAll;

    FileWatch(ReplicaParts parts, RatisRun run) {
        this.parts = parts;
        this.files = parts.files();
        this.run = run;
    }

    /** Empty unless damage was found and is not mended yet. */
    String problem() {
        return problem;
    }

    /** For any thread. Has the files read through without the usual rest. */
    void readSoon() {
        isDoubted = true;
    }

    /** Throws if the replica must start again, to be refilled from the others. */
    void step() throws IOException, InterruptedException {
        if (!run.driver().decides()) {
            // The loader is reading the files.
            look = null;
        } else if (look == null) {
            lookIfDue();
        } else if (look.isDone()) {
            Optional<IOException> damage = look.join();
            look = null;
            lookedNanos = System.nanoTime();
            problem = damage.map(found -> "its files are damaged: " + RpcException.describe(found))
                    .orElse("");
            if (damage.isPresent()) {
                mend(damage.get());
            } else if (hasReadAll) {
                files.stateFileCheck().noteSound();
            }
        }
    }

    private void lookIfDue() {
        long now = System.nanoTime();
        long gapNanos = parts.link().tuning().patience().toNanos();
        if ((now - lookedNanos < gapNanos || run.driver().checksLater()) && !isDoubted) {
            return;
        }
        long bytes = parts.snapshotter().describe().bytes() + run.log().weightBetween(-1, Long.MAX_VALUE);
        long restNanos = Duration.ofSeconds(bytes / READ_BYTES_PER_SECOND).toNanos();
        boolean readsAll = isDoubted
                || files.stateFileCheck().isOwed()
                || !problem.isEmpty()
                || now - readNanos >= gapNanos + restNanos;
        isDoubted = false;
        readNanos = readsAll ? now : readNanos;
        look = CompletableFuture.supplyAsync(
                () -> readsAll && bytes > MOST_BYTES_WITHOUT_TURN ? readAllInTurn() : findDamage(readsAll),
                task -> Urgency.BULK
                        .daemons("raft-" + parts.link().groupId() + "-watch")
                        .newThread(task)
                        .start());
    }

    private Optional<IOException> readAllInTurn() {
        READING_TURN.acquireUninterruptibly();
        try {
            return run.isUp() ? findDamage(true) : Optional.empty();
        } finally {
            READING_TURN.release();
        }
    }

    private Optional<IOException> findDamage(boolean readsAll) {
        try {
            run.log().checkStored(readsAll);
            if (readsAll) {
                files.stateFileCheck().readThrough();
                hasReadAll = true;
            } else {
                checkSizes();
            }
        } catch (DamagedFileException | NoSuchFileException e) {
            return Optional.of(e);
        } catch (IOException e) {
            LOGGER.debug("Group {} could not check its files now", parts.link().groupId(), e);
        }
        return Optional.empty();
    }

    private void checkSizes() throws IOException {
        Optional<Path> snapshot = files.snapshot();
        try {
            if (snapshot.isPresent()) {
                Manifest.verifySizes(snapshot.get());
            }
        } catch (IOException e) {
            if (snapshot.equals(files.snapshot())) {
                throw e;
            }
        }
    }

    private void mend(IOException damage) throws IOException, InterruptedException {
        LOGGER.error("Group {} needs new files here, since {}", parts.link().groupId(), problem);
        if (replaceFromMemory()) {
            return;
        }
        if (damage instanceof UnreadableFileException) {
            // Reads may be failing on every node, and a start would set these files aside though they may be sound.
            return;
        }
        if (run.leaderHint().orElse(parts.link().self()).equals(parts.link().self())) {
            // Memory may hold the group's last copy, so a replica gives it up only while another one leads.
            run.resignSoon(run.members().current());
            return;
        }
        files.suspectDamage();
        throw damage;
    }

    private boolean replaceFromMemory() throws InterruptedException {
        try {
            parts.snapshotter().replaceFiles(run);
            // A new snapshot that only links to the same files mends the log, but not them.
            return !run.driver().keepsStateInFiles() || files.snapshotIsSound();
        } catch (IOException e) {
            LOGGER.warn(
                    "Group {} could not replace its files from memory",
                    parts.link().groupId(),
                    e);
            return false;
        }
    }
}
