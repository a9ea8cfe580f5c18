package hushcount.server.catalogue;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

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
    private boolean isReleased(Catalogue.Row row) {
        return now.isEmpty() || row.get(Catalogue.RELEASED).compareTo(now) <= 0;
    }

    private boolean covers(Catalogue.Row row, String itemField) {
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

    /**
     * Whether all of a key's events lie within {@link #where}. A condition is decided by the key's own field if it has one of that
     * name. Otherwise the catalogue must vouch for every item that the key adds up, and so there must be one: a key of a region
     * alone, or of an artist who also has a track at another label, is outside a label's scope.
     *
     * @param madeBy tells which items the key adds up
     * @param present tells whose they are
     */
    boolean includes(Map<String, String> key, Catalogue madeBy, Catalogue present) {
        boolean needsCatalogue = false;
        for (Map.Entry<String, List<String>> condition : where.entrySet()) {
            String own = key.get(condition.getKey());
            if (own == null
                    ? !Catalogue.DETAILS.contains(condition.getKey())
                    : !condition.getValue().contains(own)) {
                return false;
            }
            needsCatalogue |= own == null;
        }
        if (!needsCatalogue) {
            return true;
        }
        Map<String, String> details = detailsIn(key, madeBy);
        return rowsByItem(key, details, madeBy, present)
                        .anyMatch(rows -> rows.stream().anyMatch(row -> shows(row, present.field())))
                && rowsByItem(key, details, madeBy, present)
                        .allMatch(rows -> rows.stream().anyMatch(row -> covers(row, present.field())));
    }

    /** Whether a key's own fields name an album, say, of which the catalogue has only unreleased rows. */
    boolean isEmbargoed(Map<String, String> key, Catalogue madeBy, Catalogue present) {
        Map<String, String> details = now.isEmpty() ? Map.of() : detailsIn(key, madeBy);
        return !details.isEmpty()
                && rowsByItem(key, details, madeBy, present)
                        .noneMatch(rows -> rows.stream().anyMatch(this::isReleased))
                && rowsByItem(key, details, madeBy, present).anyMatch(rows -> !rows.isEmpty());
    }

    private static Map<String, String> detailsIn(Map<String, String> key, Catalogue whole) {
        Map<String, String> details = new HashMap<>(key);
        details.keySet().retainAll(whole.columns());
        return details;
    }

    /**
     * For each item that a key adds up, the rows that decide who may see it. Those are its present rows with the key's details, or
     * all its present rows if it has lost those details. A withdrawn item is judged by the rows that it was counted with.
     */
    private static Stream<List<Catalogue.Row>> rowsByItem(
            Map<String, String> key, Map<String, String> details, Catalogue madeBy, Catalogue present) {
        String item = key.get(madeBy.field());
        Stream<String> items =
                item != null ? Stream.of(item) : details.isEmpty() ? Stream.empty() : madeBy.itemsWith(details);
        return items.map(one -> {
            List<Catalogue.Row> counted = having(details, madeBy.rowsOf(one));
            List<Catalogue.Row> rows = counted.isEmpty() ? counted : present.rowsOf(one);
            List<Catalogue.Row> unchanged = having(details, rows);
            return rows.isEmpty() ? counted : unchanged.isEmpty() ? rows : unchanged;
        });
    }

    private static List<Catalogue.Row> having(Map<String, String> details, List<Catalogue.Row> rows) {
        return rows.stream().filter(row -> row.has(details)).toList();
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
