package hushcount.server.ledger.protocol;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Prices;
import hushcount.privacy.Publishing;
import hushcount.privacy.Timetable;
import hushcount.privacy.admission.SampleAudit;
import hushcount.server.catalogue.PriceTables;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.state.Outflow;
import hushcount.wire.ByteReader;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes an entry's rows to the outflow, and checks on the way that its effects have paid for each of them
 * ({@link RowMatch}). Copies do not judge, so without this a leader's fault could count an event that no cap has paid for. The
 * rows of a day that was erased before this copy came to the entry go unchecked.
 */
final class RowChecker {
    private static final int BLOCK = 256;
    private static final int[] IN_ORDER = IntStream.range(0, BLOCK).toArray();

    private final Genesis.HashKey countKey;
    private final RowHasher hasher;
    private final int[] starts = new int[BLOCK];
    private final int[] lengths = new int[BLOCK];
    private final long[] hashes = new long[BLOCK];
    private final ReservedKey.Table reservedKeys;
    /** That of the last entry's calibration. Making it costs as much as checking a thousand rows. */
    private Map.@Nullable Entry<Calibration, SampleAudit> audit;

    /** Those of the same calibration; null until this node has them. */
    private @Nullable Prices prices;

    RowChecker(Genesis.HashKey countKey) {
        this.countKey = countKey;
        hasher = new RowHasher(countKey, BLOCK);
        reservedKeys = new ReservedKey.Table(countKey);
    }

    /** @throws MismatchException if they disagree. Some rows may be in the outflow then, so it must not be used again. */
    void pass(JudgedEntry.DayPart part, Calibration calibration, PriceTables tables, Outflow outflow) {
        if (audit == null || !audit.getKey().equals(calibration)) {
            audit = Map.entry(calibration, new SampleAudit(calibration));
            prices = null;
        }
        if (prices == null) {
            prices = tables.pricesOf(calibration).orElse(null);
        }
        RowMatch match = new RowMatch(part, calibration, prices, audit.getValue(), countKey.k0(), reservedKeys);
        Rows rows = part.rows();
        ByteReader in = new ByteReader(rows.bytes(), rows.offset(), rows.length());
        boolean isErased = part.isErased();
        for (int minute = 0; in.hasRemaining(); ) {
            if (rows.bytes()[in.position()] == Rows.MINUTE_FOLLOWS) {
                in.skip(1);
                minute = in.readInt();
            }
            if (Minutes.day(minute) != part.day() || minute < outflow.end().openMinute()) {
                throw new MismatchException("it has rows of a minute that is sealed, or of another day");
            }
            int count = readBlock(in);
            hasher.hash(rows.bytes(), starts, lengths, count, hashes);
            int minuteOfDay = Minutes.ofDay(minute);
            requireWatched(part, calibration, minuteOfDay, count);
            for (int row = 0; row < count && !isErased; row++) {
                match.takeRow(starts[row], starts[row] + lengths[row], hashes[row], minuteOfDay);
            }
            outflow.addAll(minute, hashes, rows.bytes(), starts, lengths, IN_ORDER, count);
        }
        if (!isErased) {
            match.finish();
        }
    }

    /** After its last minute a watched key's noise stays as it is, so one more event would show exactly. */
    private void requireWatched(JudgedEntry.DayPart part, Calibration calibration, int minuteOfDay, int count) {
        int last = calibration.parameters().keys().size() - 1;
        if (calibration.publishing(last) != Publishing.WATCHED) {
            return;
        }
        byte[] rows = part.rows().bytes();
        for (int row = 0; row < count; row++) {
            Timetable own = KeyCodec.keyIndex(rows, starts[row]) == last
                    ? calibration.timetable(part.day(), rows, starts[row], lengths[row])
                    : null;
            if (own != null && !own.covers(minuteOfDay)) {
                throw new MismatchException("a row of the watch list lies outside its release's minutes");
            }
        }
    }

    /** Stops before the next minute. */
    private int readBlock(ByteReader in) {
        int count = 0;
        while (count < BLOCK && in.hasRemaining() && in.array()[in.position()] != Rows.MINUTE_FOLLOWS) {
            lengths[count] = in.readVarint();
            starts[count] = in.skip(lengths[count]);
            count++;
        }
        return count;
    }
}
