package hushcount.server.ledger.legacy.judge;

import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.legacy.table.FormatOne;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.RowSink;
import hushcount.server.ledger.state.ShardState;
import hushcount.server.ledger.state.Standing;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.store.Scratch;
import hushcount.server.view.Origin;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import hushcount.wire.EventColumns;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's state machine. The same entries give the same verdicts and chunks, byte for byte, whenever images were
 * taken or restored. It has no clock or thread, no files but scratch, and is not thread-safe.
 */
public final class Ledger extends ShardState implements AutoCloseable {
    /**
     * All that an entry leads to.
     *
     * @param verdicts for each of its batches
     * @param split the shard that it split off
     * @param forgotDay whether a day has passed the horizon, whose listeners older images and entries still show
     */
    public record Effects(
            List<Verdicts> verdicts,
            List<Chunk> chunks,
            @Nullable Split split,
            boolean forgotDay) {}

    /** A new shard and its first state. The caller closes it. */
    public record Split(int child, Image image) implements AutoCloseable {
        @Override
        public void close() {
            image.close();
        }
    }

    private final Days days;
    private final Judge judge;
    private RowSink recorder = (_, _, _, _, _) -> {};

    private Ledger(Genesis genesis, Scratch scratch, ShardState parts) {
        this(parts, new Days(genesis.countKey().k0(), scratch));
    }

    private Ledger(ShardState parts, Days days) {
        super(parts);
        this.days = days;
        this.judge = new Judge(genesis.countKey(), days, outflow, (minute, hash, key, offset, length) -> {
            outflow.add(minute, hash, key, offset, length);
            recorder.add(minute, hash, key, offset, length);
        });
    }

    /** The scratch takes heavy listeners' older ids. */
    public static Ledger empty(Genesis genesis, Scratch scratch, Origin origin, Origin.Shard shard) {
        return new Ledger(genesis, scratch, first(genesis, origin, shard));
    }

    /** Starts from an {@link Image}'s first piece; {@link #load} must get the others. */
    public static Ledger restore(Genesis genesis, Scratch scratch, byte[] firstPiece) {
        ByteReader in = new ByteReader(firstPiece);
        Ledger ledger = readHead(genesis, scratch, in);
        ledger.days.readLayouts(in);
        return ledger;
    }

    /** Starts from the first piece of a format-1 image; {@link #loadFormatOne} must get the others. */
    static Ledger restoreFormatOne(Genesis genesis, Scratch scratch, byte[] firstPiece) {
        return readHead(genesis, scratch, new ByteReader(firstPiece));
    }

    private static Ledger readHead(Genesis genesis, Scratch scratch, ByteReader in) {
        return new Ledger(genesis, scratch, readFrom(in, genesis));
    }

    public void load(byte[] piece) {
        ByteReader in = new ByteReader(piece);
        days.get(in.readInt()).load(in.readByte(), in);
    }

    void loadFormatOne(byte[] piece) {
        ByteReader in = new ByteReader(piece);
        int day = in.readInt();
        // A day that is over has left no rules, and any exact table will do for its ids.
        Parameters parameters = standing.rulesOf(day)
                .map(rules -> rules.calibration().parameters())
                .orElse(Parameters.DEFAULT.withCaps(new Caps(1, 1, 0)).withVersions(RuleVersions.FIRST));
        FormatOne.load(days.open(day, parameters, standing.range()), in);
        tidy();
    }

    /** Passes the listeners on to a new ledger. This one must not be used or closed afterwards. */
    Ledger becomeChild(byte[] handover) {
        return new Ledger(readWithoutFence(new ByteReader(handover), genesis), days);
    }

    public Genesis.HashKey countKey() {
        return genesis.countKey();
    }

    /** The memory that the listeners take. */
    public long listenerBytes() {
        return days.bytes();
    }

    /** What their older ids take in an image, and as a rule on disk. */
    public long archivedBytes() {
        return days.archivedBytes();
    }

