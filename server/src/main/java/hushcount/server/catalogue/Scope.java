package hushcount.server.catalogue;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one reader may see of the catalogue's rows and of the keys.
 *
 * @param where under each key field or column, the values of which a key must have one; empty for all keys
 * @param now rows that are released after this minute, written as in the catalogue, are hidden; empty if none is
 */
public record Scope(Map<String, List<String>> where, String now) {
    public static final Scope ALL = new Scope(Map.of(), "");

    boolean shows(Catalogue.Row row, String itemField) {
        return isReleased(row) && covers(row, itemField);
    }

    /** A day, a month or a year sorts before its minutes, so it counts from its first. A row without a date is released. */
    boolean isReleased(Catalogue.Row row) {
        return now.isEmpty() || row.get(Catalogue.RELEASED).compareTo(now) <= 0;
    }

    boolean covers(Catalogue.Row row, String itemField) {
        for (Map.Entry<String, List<String>> condition : where.entrySet()) {
            String name = condition.getKey();
            String value =
                    name.equals(itemField) ? row.item() : Catalogue.DETAILS.contains(name) ? row.get(name) : null;
            if (value != null && !condition.getValue().contains(value)) {
                return false;
            }
        }
        return true;
    }

    /** Whether each condition is met by the key's own field of that name, or else is left to the catalogue. */
    public boolean allowsFieldsOf(Map<String, String> key) {
        for (Map.Entry<String, List<String>> condition : where.entrySet()) {
            String own = key.get(condition.getKey());
            if (own == null
                    ? !Catalogue.DETAILS.contains(condition.getKey())
                    : !condition.getValue().contains(own)) {
                return false;
            }
        }
        return true;
    }

    public void writeTo(ByteWriter out) {
        out.writeString(now).writeVarint(where.size());
        new TreeMap<>(where).forEach((name, values) -> {
            out.writeString(name).writeVarint(values.size());
            values.forEach(out::writeString);
        });
    }

    public static Scope readFrom(ByteReader in) {
        String now = in.readString();
        Map<String, List<String>> where = new HashMap<>();
        for (int names = in.readCount(); names > 0; names--) {
            List<String> values = new ArrayList<>();
            where.put(in.readString(), values);
            for (int left = in.readCount(); left > 0; left--) {
                values.add(in.readString());
            }
        }
        return new Scope(where, now);
    }
}
