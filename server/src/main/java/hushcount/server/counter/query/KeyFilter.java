package hushcount.server.counter.query;

import hushcount.privacy.KeyCodec;
import hushcount.server.catalogue.Catalogue;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Chooses among listed keys.
 *
 * @param keyIndex the main key (0) or a rollup
 * @param fields the values that fields must have, by their position in that key
 * @param words to be found among the fields and the details of the item
 * @param catalogue the id of the one that gives the items' details; empty if they are not to be read
 * @param itemField the position of its field in the key
 * @param details the values that one of the item's rows must have; an item without rows has only empty ones
 */
public record KeyFilter(
        int keyIndex,
        Map<Integer, String> fields,
        Search words,
        String catalogue,
        int itemField,
        Map<String, String> details) {
    public KeyFilter {
        details = Map.copyOf(details);
        fields = Map.copyOf(fields);
    }

    public KeyFilter(
            int keyIndex,
            Map<Integer, String> fields,
            String search,
            String catalogue,
            int itemField,
            Map<String, String> details) {
        this(keyIndex, fields, new Search(search), catalogue, itemField, details);
    }

    public KeyFilter(int keyIndex, Map<Integer, String> fields, String search) {
        this(keyIndex, fields, search, "", 0, Map.of());
    }

    public static KeyFilter all(int keyIndex) {
        return new KeyFilter(keyIndex, Map.of(), "");
    }

    public String search() {
        return words.text();
    }

    /** Takes the catalogue that it names. */
    public boolean matches(byte[] key, int offset, int length, Catalogue named) {
        if (KeyCodec.keyIndex(key, offset) != keyIndex) {
            return false;
        }
        if (fields.isEmpty() && words.isEmpty() && details.isEmpty()) {
            return true;
        }
        List<String> values = KeyCodec.decode(key, offset, length);
        for (int field = 0; field < values.size(); field++) {
            String value = values.get(field);
            if (!fields.getOrDefault(field, value).equals(value)) {
                return false;
            }
        }
        boolean found = words.isFoundIn(values);
        if (details.isEmpty() && (found || catalogue.isEmpty())) {
            return found;
        }
        List<Catalogue.Row> rows = named.rowsOf(values.get(itemField));
        boolean fits = rows.isEmpty()
                ? details.values().stream().allMatch(String::isEmpty)
                : rows.stream().anyMatch(row -> row.has(details));
        return fits
                && (found
                        || words.isFoundIn(
                                Stream.concat(values.stream(), rows.stream().flatMap(Catalogue.Row::names))
                                        .toList()));
    }
}