    /** The part of that which is in the listeners' memory, because the disk had no room. */
    public long heldArchiveBytes() {
        return days.heldArchiveBytes();
    }

    /** Takes a short step that frees memory, and says whether there was one. It changes nothing that entries lead to. */
    public boolean tidy() {
        return days.tidy();
    }

    public Image image() {
        return new Image(this, days);
    }

    public Image imageWithoutListeners() {
        return new Image(this, days.none());
    }

    /**
     * Forgets the earlier days' listeners without an entry, so the ledger no longer equals the other copies. Events of those
     * days are late from now on, whatever time is logged next, since their caps are gone.
     */
    public void forgetBefore(int day) {
        standing = standing.forgettingBefore(day);
        days.forgetBefore(day);
    }

    /** Frees all listeners, and leaves the rest as it is. */
    public void dropListeners() {
        days.forgetBefore(Integer.MAX_VALUE);
    }

    /** From now on that sink also gets each row that judging makes. */
    public void recordRows(RowSink sink) {
        recorder = sink;
    }

    public boolean hasDays() {
        return days.size() > 0;
    }

    /** Whether a day that it must finish can still take events. */
    public boolean hasOpenDay() {
        return lastOwnDay() >= Minutes.day(standing.openMinute());
    }

    /** Its standing, outflow and fence. */
    public byte[] withoutListeners() {
        ByteWriter out = new ByteWriter();
        writeTo(out);
        return out.toByteArray();
    }

    /** Sets the minute in which each event's id was counted, or else a negative number. The listeners must be this shard's. */
    public void findCounted(EventColumns events, int[] minutes) {
        judge.findCounted(events, minutes);
    }

    public Effects apply(Entry entry) {
        return apply(entry, true, _ -> {});
    }

    /** Events of a later day than it must finish are left at {@code retry}. */
    public Effects applyWithoutNewDays(Entry entry) {
        return apply(entry, false, _ -> {});
    }

    /** For an entry whose events were taken out. The consumer adds the rows that they led to. */
    public Effects applyWithRows(Entry entry, Consumer<RowSink> rows) {
        return apply(entry, false, rows);
    }

    /** The last day that it has a table for, or whose rules only it can follow. */
    public int lastOwnDay() {
        return standing.rules().stream()
                .filter(DayRules::needOlderTables)
                .mapToInt(DayRules::day)
                .reduce(days.last(), Math::max);
    }

    private Effects apply(Entry entry, boolean beginsDays, Consumer<RowSink> rows) {
        Standing before = standing;
        standing = before.after(entry.rules(), entry.timeMillis());
        // Refused events are in the log too, though they leave nothing in a table.
        boolean forgotDay = days.forgetBefore(standing.firstKeptDay()) || before.forgetsDayBy(standing);
        days.follow(standing);
        boolean seals = standing.openMinute() > before.openMinute();
        int child = seals && !standing.children().contains(entry.splitChild()) ? entry.splitChild() : 0;
        outflow.advance(before, standing, child, entry.tag());
        Split split = child == 0 ? null : splitOff(child);
        // A seal must not wait for this.
        if (!seals) {
            tidy();
        }
        int lastDay = beginsDays ? Integer.MAX_VALUE : lastOwnDay();
        List<Verdicts> verdicts = new ArrayList<>(entry.batches().size());
        for (EventBatch batch : entry.batches()) {
            verdicts.add(
                    fence.admit(batch.stamp()) ? judge.judge(standing, batch, lastDay) : new Verdicts(batch.count()));
        }
        rows.accept(outflow);
        return new Effects(verdicts, outflow.drain(), split, forgotDay);
    }

    /** The child takes the upper half's listeners. Rows name no listener, so those that wait for a later minute stay. */
    private Split splitOff(int child) {
        Image image = new Image(stateOfChild(child, standing.range()), days);
        standing = standing.withoutChild(child);
        days.narrowTo(standing.range());
        return new Split(child, image);
    }

    @Override
    public void close() {
        dropListeners();
    }
}
