package hushcount.server.counter.query;

import hushcount.privacy.KeyCodec;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.KeyJudge;
import hushcount.server.catalogue.Scope;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Chooses among listed keys.
 *
 * @param keyIndex the main key (0) or a rollup
 * @param fields the values that fields must have, by their position in that key
 * @param words to be found among the fields and the details of the item
 * @param catalogue the id of the one that gives the items' details; empty if they are not to be read
 * @param itemField the position of its field in the key; negative if the key lacks it
 * @param details the values that one of the item's rows must have; an item without rows has only empty ones
 * @param scope what the reader may see, of the keys and of the catalogue
 * @param names of the key's fields, if the scope needs them to judge a key; otherwise empty
 * @param madeBy beside {@code names}, the id of the catalogue that made the keys, if one did; otherwise empty
 */
public record KeyFilter(
        int keyIndex,
        Map<Integer, String> fields,
        Search words,
        String catalogue,
        int itemField,
        Map<String, String> details,
        Scope scope,
        List<String> names,
        String madeBy) {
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
        this(keyIndex, fields, new Search(search), catalogue, itemField, details, Scope.ALL, List.of(), "");
    }

    /** Only the keys that the catalogue's reader may see, among those that have these fields. */
    public KeyFilter within(Catalogue seen, List<String> keyFields, String maker) {
        // Most listings of most readers need no catalogue, and so go on while a node lacks its copy.
        boolean judgesKeys = !seen.scope().where().isEmpty()
                || (!seen.scope().now().isEmpty()
                        && !Collections.disjoint(keyFields, maker.isEmpty() ? seen.columns() : Catalogue.DETAILS));
        int item = keyFields.indexOf(seen.field());
        return judgesKeys
                ? new KeyFilter(keyIndex, fields, words, seen.id(), item, details, seen.scope(), keyFields, maker)
                : new KeyFilter(keyIndex, fields, words, catalogue, itemField, details, seen.scope(), List.of(), "");
    }

    public void writeTo(ByteWriter out) {
        out.writeVarint(keyIndex).writeVarint(fields.size());
        fields.forEach((field, value) -> out.writeVarint(field).writeString(value));
        out.writeVarint(details.size());
        new TreeMap<>(details).forEach((name, value) -> out.writeString(name).writeString(value));
        out.writeVarint(names.size());
        names.forEach(out::writeString);
        out.writeString(words.text()).writeString(catalogue).writeInt(itemField);
        scope.writeTo(out);
        out.writeString(madeBy);
    }

    public static KeyFilter readFrom(ByteReader in) {
        int keyIndex = in.readVarint();
        Map<Integer, String> fields = new HashMap<>();
        for (int left = in.readCount(); left > 0; left--) {
            fields.put(in.readVarint(), in.readString());
        }
        Map<String, String> details = new HashMap<>();
        for (int left = in.readCount(); left > 0; left--) {
            details.put(in.readString(), in.readString());
        }
        List<String> names = new ArrayList<>();
        for (int left = in.readCount(); left > 0; left--) {
            names.add(in.readString());
        }
        return new KeyFilter(
                keyIndex,
                fields,
                new Search(in.readString()),
                in.readString(),
                in.readInt(),
                details,
                Scope.readFrom(in),
                names,
                in.readString());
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
        if (fields.isEmpty() && words.isEmpty() && details.isEmpty() && names.isEmpty()) {
            return true;
        }
        List<String> values = KeyCodec.decode(key, offset, length);
        for (int field = 0; field < values.size(); field++) {
            String value = values.get(field);
            if (!fields.getOrDefault(field, value).equals(value)) {
                return false;
            }
        }
        Catalogue seen = named.within(scope);
        if (!names.isEmpty() && !new KeyJudge(seen, madeBy).allowsListing(byName(values))) {
            return false;
        }
        boolean found = words.isFoundIn(values);
        if (details.isEmpty() && (found || catalogue.isEmpty() || itemField < 0)) {
            return found;
        }
        List<Catalogue.Row> rows = seen.rowsOf(values.get(itemField));
        boolean fits = rows.isEmpty()
                ? details.values().stream().allMatch(String::isEmpty)
                : rows.stream().anyMatch(row -> row.has(details));
        return fits
                && (found
                        || words.isFoundIn(
                                Stream.concat(values.stream(), rows.stream().flatMap(Catalogue.Row::names))
                                        .toList()));
    }

    private Map<String, String> byName(List<String> values) {
        Map<String, String> key = new HashMap<>();
        names.forEach(name -> key.put(name, values.get(key.size())));
        return key;
    }
}
