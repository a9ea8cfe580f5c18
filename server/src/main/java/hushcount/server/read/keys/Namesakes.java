package hushcount.server.read.keys;

import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.Catalogue.Row;
import hushcount.server.read.edition.Editions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses a name that several artists or albums have, whose sum would pass for the figure of one. */
final class Namesakes {
    private static final int MOST_NAMED = 4;

    private Namesakes() {}

    /** Namesakes may stand side by side, in rows that {@code groupBy} keeps apart. */
    static void requireNone(Map<String, String> key, List<String> groupBy, Catalogue catalogue) {
        if (key.containsKey(catalogue.field()) || groupBy.contains(catalogue.field())) {
            return;
        }
        String column = key.containsKey("album") ? "album" : "artist";
        String ids = column + "_id";
        boolean canTell = column.equals("album") || catalogue.columns().contains(ids);
        if (!canTell || key.getOrDefault(column, "").isEmpty() || key.containsKey(ids)) {
            return;
        }
        List<String> apart =
                groupBy.stream().filter(Catalogue.DETAILS::contains).toList();
        catalogue
                .rowsWith(key, Editions.detailsOf(key))
                .collect(Collectors.groupingBy(
                        row -> apart.stream().map(row::get).toList()))
                .values()
                .forEach(rows -> requireOne(column, rows));
    }

    private static void requireOne(String column, List<Row> rows) {
        List<Row> firsts = firstOfEach(column, rows);
        if (firsts.size() > 1) {
            String ids = column + "_id";
            String by = Stream.of(ids, "artist", "artist_id", "label")
                    .filter(other -> firsts.stream()
                                    .map(row -> row.get(other))
                                    .distinct()
                                    .count()
                            > 1)
                    .findFirst()
                    .orElse(Catalogue.RELEASED);
            throw new Refusal(
                    400,
                    "The catalogue has %d %ss called \"%s\". Add one of these, or group by %s: %s.%s"
                            .formatted(
                                    firsts.size(),
                                    column,
                                    firsts.getFirst().get(column),
                                    by,
                                    firsts.stream()
                                            .limit(MOST_NAMED)
                                            .map(row -> by + "=" + row.get(by))
                                            .collect(Collectors.joining(", ")),
                                    by.equals(ids) ? "" : " If they are one, give its records one " + ids + "."));
        }
    }

    /** A row of each set of rows that ties hold together. */
    private static List<Row> firstOfEach(String column, List<Row> rows) {
        Map<List<String>, List<Row>> byTie = rows.stream()
                .flatMap(row -> tiesOf(column, row).map(tie -> Map.entry(tie, row)))
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
        List<Row> firsts = new ArrayList<>();
        Set<Row> reached = new HashSet<>();
        for (Row first : rows) {
            if (reached.add(first)) {
                firsts.add(first);
                for (List<Row> next = List.of(first); !next.isEmpty(); ) {
                    next = next.stream()
                            .flatMap(row -> tiesOf(column, row))
                            .flatMap(tie -> Stream.ofNullable(byTie.remove(tie)))
                            .flatMap(Collection::stream)
                            .filter(reached::add)
                            .toList();
                }
            }
        }
        return firsts;
    }

    /** What two rows of one artist or album may share. A compilation without an id has only its label and its date. */
    private static Stream<List<String>> tiesOf(String column, Row row) {
        String id = row.get(column + "_id");
        String artist = row.get("artist_id");
        String label = row.get("label");
        String date = row.get(Catalogue.RELEASED);
        Stream.Builder<List<String>> ties = Stream.<List<String>>builder().add(List.of("item", row.item()));
        if (!id.equals(row.get(column)) || column.equals("artist")) {
            return ties.add(List.of("id", id)).build();
        }
        ties.add(artist.isEmpty() ? List.of("label", label) : List.of("artist", artist));
        return (date.isEmpty() ? ties : ties.add(List.of("release", label, date))).build();
    }
}
