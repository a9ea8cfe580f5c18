package hushcount.server.raft.run;

import hushcount.env.Urgency;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.log.EntryLog;
import hushcount.server.raft.log.LogLimit;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.log.SnapshotFacts;
import hushcount.server.raft.log.SnapshotLabel;
import hushcount.server.store.Directories;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.DiskSpace;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one replica's log short. Only the supervising thread calls {@link #step}. */
public final class Snapshotter {
    private static final Logger LOGGER = LoggerFactory.getLogger(Snapshotter.class);
    private static final long LEAST_GAIN_BYTES = 1 << 20;
    private static final int SHORT_REPLAYS_A_SEGMENT = 8;
    /** Waiting must save a fair part of all writes, to be worth the longer replay after a crash. */
    private static final int MOST_LOG_A_SPARED_BYTE = 3;

    /** @param keepsForAbsent whether it waits until the entries after the index weigh {@link #keptBytes} */
    private record Purge(long index, long dueNanos, boolean keepsForAbsent) {}

    /** The room in which a snapshot did not fit. */
    private record Shortage(long usableBytes, long atNanos) {}

    private final ReplicaFiles files;
    private final Tuning tuning;
    private final Semaphore nodeTurn;
    private final Counter written;
    private volatile boolean requested;
    private volatile boolean renewalRequested;
    private volatile boolean hurried;
    private volatile boolean segmentMustClose;
    /** Until a snapshot says so in its label. */
    private final AtomicBoolean erasureRequested = new AtomicBoolean();
    /** The last entry of the segment that was closed for an erasure, until a snapshot covers it. */
    private long erasureIndex = Long.MAX_VALUE;

    private volatile LogLimit limit = new LogLimit(0, 0, 1);
    private volatile long measuredNanos;
    private volatile long largestFileBytes;
    private long notBeforeNanos = System.nanoTime();
    private @Nullable Shortage shortage;
    private long keptBytes;
    private final List<Purge> purges = new ArrayList<>();

    /** A node writes one snapshot at a time, which bounds the extra disk and memory. */
    public Snapshotter(ReplicaFiles files, Tuning tuning, Semaphore nodeTurn, Counter written) {
        this.files = files;
        this.tuning = tuning;
        this.nodeTurn = nodeTurn;
        this.written = written;
    }

    /** How far the applied part of the log may grow before the next snapshot. */
    long weightLimit() {
        return limit.most();
    }

    /** Lowers the limit for the next snapshot. */
    public void hurry() {
        hurried = true;
    }

    public void request() {
        requested = true;
    }

    /** Asks for a routine snapshot. */
    public void renew() {
        renewalRequested = true;
    }

    /** Also gets rid of the entries in the open segment. */
    public void requestErasure() {
        segmentMustClose = true;
        erasureRequested.set(true);
        request();
    }

    public SnapshotFacts describe() {
        SnapshotLabel label = files.snapshotLabel();
        return new SnapshotFacts(label.index(), limit.snapshotBytes());
    }

    /** Whether so much log should give way to a snapshot of about that size. */
    public boolean isDue(long logWeight, long snapshotBytes) {
        long allowed = new LogLimit(snapshotBytes, limit.leastBytes(), limit.jitter())
                .after(Duration.ofNanos(System.nanoTime() - measuredNanos));
        return logWeight > (hurried ? allowed / 4 : allowed) && mayFit();
    }

    /** Sets how far the log may grow. The limit varies, so that a group's replicas do not all pause at once. */
    public void measureSnapshot() throws IOException {
        long bytes = 0;
        largestFileBytes = 0;
        if (files.snapshot().isPresent()) {
            for (Path file : Directories.filesUnder(files.snapshot().get())) {
                bytes += Files.size(file);
                largestFileBytes = Math.max(largestFileBytes, Files.size(file));
            }
        }
        limit = new LogLimit(
                bytes, tuning.leastLogBytes(), ThreadLocalRandom.current().nextDouble(0.75, 1.25));
        measuredNanos = System.nanoTime();
    }

