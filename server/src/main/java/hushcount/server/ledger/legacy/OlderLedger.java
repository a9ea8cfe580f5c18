package hushcount.server.ledger.legacy;

import hushcount.server.identity.Genesis;
import hushcount.server.ledger.legacy.judge.Image;
import hushcount.server.ledger.legacy.judge.Ledger;
import hushcount.server.ledger.protocol.Rows;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Standing;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.store.Scratch;
import hushcount.server.view.Origin;
import hushcount.wire.EventColumns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard's state in an older format. It is thread-safe, and has two stages.
 *
 * <ol>
 *   <li>It judges. The log holds events, in entries of the older program and then in {@linkplain OlderEntries finishing} ones. The latter begin
 *       no new day here, so an event that is early for a later day gets {@code retry} until that day has come.
 *   <li>Once such an entry leaves it without a day that can still take events, it {@linkplain #handOver hands over}. Every copy
 *       does so at the same entry. From then on it only answers which ids it has counted.
 * </ol>
 */
public final class OlderLedger implements AutoCloseable {

    /** What is left of a snapshot to write, on another thread. */
    public interface Writing {
        void write() throws IOException;
    }

    private final Ledger ledger;
    private final long mostUndoBytes;
    /** Fair, so that entries and the pieces of a snapshot take turns. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private final Condition imageMoved = lock.newCondition();
    private @Nullable Image unfinished;
    private boolean closed;
    private volatile boolean isFinished;
    private volatile @Nullable Erasure erasure;
    private volatile long listenerBytes;
    private volatile long imageBytes;

    /** @param mostUndoBytes the heap that events may take while a snapshot is being written */
    private OlderLedger(Ledger ledger, long mostUndoBytes) {
        this.ledger = ledger;
        this.mostUndoBytes = mostUndoBytes;
        measure();
    }

    /** For a log of an older format that no snapshot has shortened. */
    public static OlderLedger empty(
            Genesis genesis, Scratch scratch, Origin origin, Origin.Shard shard, long mostUndoBytes) {
        return new OlderLedger(Ledger.empty(genesis, scratch, origin, shard), mostUndoBytes);
    }

    public static boolean isIn(Path snapshot) {
        return Files.exists(LedgerFile.in(snapshot));
    }

    /** About the memory that reading a snapshot takes. The function tells how much of its archived ids finds no room on the disk. */
    public static long bytesToLoad(Path snapshot, LongUnaryOperator overflow) throws IOException {
        long archived = ArchivedBytes.read(snapshot);
        return Math.max(0, Files.size(LedgerFile.in(snapshot)) - archived) + overflow.applyAsLong(archived);
    }

    public static OlderLedger read(Genesis genesis, Scratch scratch, Path snapshot, long mostUndoBytes)
            throws IOException {
        Optional<Erasure> erasure = Erasure.readFrom(Erasure.fileIn(snapshot));
        var read = new OlderLedger(LedgerFile.read(genesis, scratch, LedgerFile.in(snapshot)), mostUndoBytes);
        read.erasure = erasure.orElse(null);
        return read;
    }

    public long listenerBytes() {
        return listenerBytes;
    }

    public long imageBytes() {
        return imageBytes;
    }

    public Standing standing() {
        return locked(ledger::standing);
    }

    public long fenceFloor() {
        return locked(ledger::fenceFloor);
    }

    public Cursor end() {
        return locked(ledger::end);
    }

    /** Present once its listeners have been erased ahead of the log, here or on the copy that its state or entries came from. */
    public Optional<Erasure> erasure() {
        return Optional.ofNullable(erasure);
    }

    /** The caller closes the split, if there is one. */
    public Ledger.Effects apply(byte[] entry) throws IOException {
        if (ErasedEntry.isOne(entry)) {
            return apply(ErasedEntry.decode(entry));
        }
        if (erasure != null) {
            erasure.requireApplicable(entry);
        }
        return locked(() -> {
            while (unfinished != null && unfinished.isOvertaken(mostUndoBytes)) {
                imageMoved.awaitUninterruptibly();
            }
            boolean finishing = OlderEntries.isFinishing(entry);
            Entry events = OlderEntries.decode(entry);
            Ledger.Effects effects = finishing ? ledger.applyWithoutNewDays(events) : ledger.apply(events);
            isFinished = finishing && !ledger.hasOpenDay();
            measure();
            return effects;
        });
    }

    private Ledger.Effects apply(ErasedEntry entry) {
        return locked(() -> {
            erasure = entry.erasure();
            ledger.dropListeners();
            measure();
            isFinished = entry.handsOver();
            return ledger.applyWithRows(entry.shell(), sink -> entry.rows().addTo(sink, ledger.countKey()));
        });
    }

    /** Applies an entry only to learn what it leads to, and returns what can stand for it. */
    ErasedEntry applyAndErase(byte[] entry, Erasure next) throws IOException {
        var rows = new Rows.Writer();
        ledger.recordRows((minute, _, key, offset, length) -> rows.add(minute, key, offset, length));
        Optional.ofNullable(apply(entry).split()).ifPresent(Ledger.Split::close);
        if (ErasedEntry.isOne(entry)) {
            ErasedEntry earlier = ErasedEntry.decode(entry);
            return ErasedEntry.inPlaceOf(earlier.shell(), next, isFinished, earlier.rows());
        }
        return ErasedEntry.inPlaceOf(OlderEntries.decode(entry), next, isFinished, rows.view());
    }

    /** The last day that it has listeners of, or must judge. */
    int lastDay() {
        return locked(ledger::lastOwnDay);
    }

    /** Whether the last entry was the one after which it hands over. */
    public boolean isFinished() {
        return isFinished;
    }

    /** Its standing, its rows that are in no chunk yet, and its fence. */
    public byte[] handOver() {
        return locked(ledger::withoutListeners);
    }

    /** Sets the minute in which each event's id was counted, or else a negative number. It may wait for the disk. */
    public void findCounted(EventColumns events, int[] minutes) {
        var _ = locked(() -> {
            if (closed) {
                Arrays.fill(minutes, -1);
            } else {
                ledger.findCounted(events, minutes);
            }
            return minutes;
        });
    }

    /** For after the handover. Returns whether any ids are left. */
    public boolean forgetBefore(int day) {
        return locked(() -> {
            ledger.forgetBefore(day);
            measure();
            return ledger.hasDays();
        });
    }

    /** Captures the present state. Entries may be applied while it is written. */
    public Writing snapshot(Path snapshot) {
        Image image = locked(() -> {
            unfinished = ledger.image();
            return unfinished;
        });
        long archivedBytes = locked(ledger::archivedBytes);
        Erasure captured = erasure;
        return () -> {
            write(image, snapshot, captured);
            ArchivedBytes.write(snapshot, archivedBytes);
        };
    }

    void writeWithoutListeners(Path snapshot) throws IOException {
        write(locked(ledger::imageWithoutListeners), snapshot, null);
    }

    /** Writes an image of this ledger, such as a split's, and closes it. */
    public void write(Image image, Path snapshot) throws IOException {
        write(image, snapshot, erasure);
    }

    private void write(Image image, Path snapshot, @Nullable Erasure reached) throws IOException {
        try (var out = new LedgerFile(LedgerFile.in(snapshot))) {
            for (byte[] piece = next(image); piece != null; piece = next(image)) {
                out.add(piece);
            }
            out.commit();
            if (reached != null) {
                reached.writeTo(Erasure.fileIn(snapshot));
            }
        } finally {
            var _ = locked(() -> {
                image.close();
                imageMoved.signalAll();
                return image;
            });
        }
    }

    @Override
    public void close() {
        var _ = locked(() -> {
            closed = true;
            ledger.close();
            return closed;
        });
    }

    private byte @Nullable [] next(Image image) {
        lock.lock();
        try {
            imageMoved.signalAll();
            return image.next();
        } finally {
            lock.unlock();
        }
    }

    private void measure() {
        listenerBytes = ledger.listenerBytes();
        imageBytes = listenerBytes - ledger.heldArchiveBytes() + ledger.archivedBytes();
    }

    private <T> T locked(Supplier<T> work) {
        lock.lock();
        try {
            return work.get();
        } finally {
            lock.unlock();
        }
    }
}
