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
        for (int place = 0; place < cache.length(); place++) {
            cache.setPlain(place, ItemCredits.UNKNOWN);
        }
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

    /** For some of a block's events, the credits of some item with each one's place. Short loops let their cache misses overlap. */
    public void guess(int[] places, int from, int to, byte[][] guesses) {
        for (int event = from; event < to; event++) {
            guesses[event] = placesWithKeys.get(places[event]) ? cache.getAcquire(places[event]) : ItemCredits.NO_KEYS;
        }
        int loaded = 0;
        for (int event = from; event < to; event++) {
            loaded += guesses[event].length;
        }
        for (int event = from; event < to; event++) {
            byte[] guess = guesses[event];
            loaded += guess.length == 0 ? 0 : guess[guess.length / 2] + guess[guess.length - 1];
        }
        // Keeps the JIT from dropping the loads.
        if (loaded == Integer.MIN_VALUE) {
            throw new AssertionError("too few bytes are loaded for this sum");
        }
    }

    /** That item's {@link ItemCredits}. Throws {@link CheckedFile.UnreadableException}. */
    public byte[] of(byte[] bytes, int from, int to, int place, byte[] guess) {
        if (ItemCredits.areOf(guess, bytes, from, to)) {
            return guess;
        }
        List<Catalogue.Row> rows =
                catalogue.rowsOf(KeyCodec.decode(bytes, from - 1, to - from + 1).getFirst());
        byte[] found = ItemCredits.write(bytes, from, to, rows, keys);
        if (found.length <= MOST_CACHED_BYTES) {
            cache.setRelease(place, found);
        }
        return found;
    }
}
