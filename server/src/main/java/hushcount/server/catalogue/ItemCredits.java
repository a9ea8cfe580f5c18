package hushcount.server.catalogue;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.privacy.WatchList;
import hushcount.wire.ByteWriter;
import hushcount.wire.LittleEndian;
import hushcount.wire.ShortBytes;
import java.util.ArrayList;
import java.util.List;

/**
 * What a catalogue adds to the keys of one item's events. It is a single array, because a ledger reads it for every event, and each
 * further object would be another miss of the processor's cache.
 *
 * <pre>
 * credits: for each key index (4): the offset of its values above, in the low byte, its number of keys;
 *          the item; each rollup's values, key after key
 * </pre>
 *
 * Text is as {@link KeyCodec} writes a field. The main key has no values. Its offset is that of the watched keys' minutes of release (8 each).
 */
public final class ItemCredits {
    /** In place of credits that are not at hand. They are those of no item. */
    public static final byte[] UNKNOWN = {};

    /** An event adds to at most so many keys of one rollup, which bounds its part of a log entry. */
    private static final int MOST_KEYS_OF_ROLLUP = 32;

    private static final int USUAL_BYTES = 160;
    private static final int ITEM = Integer.BYTES * Parameters.MAX_KEYS;

    /** For an item that is known to have no key. They do not name it. */
    static final byte[] NO_KEYS = new byte[ITEM];

    private ItemCredits() {}

    /** The item lies between the two places of the bytes. */
    static byte[] write(byte[] bytes, int from, int to, List<Catalogue.Row> rows, List<KeySpec> keys) {
        ByteWriter out = new ByteWriter(USUAL_BYTES).writeRaw(NO_KEYS).writeRaw(bytes, from, to - from);
        for (int keyIndex = 1; keyIndex < keys.size(); keyIndex++) {
            List<String> columns = keys.get(keyIndex).rule().fromCatalogue();
            List<List<String>> ofKeys = columns.isEmpty() ? List.of() : valuesIn(rows, columns);
            begin(keyIndex, ofKeys.size(), out);
            for (List<String> values : ofKeys) {
                values.forEach(out::writeString);
            }
            if (columns.contains(WatchList.FIELD)) {
                begin(0, 0, out);
                ofKeys.forEach(time ->
                        out.writeLong(WatchList.minuteOf(time.getFirst()).orElseThrow()));
            }
        }
        return out.toByteArray();
    }

    private static void begin(int keyIndex, int keys, ByteWriter out) {
        LittleEndian.putInt(out.array(), Integer.BYTES * keyIndex, out.size() << Byte.SIZE | keys);
    }

    /** The distinct ones, in the order of the rows. A row that leaves one of the columns empty gives none. */
    private static List<List<String>> valuesIn(List<Catalogue.Row> rows, List<String> columns) {
        List<List<String>> distinct = new ArrayList<>(1);
        for (Catalogue.Row row : rows) {
            List<String> values = new ArrayList<>(columns.size());
            for (String column : columns) {
                values.add(column.equals(WatchList.FIELD) ? row.timeOfRelease() : row.get(column));
            }
            if (distinct.size() < MOST_KEYS_OF_ROLLUP && !values.contains("") && !distinct.contains(values)) {
                distinct.add(values);
            }
        }
        return distinct;
    }

    static boolean areOf(byte[] credits, byte[] bytes, int from, int to) {
        int end = ITEM + to - from;
        return credits.length == NO_KEYS.length
                || (end <= credits.length && ShortBytes.equal(credits, ITEM, bytes, from, to - from));
    }

    /** How many keys the item has in a rollup from the catalogue. */
    public static int keys(byte[] credits, int keyIndex) {
        return credits[Integer.BYTES * keyIndex];
    }

    /** Where one of a rollup's values starts. They are numbered through all of its keys. */
    public static int valueOffset(byte[] credits, int keyIndex, int value) {
        return KeyCodec.fieldOffset(credits, offset(credits, keyIndex) - 1, value);
    }

    /** Since the epoch, for one of the item's keys in the watch list. */
    public static long releaseMinute(byte[] credits, int key) {
        return LittleEndian.getLong(credits, offset(credits, 0) + Long.BYTES * key);
    }

    private static int offset(byte[] credits, int keyIndex) {
        return LittleEndian.getInt(credits, Integer.BYTES * keyIndex) >>> Byte.SIZE;
    }
}
