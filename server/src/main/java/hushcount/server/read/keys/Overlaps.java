package hushcount.server.read.keys;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.WatchList;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.read.release.DayKeys;
import hushcount.server.read.release.Room;
import hushcount.server.read.row.Details;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds out whether an event can be in two of some keys: whether they agree in the fields that both have, and the catalogue has
 * an item that fits both. Keys of one rollup do only if it comes from the catalogue, where a duet counts for two artists.
 */
final class Overlaps {
    /** Beside its bytes: an array, its buffer, and its place in a set. */
    private static final int BYTES_PER_MEMBER = 120;

    private final DayKeys day;
    private final Catalogue catalogue;
    private final Room room;
    private final Map<Integer, Catalogue> makers = new HashMap<>();
    private int itemsSearched;

    Overlaps(DayKeys day, Catalogue catalogue, Room room) {
        this.day = day;
        this.catalogue = catalogue;
        this.room = room;
    }

    /** Also true if it would take more items to tell than a look-up may have. */
    boolean existAmong(Stream<byte[]> keys) {
        List<byte[]> all = keys.toList();
        return shareAnItem(all) || existAmong(all.stream(), (_, _) -> true);
    }

    /** Whether two keys of one rollup from the catalogue add up the same item's key. */
    boolean shareAnItem(List<byte[]> keys) {
        List<byte[]> derived = keys.stream()
                .filter(key -> !columnsOf(key).isEmpty() && !columnsOf(key).contains(WatchList.FIELD))
                .toList();
        Set<ByteBuffer> parts = new HashSet<>();
        long bytes = 0;
        boolean shared = false;
        for (int at = 0; at < derived.size() && derived.size() > 1 && !shared; at++) {
            byte[] key = derived.get(at);
            for (Iterator<Map<String, String>> own =
                            partsOf(day.decode(key), makerOf(key)).iterator();
                    own.hasNext() && !shared; ) {
                Map<String, String> part = new TreeMap<>(own.next());
                part.keySet().removeAll(columnsOf(key));
                byte[] packed = KeyCodec.encode(KeyCodec.keyIndex(key, 0), List.copyOf(part.values()));
                room.reserve(BYTES_PER_MEMBER + packed.length);
                bytes += BYTES_PER_MEMBER + packed.length;
                shared = !parts.add(ByteBuffer.wrap(packed)) || itemsSearched > Room.MOST_KEYS;
            }
        }
        room.reuse(bytes);
        return shared;
    }

    /** A duet that has been withdrawn since is still in both artists' keys of that day. */
    private Catalogue makerOf(byte[] key) {
        return makers.computeIfAbsent(
                KeyCodec.keyIndex(key, 0),
                keyIndex -> catalogue.edition(day.catalogueOf(keyIndex)).orElse(catalogue));
    }

    private List<String> columnsOf(byte[] key) {
        return day.specs().get(KeyCodec.keyIndex(key, 0)).rule().fromCatalogue();
    }

    /** @param compared which pairs of key indexes to look at */
    boolean existAmong(Stream<byte[]> keys, BiPredicate<Integer, Integer> compared) {
        Map<Integer, List<byte[]>> byIndex = keys.collect(Collectors.groupingBy(key -> KeyCodec.keyIndex(key, 0)));
        for (var one : byIndex.entrySet()) {
            for (var other : byIndex.entrySet()) {
                if (one.getKey() < other.getKey()
                        && compared.test(one.getKey(), other.getKey())
                        && share(one.getValue(), other.getValue())) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean share(List<byte[]> keys, List<byte[]> others) {
        Set<String> own = day.decode(keys.getFirst()).keySet();
        Set<String> theirs = day.decode(others.getFirst()).keySet();
        boolean theyHaveItems = theirs.contains(catalogue.field());
        if (theyHaveItems && !own.contains(catalogue.field())) {
            return share(others, keys);
        }
        boolean needsCatalogue = !theyHaveItems
                && (own.contains(catalogue.field())
                        || own.stream().anyMatch(name -> isColumn(name) && !theirs.contains(name)));
        List<String> names = theirs.stream()
                .filter(name -> own.contains(name) || (needsCatalogue && isColumn(name)))
                .toList();
        Set<ByteBuffer> taken = new HashSet<>();
        long bytes =
                others.stream().mapToLong(key -> BYTES_PER_MEMBER + key.length).sum();
        room.reserve(bytes);
        others.stream().flatMap(key -> valuesOf(key, names)).forEach(taken::add);
        boolean shared = keys.stream()
                .flatMap(key -> valuesOf(key, names))
                .anyMatch(values -> taken.contains(values) || itemsSearched > Room.MOST_KEYS);
        room.reuse(bytes);
        return shared;
    }

    /** What a key's events have for these names. The catalogue tells those that the key lacks. */
    private Stream<ByteBuffer> valuesOf(byte[] key, List<String> names) {
        Map<String, String> own = day.decode(key);
        return (own.keySet().containsAll(names) ? Stream.of(own) : partsOf(own, makerOf(key)))
                .flatMap(part -> new Details(catalogue).groupsOf(part, Map.of(), names).stream())
                .map(values -> ByteBuffer.wrap(Group.pack(values)));
    }

    private Stream<Map<String, String>> partsOf(Map<String, String> key, Catalogue madeBy) {
        if (key.containsKey(catalogue.field())) {
            return Stream.of(key);
        }
        Map<String, String> wanted = new HashMap<>(key);
        wanted.keySet().retainAll(madeBy.columns());
        return (wanted.isEmpty() ? Stream.<String>empty() : madeBy.itemsWith(wanted)).map(item -> {
            itemsSearched++;
            Map<String, String> part = new HashMap<>(key);
            part.put(catalogue.field(), item);
            return part;
        });
    }

    private boolean isColumn(String name) {
        return catalogue.columns().contains(name);
    }
}
