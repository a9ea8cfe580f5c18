package hushcount.server.read.edition;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.WatchList;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.Scope;
import hushcount.server.read.release.DayKeys;
import hushcount.server.read.release.Room;
import hushcount.wire.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds out whether an event of one day can be in two of some keys: whether they agree in the fields that both take from events,
 * and an item fits both. Keys of one rollup do only if it comes from the catalogue, where a duet counts for two artists.
 * It reads catalogues without the reader's scope, since rollups count unreleased tracks too.
 */
public final class Overlaps {
    /** Beside its bytes: an array, its buffer, and its place in a set. */
    private static final int BYTES_PER_MEMBER = 120;

    private final DayKeys shown;
    private final DayKeys day;
    private final Optional<Catalogue> edition;
    private final Editions editions;
    private final Catalogue present;
    private final String itemField;
    private final Room room;
    private final Map<Integer, List<String>> madeColumns = new HashMap<>();
    private int itemsSearched;
    private long reserved;

    /** @param edition the day's; empty if it is gone or the day had none */
    Overlaps(DayKeys shown, DayKeys day, Optional<Catalogue> edition, Editions editions, Room room) {
        this.shown = shown;
        this.day = day;
        this.edition = edition;
        this.editions = editions;
        this.room = room;
        present = editions.present().within(Scope.ALL);
        itemField = edition.orElse(present).field();
    }

    /** Also true if it cannot be told: the day's edition is gone, or it would take more items than a look-up may have. */
    public boolean existAmong(List<byte[]> keys) {
        return existWithinRollups(keys) || existBetweenRollups(keys, (_, _) -> true);
    }

    /** Whether two keys of one rollup from the catalogue add up the same events. */
    public boolean existWithinRollups(List<byte[]> keys) {
        Map<ByteBuffer, List<byte[]>> byEventFields = new HashMap<>();
        for (byte[] key : keys) {
            if (!madeColumnsOf(key).isEmpty()) {
                List<String> values = List.copyOf(new TreeMap<>(eventFieldsOf(key)).values());
                byEventFields
                        .computeIfAbsent(kept(KeyCodec.keyIndex(key, 0), values), _ -> new ArrayList<>(1))
                        .add(key);
            }
        }
        return freeingRoom(byEventFields.values().stream()
                .filter(alike -> alike.size() > 1)
                .anyMatch(alike -> madeColumnsOf(alike.getFirst()).contains(WatchList.FIELD)
                        ? shareAMinute(alike)
                        : shareAnItem(alike)));
    }

    private boolean shareAnItem(List<byte[]> keys) {
        Set<ByteBuffer> items = new HashSet<>();
        return edition.isEmpty()
                || keys.stream()
                        .flatMap(this::itemsOf)
                        .anyMatch(item -> !items.add(kept(0, List.of(item))) || isExhausted());
    }

    /** For the watches of one track. */
    private static boolean shareAMinute(List<byte[]> keys) {
        long[] starts = keys.stream()
                .flatMapToLong(key -> WatchList.minuteOf(KeyCodec.decode(key).getLast()).stream())
                .sorted()
                .toArray();
        return IntStream.range(1, starts.length).anyMatch(at -> starts[at] - starts[at - 1] < WatchList.MINUTES);
    }

