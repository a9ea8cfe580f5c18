package hushcount.server.ledger.files;

import hushcount.env.Environment;
import hushcount.privacy.Calibration;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.store.DayKeys;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * One copy's files for one ledger shard, which hold every committed effect of the days that are kept.
 *
 * <p>Its own folder is scratch: no state is ever read from it after a restart. What lasts is a snapshot, which a {@link
 * Capture} fills with hard links and {@link #restore} links back. So a crash at any point leaves the last snapshot whole, and
 * the files that it does not name go with the scratch folder.
 *
 * <p>It is thread-safe. Only the methods that throw {@link IOException}, and {@link #close}, wait for the disk.
 */
public final class ShardFiles implements AutoCloseable {
    private final Path folder;
    private volatile Limits limits;
    private final SecureRandom random;
    private final Traffic traffic = new Traffic();

    /** Held for a step of {@link #work}, and taken before {@link #writingRuns}. Fair, or an erasure could wait for many steps. */
    private final Lock upkeep = new ReentrantLock(true);
    /** Held to make a day's folder, write a run or link a snapshot. So no key is written or linked after its erasure. */
    private final Lock writingRuns = new ReentrantLock(true);

    // This object's monitor guards the rest, and is never held while waiting for the disk.
    private final SortedMap<Integer, StoredDay> days = new TreeMap<>();
    private HashRange range;
    private int firstKeptDay;
    private int firstDayOnDisk;
    private boolean closed;

    private ShardFiles(Environment env, Path folder, HashRange range, Limits limits) throws IOException {
        this.folder = folder;
        this.limits = limits;
        this.random = env.secureRandom();
        this.range = range;
        DayKeys.discard(folder);
    }

    /** Deletes whatever the folder holds. An earlier user of it must have been closed. */
    public static ShardFiles empty(Environment env, Path folder, HashRange range, Limits limits) throws IOException {
        return new ShardFiles(env, folder, range, limits);
    }

    /**
     * As {@link #empty}, but with a snapshot's state, less the days whose keys have been destroyed. It finds files that are
     * missing or cut short. Other damage shows when the block is read.
     */
    public static ShardFiles restore(Environment env, Path folder, Path snapshot, Limits limits) throws IOException {
        return restore(env, folder, snapshot, limits, OpenRuns.NONE);
    }

    public static ShardFiles restore(Environment env, Path folder, Path snapshot, Limits limits, OpenRuns known)
            throws IOException {
        ShardManifest manifest = ShardManifest.readFrom(snapshot);
        var files = new ShardFiles(env, folder, manifest.range(), limits);
        files.forgetBefore(manifest.firstKeptDay());
        for (var day : manifest.days().reversed().entrySet()) {
            Optional<DayFolder> linked =
                    DayFolder.linkedTo(snapshot, folder, day.getKey(), files.random, files.traffic);
            if (linked.isEmpty()) {
                files.forgetBefore(day.getKey() + 1);
                break;
            }
            files.add(new StoredDay(linked.get(), day.getValue().restore(snapshot, linked.get(), known)));
        }
        return files;
    }

    /** Whether it is a run, an image or a file of ids, whose name is random and whose blocks are checked as they are read. */
    public static boolean isStoredFile(Path file) {
        return Stream.of(StoredFile.Kind.values())
                .anyMatch(kind -> file.toString().endsWith(kind.ending()));
    }

    /** Copies the effects, which must be committed and of this shard's listeners. Those of an erased day are dropped. */
    public synchronized void append(int day, Calibration calibration, Effects committed) {
        if (day < firstKeptDay || committed.length() == 0) {
            return;
        }
        days.computeIfAbsent(
                        day,
                        _ -> new StoredDay(
                                DayFolder.planned(folder, day, random, traffic), DayLayout.empty(calibration, range)))
                .append(calibration, committed);
    }

    public synchronized HashRange range() {
        return range;
    }

    /** Those that have effects, in order. */
    public synchronized List<Integer> days() {
        return List.copyOf(days.keySet());
    }

    /** They tile the shard's range. A day without effects has none. */
    public List<SlotInfo> slots(int day) {
        try (Reading reading = reading()) {
            return reading.slots(day);
        }
    }

    public synchronized Reading reading() {
        SortedMap<Integer, DayView> views = new TreeMap<>();
        days.forEach((number, day) -> views.put(number, day.pin()));
        return new Reading(this, views);
    }

    /** Holds the present state of the shard's range, or of the part of it that a child takes. */
    public synchronized Capture capture(HashRange part) {
        requireWithinRange(part);
        days.values().forEach(StoredDay::closePieces);
        return new Capture(this, reading(), part);
    }

    public synchronized OpenRuns openRuns() {
        return new OpenRuns(days.values().stream()
                .flatMap(day -> day.layout().runs().stream())
                .toList());
    }

    /** For the parent after a split. The other listeners leave each slot's files at its next checkpoint. */
    public synchronized void narrowTo(HashRange part) {
        requireWithinRange(part);
        range = part;
        days.values().forEach(day -> day.changeTo(day.layout().narrowedTo(part), List.of()));
    }

    /**
     * Takes one step of upkeep: deletes files that nothing names, writes a run, or makes a checkpoint. Returns false if none is
     * due. A step that fails, as on a full disk, has changed nothing, and is due again. Throws {@link
     * hushcount.server.ledger.slot.AuditException} if the effects take a listener over the caps.
     */
    public boolean work() throws IOException {
        return work(true);
    }

    public boolean workWithoutCheckpoints() throws IOException {
        return work(false);
    }

    private boolean work(boolean makesCheckpoints) throws IOException {
        upkeep.lock();
        try {
            List<StoredDay> present = presentDays();
            for (StoredDay day : present) {
                if (deleteGarbage(day) || writeDueRun(day, false)) {
                    return true;
                }
            }
            for (StoredDay day : present) {
                if (makesCheckpoints && makeDueCheckpoint(day)) {
                    return true;
                }
            }
            return false;
        } finally {
            upkeep.unlock();
        }
    }

    /** Writes the pending effects as runs, however short, which frees their heap. */
    public void writePending() throws IOException {
        for (StoredDay day : presentDays()) {
            writeDueRun(day, true);
        }
    }

    /**
     * Forgets the earlier days, destroys their keys, and deletes their folders. That needs no leader, no memory and no new
     * block on the disk. Snapshots that link to those keys lose the days too. After a failure, call it again.
     */
    public void eraseBefore(int day) throws IOException {
        int kept = forgetBefore(day);
        synchronized (this) {
            if (kept <= firstDayOnDisk) {
                return;
            }
        }
        writingRuns.lock();
        try {
            requireOpen();
            DayKeys.destroyBefore(folder, kept);
        } finally {
            writingRuns.unlock();
        }
        upkeep.lock();
        try {
            requireOpen();
            DayKeys.deleteFoldersBefore(folder, kept);
        } finally {
            upkeep.unlock();
        }
        synchronized (this) {
            firstDayOnDisk = Math.max(firstDayOnDisk, kept);
        }
    }

    /** All earlier days have been erased, so this copy cannot judge an event of theirs. */
    public synchronized int firstKeptDay() {
        return firstKeptDay;
    }

    /** The effects that are only in memory. */
    public long pendingBytes() {
        return sum(StoredDay::pendingBytes);
    }

    /** The effects that are in runs, and not yet in images. */
    public long tailBytes() {
        return sum(day -> day.layout().tailBytes());
    }

    /** The part of {@link #tailBytes} that checkpoints should have taken in by now. It is about 0 while they keep up. */
    public long overdueBytes() {
        return sum(day -> day.layout().overdueBytes(limits));
    }

    /** Without the files that only a snapshot still holds. */
    public long diskBytes() {
        return sum(StoredDay::diskBytes);
    }

    public Traffic traffic() {
        return traffic;
    }

    /** Waits for writes that are under way, after which the folder may be used again. Readings fail from now on. */
    @Override
    public void close() {
        upkeep.lock();
        writingRuns.lock();
        try {
            synchronized (this) {
                closed = true;
            }
        } finally {
            writingRuns.unlock();
            upkeep.unlock();
        }
    }

    /** See {@link Limits#roomToGrow} and {@link Limits#quickTailShare}. */
    public void sizeTails(double roomToGrow, double quickTailShare) {
        limits = limits.withRoomToGrow(roomToGrow).withQuickTailShare(quickTailShare);
    }

    Limits limits() {
        return limits;
    }

    /** Also comes after a failed read, whose file may have gone for one of these reasons and not by damage. */
    synchronized void requireKept(int day) throws IOException {
        requireOpen();
        if (day < firstKeptDay) {
            throw new ErasedDayException(day);
        }
    }

    synchronized void unpin(DayView view) {
        StoredDay day = days.get(view.folder().day());
        if (day != null) {
            day.unpin(view);
        }
    }

    void writeSnapshot(SortedMap<Integer, DayView> views, HashRange part, Path snapshot) throws IOException {
        writingRuns.lock();
        try {
            requireOpen();
            int kept = firstKeptDay();
            var manifest = new ShardManifest(part, kept, new TreeMap<>());
            for (DayView view : views.tailMap(kept).values()) {
                manifest.days().put(view.folder().day(), ShardManifest.Day.of(link(view, part, snapshot)));
            }
            manifest.writeInto(snapshot);
        } finally {
            writingRuns.unlock();
        }
    }

    private DayLayout link(DayView view, HashRange part, Path snapshot) throws IOException {
        if (view.pending().isEmpty()) {
            view.folder().create();
            return link(view.folder(), view.layout().narrowedTo(part), snapshot);
        }
        Run run = writeRun(view);
        try {
            return link(view.folder(), view.layout().withRun(run).narrowedTo(part), snapshot);
        } finally {
            // Only now, since a checkpoint could otherwise pass the run and have it deleted before it is linked.
            adopt(run, view);
        }
    }

    private static DayLayout link(DayFolder folder, DayLayout layout, Path snapshot) throws IOException {
        folder.linkInto(snapshot, layout.files());
        return layout;
    }

    private boolean writeDueRun(StoredDay day, boolean evenIfShort) throws IOException {
        synchronized (this) {
            if (!evenIfShort && day.pendingBytes() < day.layout().runBytes(limits)) {
                return false;
            }
        }
        writingRuns.lock();
        try {
            DayView view;
            synchronized (this) {
                if (closed || day.pendingBytes() == 0 || day.folder().day() < firstKeptDay) {
                    return true;
                }
                day.closePieces();
                view = day.view();
            }
            adopt(writeRun(view), view);
            return true;
        } finally {
            writingRuns.unlock();
        }
    }

    private Run writeRun(DayView view) throws IOException {
        view.folder().create();
        return Run.write(view.folder(), view.pending());
    }

    private synchronized void adopt(Run run, DayView written) {
        StoredDay day = days.get(written.folder().day());
        if (day != null) {
            day.addRun(run, written);
        }
    }

    /** Needs no pin, since files are only deleted by the thread that is making the checkpoint. */
    private boolean makeDueCheckpoint(StoredDay day) throws IOException {
        DayView view;
        synchronized (this) {
            view = day.view();
        }
        SlotFiles due = view.layout().dueForCheckpoint(limits).orElse(null);
        if (due == null) {
            return false;
        }
        var checkpoint = new Checkpoint(view, due, limits);
        List<SlotFiles> made = List.of();
        try {
            made = checkpoint.run();
            return true;
        } finally {
            synchronized (this) {
                day.changeTo(day.layout().withCheckpoint(made), checkpoint.written());
            }
        }
    }

    private boolean deleteGarbage(StoredDay day) throws IOException {
        Set<StoredFile> garbage;
        synchronized (this) {
            garbage = day.garbage();
        }
        for (StoredFile file : garbage) {
            day.folder().delete(file);
            synchronized (this) {
                day.noteDeleted(file);
            }
        }
        return !garbage.isEmpty();
    }

    private synchronized List<StoredDay> presentDays() {
        return closed ? List.of() : List.copyOf(days.values());
    }

    private synchronized void add(StoredDay day) {
        days.put(day.folder().day(), day);
    }

    /** Returns the first day that is kept. */
    private synchronized int forgetBefore(int day) {
        firstKeptDay = Math.max(firstKeptDay, day);
        days.headMap(firstKeptDay).clear();
        return firstKeptDay;
    }

    private synchronized long sum(ToLongFunction<StoredDay> bytes) {
        return days.values().stream().mapToLong(bytes).sum();
    }

    private synchronized void requireOpen() throws IOException {
        if (closed) {
            throw new IOException("the shard's files are closed");
        }
    }

    private void requireWithinRange(HashRange part) {
        if (!Ranges.covers(range, part)) {
            throw new IllegalArgumentException(part + " is no part of " + range);
        }
    }
}