    public void step(RatisRun run) throws IOException {
        if (segmentMustClose) {
            segmentMustClose = false;
            erasureIndex = run.log().closeSegment();
        }
        if (run.driver().appliedIndex() >= erasureIndex) {
            erasureIndex = Long.MAX_VALUE;
            request();
        }
        if (System.nanoTime() < notBeforeNanos) {
            return;
        }
        purgeWhatIsDue(run.log());
        MachineDriver driver = run.driver();
        long logWeight = run.log().weightBetween(files.snapshotLabel().index(), driver.appliedIndex());
        if ((requested
                        || renewalRequested
                        || (driver.keepsStateInFiles()
                                ? areLinksDue(logWeight, driver.bytesSparedByWaiting())
                                : isDue(logWeight, limit.snapshotBytes())))
                && !awaitsRoom()
                && driver.appliedIndex() >= 0
                && nodeTurn.tryAcquire()) {
            // Applying waits for a snapshot that falls far behind it.
            // One of links costs little, and holds up the upkeep of the files meanwhile.
            (run.isLeader() || driver.keepsStateInFiles() ? Urgency.VERDICT : Urgency.BULK).adopt();
            try {
                writeAsAsked(driver);
            } finally {
                Urgency.BULK.adopt();
                nodeTurn.release();
            }
        }
    }

    /** Waits for the node's turn, and writes a snapshot whether one is due or not. */
    public void writeNow(RatisRun run) throws IOException, InterruptedException {
        nodeTurn.acquire();
        try {
            write(run.driver(), false);
        } finally {
            nodeTurn.release();
        }
    }

    /**
     * For an orderly stop. A snapshot of links spares the next start a replay, which is several times slower before the code is compiled.
     * It is left out if the node's other replicas take too long over theirs.
     */
    public void writeBeforeStop(RatisRun run) throws IOException, InterruptedException {
        MachineDriver driver = run.driver();
        boolean isWorthIt = driver.decides()
                && driver.keepsStateInFiles()
                && run.log().weightBetween(files.snapshotLabel().index(), driver.appliedIndex())
                        > tuning.segmentBytes() / SHORT_REPLAYS_A_SEGMENT;
        if (isWorthIt && mayFit() && nodeTurn.tryAcquire(tuning.purgeDelay().toNanos(), TimeUnit.NANOSECONDS)) {
            try {
                writeAsAsked(driver);
            } finally {
                nodeTurn.release();
            }
        }
    }

    /** Replaces the snapshot and the applied part of the log from the machine's memory. The run can go on if this fails. */
    public void replaceFiles(RatisRun run) throws IOException, InterruptedException {
        run.log().closeSegment();
        try {
            writeNow(run);
        } finally {
            Directories.deleteTree(files.draft());
        }
        run.log().purgeThrough(Long.MAX_VALUE);
    }

    /** For a run that does not decide: shortens its log with another replica's snapshot of entries that it has passed. */
    public void adopt(Path copied, RatisRun run) throws IOException {
        files.adopt(copied);
        hurried = false;
        measureSnapshot();
        run.log().purgeThrough(Long.MAX_VALUE);
    }

    /** Whether a snapshot taken now may leave entries that are to be erased, in a segment that goes on beyond it. */
    private boolean isErasing() {
        return segmentMustClose || erasureIndex != Long.MAX_VALUE;
    }

    /** One that cannot fit would fill the disk under every group. Small files are mostly links. */
    public boolean mayFit() {
        return usableBytes() > largestFileBytes * 3 / 2;
    }

    /** The state may shrink too, so a snapshot that did not fit is also tried again after a long while. */
    private boolean awaitsRoom() {
        return shortage != null
                && usableBytes() <= shortage.usableBytes() + Math.max(shortage.usableBytes() / 8, LEAST_GAIN_BYTES)
                && System.nanoTime() - shortage.atNanos() < tuning.waitForRoom().toNanos();
    }

    private long usableBytes() {
        try {
            return new DiskSpace(files.directory()).usableBytes();
        } catch (IOException e) {
            return 0;
        }
    }

