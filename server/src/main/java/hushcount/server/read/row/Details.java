package hushcount.server.read.row;

import hushcount.formats.output.Column;
import hushcount.privacy.WatchList;
import hushcount.server.catalogue.Catalogue;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins answers with the stored catalogue. */
public record Details(Catalogue catalogue) {
    /** If the rows name items, each gets its item's details at its end. */
    public Table addTo(Table table, DetailsRoom room) {
        int item = table.columns().indexOf(RowLayout.fieldColumn(catalogue.field()));
        List<Column> added = catalogue.columns().stream()
                .map(RowLayout::fieldColumn)
                .filter(column -> !table.columns().contains(column))
                .toList();
        if (item < 0 || added.isEmpty()) {
            return table;
        }
        return new Table(
                table.summary(),
                Stream.concat(table.columns().stream(), added.stream()).toList(),
                table.rows()
                        .map(cells -> extended(cells, cells[item] instanceof String name ? name : "", added, room))
                        .onClose(room::giveBack),
                table.counted());
    }

    private @Nullable Object[] extended(@Nullable Object[] cells, String item, List<Column> added, DetailsRoom room) {
        List<Catalogue.Row> rows = catalogue.rowsOf(item);
        room.makeRoomFor(rows.stream()
                .flatMapToLong(row -> added.stream()
                        .mapToLong(column -> row.get(column.name()).length()))
                .sum());
        @Nullable Object[] longer = Arrays.copyOf(cells, cells.length + added.size());
        for (int i = 0; i < added.size() && !rows.isEmpty(); i++) {
            String column = added.get(i).name();
            String text = joined(rows, column);
            longer[cells.length + i] = text.isEmpty() ? null : text;
        }
        return longer;
    }

    private static String joined(List<Catalogue.Row> rows, String column) {
        return rows.size() == 1
                ? rows.getFirst().get(column)
                : rows.stream()
                        .map(row -> row.get(column))
                        .filter(value -> !value.isEmpty())
                        .distinct()
                        .collect(Collectors.joining(Catalogue.VALUE_SEPARATOR));
    }

    /** Whether a label is what {@link #addTo} writes for several of an item's rows, as in an answer that is read back. */
    public boolean joins(String item, String column, String label) {
        return label.contains(Catalogue.VALUE_SEPARATOR) && label.equals(joined(catalogue.rowsOf(item), column));
    }

    /**
     * The groups that a key counts in: one for each of its item's artists, say. What the catalogue does not tell is empty
     * text. A watch goes by the records that have its time, if any still do.
     *
     * @param own the key's fields and labels, which have every name that is not one of the catalogue's columns
     * @param wanted details that the item's rows must have
     */
    public List<List<String>> groupsOf(Map<String, String> own, Map<String, String> wanted, List<String> names) {
        List<Catalogue.Row> rows =
                own.keySet().containsAll(names) ? List.of() : catalogue.rowsOf(own.getOrDefault(catalogue.field(), ""));
        if (rows.isEmpty()) {
            return List.of(
                    names.stream().map(name -> own.getOrDefault(name, "")).toList());
        }
        String time = own.get(WatchList.FIELD);
        boolean goesByTime = time != null
                && rows.stream().anyMatch(row -> row.timeOfRelease().equals(time));
        return rows.stream()
                .filter(row ->
                        row.has(wanted) && (!goesByTime || row.timeOfRelease().equals(time)))
                .map(row -> names.stream()
                        .map(name -> own.containsKey(name) ? own.get(name) : row.get(name))
                        .toList())
                .distinct()
                .toList();
    }
}
