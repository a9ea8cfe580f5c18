package hushcount.server.counter.query;

import hushcount.privacy.KeyCodec;
import hushcount.server.catalogue.Catalogue;
import java.util.List;
import java.util.Map;

/**
 * Chooses among listed keys.
 *
 * @param keyIndex the main key (0) or a rollup
 * @param fields the values that fields must have, by their position in that key
 * @param search text that some field, or some detail of the item, must contain in any case; empty for no search
 * @param catalogue the id of the one that gives the items' details; empty if they are not to be read
 * @param itemField the position of its field in the key
 * @param details the values that one of the item's rows must have; an item without rows has only empty ones
 */
public record KeyFilter(
        int keyIndex,
        Map<Integer, String> fields,
        String search,
        String catalogue,
        int itemField,
        Map<String, String> details) {
    public KeyFilter {
        details = Map.copyOf(details);
        fields = Map.copyOf(fields);
        search = folded(search);
    }

    public KeyFilter(int keyIndex, Map<Integer, String> fields, String search) {
        this(keyIndex, fields, search, "", 0, Map.of());
    }

    public static KeyFilter all(int keyIndex) {
        return new KeyFilter(keyIndex, Map.of(), "");
    }

    /** Takes the catalogue that it names. */
    public boolean matches(byte[] key, int offset, int length, Catalogue named) {
        if (KeyCodec.keyIndex(key, offset) != keyIndex) {
            return false;
        }
        if (fields.isEmpty() && search.isEmpty() && details.isEmpty()) {
            return true;
        }
        List<String> values = KeyCodec.decode(key, offset, length);
        boolean found = search.isEmpty();
        for (int field = 0; field < values.size(); field++) {
            String value = values.get(field);
            if (!fields.getOrDefault(field, value).equals(value)) {
                return false;
            }
            found = found || isSought(value);
        }
        if (found && details.isEmpty()) {
            return true;
        }
        List<Catalogue.Row> rows = named.rowsOf(values.get(itemField));
        boolean fits = rows.isEmpty()
                ? details.values().stream().allMatch(String::isEmpty)
                : rows.stream().anyMatch(row -> row.has(details));
        return fits && (found || rows.stream().flatMap(Catalogue.Row::names).anyMatch(this::isSought));
    }

    private boolean isSought(String text) {
        return folded(text).contains(search);
    }

    /** Letter by letter, since a text's lower case depends on where it ends (Σ), and may gain a letter (İ). */
    private static String folded(String text) {
        StringBuilder folded = new StringBuilder(text.length());
        text.codePoints()
                .map(letter -> Character.toLowerCase(Character.toUpperCase(letter)))
                .forEach(letter -> folded.append(letter == 'ß' ? "ss" : Character.toString(letter)));
        return folded.toString();
    }
}
