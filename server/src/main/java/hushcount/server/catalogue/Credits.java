package hushcount.server.catalogue;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Publishing;
import hushcount.wire.Crc;
import java.util.ArrayList;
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

    /** The place in the cache of the item that these bytes hold as a key's field. */
    private static int placeOf(byte[] bytes, int from, int to) {
        return (Crc.of(bytes, from, to - from) * 0x9E37_79B9) >>> (Integer.SIZE - CACHE_BITS);
    }

    /** For some of a block's events, the credits of some item with each one's place. Short loops let their cache misses overlap. */
    private void guess(int[] places, int from, int to, byte[][] guesses) {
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

    /**
     * Gives some of a block's events their items' {@link ItemCredits}. Throws {@link CheckedFile.UnreadableException}.
     *
     * @param starts by event, where the bytes hold its item as a key's field
     */
    public void findAll(byte[] bytes, int[] starts, int from, int to, byte[][] credits) {
        int[] ends = new int[to];
        int[] places = new int[to];
        for (int event = from; event < to; event++) {
            ends[event] = KeyCodec.fieldOffset(bytes, starts[event] - 1, 1);
            places[event] = placeOf(bytes, starts[event], ends[event]);
        }
        guess(places, from, to, credits);
        int[] missed = new int[to - from];
        List<String> items = new ArrayList<>();
        for (int event = from; event < to; event++) {
            if (!ItemCredits.areOf(credits[event], bytes, starts[event], ends[event])) {
                missed[items.size()] = event;
                items.add(KeyCodec.decode(bytes, starts[event] - 1, ends[event] - starts[event] + 1)
                        .getFirst());
            }
        }
        List<List<Catalogue.Row>> rows = catalogue.rowsOfEach(items);
        for (int at = 0; at < items.size(); at++) {
            int event = missed[at];
            credits[event] = ItemCredits.write(bytes, starts[event], ends[event], rows.get(at), keys);
            if (credits[event].length <= MOST_CACHED_BYTES) {
                cache.setRelease(places[event], credits[event]);
            }
        }
    }
}
