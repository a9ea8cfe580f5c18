package hushcount.server.ledger.legacy;

import hushcount.formats.Minutes;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.protocol.JudgedEntry;
import hushcount.server.ledger.state.Standing;
import hushcount.server.raft.LogRewriter;
import hushcount.server.store.Scratch;
import hushcount.server.view.Origin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Erases an older format's listeners from one copy without a leader. They are not encrypted, and the log's events may be acknowledged but
 * not yet counted. So it judges the whole log, puts an {@link ErasedEntry} in each entry's place, and takes the tables out of the snapshot.
 * Judging is deterministic, so all copies that hold an entry replace it by the same rows, whether or not it is ever committed.
 */
public final class LogEraser implements LogRewriter, AutoCloseable {
    /**
     * What the erasers of a node share.
     *
     * @param notes the directory of the {@link ErasureNote}s
     * @param spareBytes the memory that judging may take
     * @param hasHandedOver whether a snapshot's older tables are kept only for their ids
     */
    public record Node(
            Genesis genesis, Scratch scratch, Path notes, LongSupplier spareBytes, Predicate<Path> hasHandedOver) {}

    /** The tables also hold a day that is not over, so nothing can be erased before that one is. */
    public static final class OpenDayException extends IOException {
        private static final long serialVersionUID = 1;

        OpenDayException(int day) {
            super("an older version also began " + Minutes.formatDay(day));
        }
    }

    private final Node node;
    private final Origin origin;
    private final int shard;
    private final Erasure erasure;
    private @Nullable OlderLedger ledger;
    private boolean hasHandedOver;

    public LogEraser(Node node, Origin origin, int shard, Erasure erasure) {
        this.node = node;
        this.origin = origin;
        this.shard = shard;
        this.erasure = erasure;
    }

    @Override
    public boolean wantsSnapshot(Path snapshot) throws IOException {
        if (!OlderLedger.isIn(snapshot)
                || Erasure.readFrom(Erasure.fileIn(snapshot))
                        .filter(this::isCoveredBy)
                        .isPresent()) {
            return false;
        }
        Standing standing = LedgerFile.standingIn(LedgerFile.in(snapshot));
        int day = node.hasHandedOver.test(snapshot) ? standing.firstKeptDay() : Minutes.day(standing.openMinute());
        return day < erasure.firstKeptDay();
    }

    @Override
    public boolean wantsLog(byte[] firstEntry) throws IOException {
        boolean mayHoldListeners = ErasedEntry.isOne(firstEntry)
                ? !isCoveredBy(ErasedEntry.decode(firstEntry).erasure())
                : OlderEntries.holdsEvents(firstEntry);
        return mayHoldListeners
                && firstShard().isPresent()
                && Minutes.day(origin.firstMinute()) < erasure.firstKeptDay();
    }

    @Override
    public void rewriteSnapshot(Path draft) throws IOException {
        if (!OlderLedger.isIn(draft)) {
            // Its replica has erased through the log after all, just before it stopped.
            hasHandedOver = node.hasHandedOver.test(draft);
            return;
        }
        if (OlderLedger.bytesToLoad(draft, node.scratch::overflowOf) > node.spareBytes.getAsLong()) {
            throw lacksMemory();
        }
        hasHandedOver = node.hasHandedOver.test(draft);
        OlderLedger whole = OlderLedger.read(node.genesis, node.scratch, draft, 0);
        ledger = whole;
        requireErasable(whole);
        Files.delete(LedgerFile.in(draft));
        ArchivedBytes.delete(draft);
        whole.writeWithoutListeners(draft);
        erasure.writeTo(Erasure.fileIn(draft));
    }

    @Override
    public byte[] rewriteEntry(byte[] entry) throws IOException {
        if (JudgedEntry.isOne(entry)) {
            return entry;
        }
        if (hasHandedOver) {
            // It was on its way at the handover, and no copy applies it.
            return ErasedEntry.withoutEffect(erasure).encode();
        }
        if (ledger == null) {
            ledger = OlderLedger.empty(
                    node.genesis, node.scratch, origin, firstShard().orElseThrow(), 0);
        }
        ErasedEntry erased = ledger.applyAndErase(entry, erasure);
        requireErasable(ledger);
        hasHandedOver = erased.handsOver();
        return erased.encode();
    }

    @Override
    public void finish() throws IOException {
        new ErasureNote(node.notes, shard).write(erasure);
    }

    @Override
    public void close() {
        Optional.ofNullable(ledger).ifPresent(OlderLedger::close);
    }

    private void requireErasable(OlderLedger judged) throws IOException {
        if (judged.lastDay() >= erasure.firstKeptDay()) {
            throw new OpenDayException(judged.lastDay());
        }
        if (judged.listenerBytes() > 0 && node.spareBytes.getAsLong() < 0) {
            throw lacksMemory();
        }
    }

    private boolean isCoveredBy(Erasure earlier) {
        return earlier.firstKeptDay() >= erasure.firstKeptDay();
    }

    private Optional<Origin.Shard> firstShard() {
        return origin.shards().stream().filter(first -> first.id() == shard).findFirst();
    }

    private static IOException lacksMemory() {
        return new IOException("this node lacks the memory to judge its log");
    }
}