    /** The same for keys of different rollups. It looks only at the pairs of key indexes that are to be compared. */
    public boolean existBetweenRollups(List<byte[]> keys, BiPredicate<Integer, Integer> compared) {
        Map<Integer, List<byte[]>> byIndex =
                keys.stream().collect(Collectors.groupingBy(key -> KeyCodec.keyIndex(key, 0)));
        for (var one : byIndex.entrySet()) {
            for (var other : byIndex.entrySet()) {
                if (one.getKey() < other.getKey()
                        && compared.test(one.getKey(), other.getKey())
                        && freeingRoom(share(one.getValue(), other.getValue()))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Works out which of the others' values each key's events can have. */
    private boolean share(List<byte[]> keys, List<byte[]> others) {
        Set<String> own = eventFieldsOf(keys.getFirst()).keySet();
        Set<String> theirs = shown.decode(others.getFirst()).keySet();
        boolean theyHaveItems = theirs.contains(itemField);
        if (theyHaveItems && !own.contains(itemField)) {
            return share(others, keys);
        }
        boolean ownAreMade = !madeColumnsOf(keys.getFirst()).isEmpty();
        List<String> theirMade = madeColumnsOf(others.getFirst());
        boolean eitherIsMade = ownAreMade || !theirMade.isEmpty();
        if (!theyHaveItems && eitherIsMade && edition.isEmpty()) {
            return true;
        }
        Catalogue source = theirMade.isEmpty() ? present : edition.orElse(present);
        boolean goesByItems = !theyHaveItems
                && (ownAreMade
                        || own.contains(itemField)
                        || own.stream()
                                .anyMatch(name ->
                                        present.columns().contains(name) && (eitherIsMade || !theirs.contains(name))));
        List<String> common = theirs.stream()
                .filter(name -> own.contains(name) && !theirMade.contains(name))
                .toList();
        List<String> columns = theirs.stream()
                .filter(name -> goesByItems && source.columns().contains(name) && !common.contains(name))
                .toList();
        if (!columns.isEmpty() && own.contains(itemField) && keys.stream().anyMatch(this::mayBeUnreleased)) {
            return true;
        }
        Set<ByteBuffer> taken = new HashSet<>();
        for (byte[] other : others) {
            Map<String, String> values = shown.decode(other);
            taken.add(kept(0, valuesOf(common, values, columns, name -> values.getOrDefault(name, ""))));
        }
        return keys.stream()
                .flatMap(key -> {
                    Map<String, String> values = shown.decode(key);
                    return columns.isEmpty()
                            ? Stream.of(valuesOf(common, values, columns, _ -> ""))
                            : itemsOf(key)
                                    .flatMap(item -> source.rowsOf(item).stream())
                                    .map(row -> valuesOf(common, values, columns, row::get));
                })
                .anyMatch(values -> taken.contains(pack(0, values)) || isExhausted());
    }

    /** Such a track is taken to be every artist's, so that no sum tells whose it is. */
    private boolean mayBeUnreleased(byte[] key) {
        return editions.hasEmbargo()
                && itemsOf(key).anyMatch(item -> editions.present().rowsOf(item).isEmpty());
    }

    private static List<String> valuesOf(
            List<String> fields, Map<String, String> key, List<String> columns, UnaryOperator<String> cell) {
        return Stream.concat(
                        fields.stream().map(name -> key.getOrDefault(name, "")),
                        columns.stream().map(cell))
                .toList();
    }

    /** A duet that has been withdrawn since is still in both artists' keys of that day. */
    private Stream<String> itemsOf(byte[] key) {
        Map<String, String> values = shown.decode(key);
        String item = values.get(itemField);
        if (item != null) {
            return Stream.of(item);
        }
        Catalogue source = madeColumnsOf(key).isEmpty() ? present : edition.orElseThrow();
        values.keySet().retainAll(source.columns());
        return values.isEmpty() ? Stream.empty() : source.itemsWith(values).peek(_ -> itemsSearched++);
    }

    private boolean isExhausted() {
        return itemsSearched > Room.MOST_KEYS;
    }

    /** Those of a key's fields that the day took from its edition. */
    private List<String> madeColumnsOf(byte[] key) {
        return madeColumns.computeIfAbsent(KeyCodec.keyIndex(key, 0), keyIndex -> {
            Set<String> fields = Set.copyOf(shown.specs().get(keyIndex).fields());
            return day.has(fields)
                    ? day.specs().get(day.keyIndex(fields)).rule().fromCatalogue()
                    : List.of();
        });
    }

    private Map<String, String> eventFieldsOf(byte[] key) {
        Map<String, String> values = shown.decode(key);
        madeColumnsOf(key).forEach(values::remove);
        return values;
    }

    private static ByteBuffer pack(int keyIndex, List<String> values) {
        ByteWriter packed = new ByteWriter().writeVarint(keyIndex);
        values.forEach(packed::writeString);
        return ByteBuffer.wrap(packed.toByteArray());
    }

    private ByteBuffer kept(int keyIndex, List<String> values) {
        ByteBuffer packed = pack(keyIndex, values);
        room.reserve(BYTES_PER_MEMBER + packed.remaining());
        reserved += BYTES_PER_MEMBER + packed.remaining();
        return packed;
    }

    private boolean freeingRoom(boolean answer) {
        room.reuse(reserved);
        reserved = 0;
        return answer;
    }
}