    private void purgeWhatIsDue(EntryLog log) throws IOException {
        OptionalLong due = purges.stream()
                .filter(purge -> hurried
                        || (System.nanoTime() - purge.dueNanos() >= 0
                                && log.weightBetween(purge.index(), Long.MAX_VALUE)
                                        >= (purge.keepsForAbsent() ? keptBytes : 0))
                        || System.nanoTime() - purge.dueNanos()
                                >= tuning.longestAbsence().toNanos())
                .mapToLong(Purge::index)
                .max();
        if (due.isPresent()) {
            log.purgeThrough(due.getAsLong());
            purges.removeIf(purge -> purge.index() <= due.getAsLong());
            if (purges.stream().allMatch(Purge::keepsForAbsent) && !isErasing() && !requested) {
                files.unmarkErasing();
            }
        }
    }

    private void purgeAfter(Duration delay, boolean keepsForAbsent) {
        purges.add(new Purge(files.snapshotLabel().index(), System.nanoTime() + delay.toNanos(), keepsForAbsent));
    }

    /** A snapshot of links costs little, and a start must replay all that follows it, on one thread for each group. */
    private boolean areLinksDue(long logWeight, long sparedByWaiting) {
        if (!hurried && logWeight < MOST_LOG_A_SPARED_BYTE * sparedByWaiting) {
            return false;
        }
        return isDue(logWeight, 0)
                || (logWeight > limit.jitter() * tuning.segmentsASnapshot() * tuning.segmentBytes() && mayFit());
    }

    private void writeAsAsked(MachineDriver driver) throws IOException {
        boolean routine = !requested && !hurried && !isErasing();
        requested = false;
        renewalRequested = false;
        hurried = false;
        try {
            write(driver, routine);
        } catch (IOException | RuntimeException e) {
            requested = true;
            if (!DiskGuard.ranOutOfRoom(e)) {
                // The replica starts again, and should serve for a while before the next try.
                notBeforeNanos =
                        System.nanoTime() + tuning.patience().multipliedBy(4).toNanos();
                throw e;
            }
            Directories.deleteTree(files.draft());
            LOGGER.warn("The disk has no room for a snapshot in {}, which waits until it has more", files.directory());
            // With bytes to spare it lacked something else, such as inodes, whose return the free bytes will not show.
            long usableBytes = usableBytes();
            boolean lacksBytes = usableBytes < 2 * limit.snapshotBytes() + tuning.leastLogBytes();
            shortage = lacksBytes ? new Shortage(usableBytes, System.nanoTime()) : null;
            notBeforeNanos = System.nanoTime() + tuning.patience().toNanos();
        }
    }

    private void write(MachineDriver driver, boolean routine) throws IOException {
        // A snapshot with the same name would have to be deleted first, and a crash then would leave none.
        if (driver.appliedIndex() == files.snapshotLabel().position().getIndex() && files.snapshotIsSound()) {
            purgeAfter(Duration.ZERO, false);
            return;
        }
        boolean erases = erasureRequested.getAndSet(false);
        try {
            Directories.deleteTree(files.draft());
            var capture = driver.capture(Files.createDirectory(files.draft()));
            // The capture may have waited for the entry that asks for an erasure, and no second snapshot can be taken
            // at that entry. The request stays, since it may as well have come from a later one.
            boolean labelsErasure = erases || erasureRequested.get();
            capture.remainder().write();
            SnapshotLabel label = capture.label();
            label.withErasureAt(
                            labelsErasure
                                    ? label.index()
                                    : files.snapshotLabel().erasureIndex())
                    .seal(files.draft());
            if (isErasing()) {
                files.markErasing();
            }
            files.adopt(files.draft());
        } catch (IOException | RuntimeException e) {
            erasureRequested.compareAndSet(false, erases);
            throw e;
        }
        shortage = null;
        written.inc();
        measureSnapshot();
        if (routine && !erases) {
            keptBytes = limit.keptForAbsentMembers(usableBytes());
            purgeAfter(tuning.catchUpWindow(), driver.keepsStateInFiles());
        } else {
            purgeAfter(Duration.ZERO, false);
        }
        notBeforeNanos = System.nanoTime() + tuning.purgeDelay().toNanos();
    }
}
