package hushcount.server.catalogue;

import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue.Row;
import java.io.IOException;
import java.util.List;

/**
 * Keeps a forgotten date from lifting an embargo. A record without a date is shown at once, so a hidden one never loses its
 * date. Nor may a new one lack it in an update, which is how releases come, or where the stored catalogue dates every record.
 *
 * @param stored the catalogue that is being replaced or updated, with its hidden rows
 * @param analysts what a reader under the embargo sees now
 */
public record UndatedRecords(Catalogue stored, Scope analysts, boolean newOnesNeedDates, CatalogueInput.Sink out)
        implements CatalogueInput.Sink {
    public static UndatedRecords inUpdate(Catalogue stored, Scope analysts, CatalogueInput.Sink out) {
        return new UndatedRecords(stored, analysts, true, out);
    }

    public static UndatedRecords inReplacement(Catalogue stored, Scope analysts, CatalogueInput.Sink out) {
        boolean datesAll = stored.columns().contains(Catalogue.RELEASED)
                && stored.allRowsWith(Catalogue.RELEASED, "").findAny().isEmpty();
        return new UndatedRecords(stored, analysts, datesAll, out);
    }

    @Override
    public void add(List<String> cells) throws IOException {
        Row row = new Row(cells.getFirst(), cells.subList(1, cells.size()));
        if (row.get(Catalogue.RELEASED).isEmpty()
                && stored.columns().contains(Catalogue.RELEASED)
                && !mayBeShown(row)) {
            throw new Refusal(
                    400,
                    ("The catalogue was not changed: the %s \"%s\" has no \"released\", and analysts have not seen its record."
                                    + " Give its date: any past year if it is out, or 9999 if it has none yet.")
                            .formatted(stored.field(), row.item()));
        }
        out.add(cells);
    }

    /** A track that is out may also have a hidden record, such as that of a coming album. */
    private boolean mayBeShown(Row row) {
        List<Row> rows = stored.rowsOf(row.item());
        List<Row> shown = rows.stream().filter(analysts::isReleased).toList();
        return shown.size() == rows.size()
                ? !shown.isEmpty() || !newOnesNeedDates
                : shown.stream()
                        .anyMatch(one -> one.names().toList().equals(row.names().toList()));
    }

    @Override
    public void lacks(String item, List<String> columns) {
        out.lacks(item, columns);
    }

    @Override
    public void withdraw(String item) {
        out.withdraw(item);
    }

    @Override
    public void end() throws IOException {
        out.end();
    }
}
