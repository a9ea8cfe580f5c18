package hushcount.server.raft;

import hushcount.server.store.Directories;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/** Keeps one replica's log short. Only the supervising thread calls {@link #step}. */
final class Snapshotter {
    private final ReplicaFiles files;
    private final Tuning tuning;
    private final Semaphore nodeTurn;
    private final Counter written;
    private volatile boolean requested;
    private volatile boolean segmentMustClose;
    private CompletableFuture<byte[]> padding = CompletableFuture.completedFuture(new byte[0]);
    private volatile long weightLimit;
    private long largestFileBytes;
    private long notBeforeNanos = System.nanoTime();
    private boolean purgeOwed;

    /** Ratis deletes files on the thread that writes the log, so a long log goes a few segments at a time. */
    private long entriesPerPurge = Integer.MAX_VALUE;

    /** A node writes one snapshot at a time, which bounds the extra disk and memory. */
    Snapshotter(ReplicaFiles files, Tuning tuning, Semaphore nodeTurn, Counter written) {
        this.files = files;
        this.tuning = tuning;
        this.nodeTurn = nodeTurn;
        this.written = written;
    }

    /** How far the applied part of the log may grow before the next snapshot. */
    long weightLimit() {
        return weightLimit;
    }

    void request() {
        requested = true;
    }

    /** Also gets rid of the entries in the open segment, which takes the leader's padding and a second snapshot. */
    void requestErasure() {
        segmentMustClose = true;
        request();
    }

    void segmentClosed() {
        segmentMustClose = false;
        request();
    }

    /** Sets how far the log may grow. The limit varies, so that a group's replicas do not all pause at once. */
    void measureSnapshot() throws IOException {
        long bytes = 0;
        largestFileBytes = 0;
        if (files.snapshot().isPresent()) {
            for (Path file : Directories.filesUnder(files.snapshot().get())) {
                bytes += Files.size(file);
                largestFileBytes = Math.max(largestFileBytes, Files.size(file));
            }
        }
        weightLimit = (long) (Math.max(bytes * 3 / 2, tuning.leastLogBytes())
                * ThreadLocalRandom.current().nextDouble(0.75, 1.25));
    }

    void step(RatisRun run) throws IOException {
        if (segmentMustClose && padding.isDone() && run.isLeader()) {
            padding = run.pad();
        }
        if (System.nanoTime() < notBeforeNanos) {
            return;
        }
        if (purgeOwed) {
            purgeOwed = !run.purge(files.snapshotLabel().position().getIndex(), entriesPerPurge);
        }
        MachineDriver driver = run.driver();
        if ((requested || (driver.logWeight() > weightLimit && mayFit()))
                && driver.appliedIndex() >= 0
                && nodeTurn.tryAcquire()) {
            try {
                write(driver);
            } finally {
                nodeTurn.release();
            }
        }
    }

    /** One that cannot fit would fill the disk under every group, and restart this one. Small files are mostly links. */
    private boolean mayFit() {
        return files.directory().toFile().getUsableSpace() > largestFileBytes * 3 / 2;
    }

    private void write(MachineDriver driver) throws IOException {
        requested = false;
        // A snapshot with the same name would have to be deleted first, and a crash then would leave none.
        if (driver.appliedIndex() == files.snapshotLabel().position().getIndex() && files.snapshotIsSound()) {
            purgeOwed = true;
            return;
        }
        long entries = driver.appliedIndex() - files.snapshotLabel().position().getIndex();
        entriesPerPurge = 1 + entries / (1 + driver.logWeight() / (2 * tuning.leastLogBytes()));
        try {
            Directories.deleteTree(files.draft());
            var capture = driver.capture(Files.createDirectory(files.draft()));
            capture.remainder().write();
            capture.label().seal(files.draft());
            files.adopt(files.draft());
        } catch (IOException | RuntimeException e) {
            // The replica starts again, and on a nearly full disk should serve for a while before the next try.
            requested = true;
            notBeforeNanos =
                    System.nanoTime() + tuning.patience().multipliedBy(4).toNanos();
            throw e;
        }
        written.inc();
        measureSnapshot();
        purgeOwed = true;
        notBeforeNanos = System.nanoTime() + tuning.purgeDelay().toNanos();
    }
}
