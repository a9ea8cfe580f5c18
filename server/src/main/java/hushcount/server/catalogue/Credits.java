package hushcount.server.catalogue;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Publishing;
import hushcount.wire.Crc;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Tells ledgers what a day's frozen catalogue adds to each rollup's keys: a track's album, each of its artists, and so on. Any
 * thread may ask. The catalogue stays in its file, and only the answers for some of the latest tracks are on the heap.
 */
public final class Credits {
    /** They take about 17 MB with ordinary names, and at most twice that. */
    private static final int CACHE_BITS = 17;

    private static final int MOST_CACHED_BYTES = 256;

    /** Marking more would hold up the day's first events for long. */
    private static final int MOST_MARKED_ITEMS = 20_000;

    private final Catalogue catalogue;
    private final List<KeySpec> keys;

    /** By a hash of the item. Threads may overwrite each other's entries, which never change. */
    private final AtomicReferenceArray<byte[]> cache = new AtomicReferenceArray<>(1 << CACHE_BITS);

    /** An item whose place in the cache is not among these has no key. It never changes. */
    private final BitSet placesWithKeys;

    public Credits(Catalogue catalogue, int day, List<KeySpec> keys) {
        this.catalogue = catalogue;
        this.keys = keys;
        placesWithKeys = findPlacesWithKeys(day);
    }

    /** On most days only the watch list needs the catalogue, and so few items have a key that the others need not be read. */
    private BitSet findPlacesWithKeys(int day) {
        boolean onlyWatches = keys.stream()
                .allMatch(key ->
                        key.rule().fromCatalogue().isEmpty() || key.rule().publishing() == Publishing.WATCHED);
        List<String> watched = onlyWatches
                ? catalogue.itemsWatchedOn(day).limit(MOST_MARKED_ITEMS).toList()
                : List.of();
        BitSet places = new BitSet();
        places.set(0, 1 << CACHE_BITS, !onlyWatches || watched.size() == MOST_MARKED_ITEMS);
        for (String item : watched) {
            byte[] field = KeyCodec.encode(0, List.of(item));
            places.set(placeOf(field, 1, field.length));
        }
        return places;
    }

    /** The events' field that holds the item. */
    public String field() {
        return catalogue.field();
    }

    /** Where {@link #guess} looks for the item that these bytes hold as a key's field. */
    public static int placeOf(byte[] bytes, int from, int to) {
        return (Crc.of(bytes, from, to - from) * 0x9E37_79B9) >>> (Integer.SIZE - CACHE_BITS);
    }

    /** The credits of some item with that place. Fetching a block's guesses in one loop lets their cache misses overlap. */
    public byte[] guess(int place) {
        if (!placesWithKeys.get(place)) {
            return ItemCredits.NO_KEYS;
        }
        byte[] cached = cache.getAcquire(place);
        // Reading the length is what fetches the array.
        return cached != null && cached.length > 0 ? cached : ItemCredits.UNKNOWN;
    }

    /** That item's {@link ItemCredits}. Throws {@link CheckedFile.UnreadableException}. */
    public byte[] of(byte[] bytes, int from, int to, byte[] guess) {
        if (ItemCredits.areOf(guess, bytes, from, to)) {
            return guess;
        }
        List<Catalogue.Row> rows =
                catalogue.rowsOf(KeyCodec.decode(bytes, from - 1, to - from + 1).getFirst());
        byte[] found = ItemCredits.write(bytes, from, to, rows, keys);
        if (found.length <= MOST_CACHED_BYTES) {
            cache.setRelease(placeOf(bytes, from, to), found);
        }
        return found;
    }
}
