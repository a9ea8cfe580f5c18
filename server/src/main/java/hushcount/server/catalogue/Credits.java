package hushcount.server.catalogue;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.KeySpec;
import hushcount.privacy.WatchList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells ledgers what a day's frozen catalogue adds to each rollup's keys: a track's album, each of its artists, and so on. Any
 * thread may ask. The catalogue stays in its file, and only the answers for some of the latest tracks are on the heap.
 */
public final class Credits {
    /** An event adds to at most so many keys of one rollup, which bounds its part of a log entry. */
    public static final int MOST_KEYS_OF_ROLLUP = 32;

    /** They take about 10 MB with ordinary names. */
    private static final int CACHE_BITS = 15;

    private static final int MOST_CACHED_BYTES = 512;

    /**
     * One item's credits.
     *
     * @param item as a field of an encoded key
     * @param parts by key index, the catalogue's part of each of the item's keys, encoded as a key of its own
     * @param releaseMinutes since the epoch, for each of the watch list's parts
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    public record OfItem(byte[] item, byte[][][] parts, long[] releaseMinutes) {}

    private final Catalogue catalogue;
    private final List<KeySpec> keys;

    /** By a hash of the item. Threads may miss or overwrite each other's entries, which never change. */
    private final @Nullable OfItem[] cache = new OfItem[1 << CACHE_BITS];

    public Credits(Catalogue catalogue, List<KeySpec> keys) {
        this.catalogue = catalogue;
        this.keys = keys;
    }

    /** The events' field that holds the item. */
    public String field() {
        return catalogue.field();
    }

    /** For the item that these bytes hold as a key's field. Throws {@link CheckedFile.UnreadableException}. */
    public OfItem of(byte[] bytes, int from, int to) {
        int hash = 0;
        for (int at = from; at < to; at++) {
            hash = 31 * hash + bytes[at];
        }
        int place = (hash * 0x9E37_79B9) >>> (Integer.SIZE - CACHE_BITS);
        OfItem cached = cache[place];
        if (cached != null && Arrays.equals(cached.item, 0, cached.item.length, bytes, from, to)) {
            return cached;
        }
        List<Catalogue.Row> rows =
                catalogue.rowsOf(KeyCodec.decode(bytes, from - 1, to - from + 1).getFirst());
        OfItem found = creditsIn(Arrays.copyOfRange(bytes, from, to), rows);
        if (bytesOf(found) <= MOST_CACHED_BYTES) {
            cache[place] = found;
        }
        return found;
    }

    private OfItem creditsIn(byte[] item, List<Catalogue.Row> rows) {
        byte[][][] parts = new byte[keys.size()][][];
        long[] releaseMinutes = {};
        for (int keyIndex = 0; keyIndex < parts.length; keyIndex++) {
            List<String> columns = keys.get(keyIndex).rule().fromCatalogue();
            parts[keyIndex] = partsIn(columns.isEmpty() ? List.of() : rows, columns);
            if (parts[keyIndex].length > 0 && columns.contains(WatchList.FIELD)) {
                releaseMinutes = Arrays.stream(parts[keyIndex])
                        .mapToLong(
                                part -> WatchList.minuteOf(KeyCodec.decode(part).getFirst())
                                        .orElseThrow())
                        .toArray();
            }
        }
        return new OfItem(item, parts, releaseMinutes);
    }

    /** The distinct ones, in the order of the rows. A row that leaves one of the columns empty gives none. */
    private static byte[][] partsIn(List<Catalogue.Row> rows, List<String> columns) {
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
        byte[][] parts = new byte[distinct.size()][];
        Arrays.setAll(parts, part -> KeyCodec.encode(0, distinct.get(part)));
        return parts;
    }

    private static int bytesOf(OfItem credits) {
        int bytes = credits.item.length;
        for (byte[][] ofRollup : credits.parts) {
            for (byte[] part : ofRollup) {
                bytes += part.length;
            }
        }
        return bytes;
    }
}
