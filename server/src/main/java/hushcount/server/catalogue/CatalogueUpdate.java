package hushcount.server.catalogue;

import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue.Row;
import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Writes the catalogue that some changes make of the stored one. An item's records in the changes replace all that it had. */
public final class CatalogueUpdate implements CatalogueInput.Sink {
    /** Beside its characters: a string, and its place in the map. */
    private static final int BYTES_PER_ITEM = 96;

    private enum Change {
        REPLACED,
        WITHDRAWN
    }

    private final Catalogue stored;
    private final CatalogueWriter out;
    private final LongConsumer reserveHeap;
    private final Map<String, Change> changes = new HashMap<>();
    private long unknownWithdrawals;

    public CatalogueUpdate(Catalogue stored, CatalogueWriter out, LongConsumer reserveHeap) {
        this.stored = stored;
        this.out = out;
        this.reserveHeap = reserveHeap;
    }

    @Override
    public void add(List<String> cells) throws IOException {
        note(cells.getFirst(), Change.REPLACED);
        out.add(cells);
    }

    @Override
    public void withdraw(String item) {
        if (note(item, Change.WITHDRAWN) && stored.rowsOf(item).isEmpty()) {
            unknownWithdrawals++;
        }
    }

    /** Returns whether it is the item's first change. */
    private boolean note(String item, Change change) {
        Change before = changes.putIfAbsent(item, change);
        if (before == null) {
            reserveHeap.accept(BYTES_PER_ITEM + (long) Character.BYTES * item.length());
        } else if (before != change) {
            throw refusal("the %s \"%s\" is both withdrawn and given a record".formatted(stored.field(), item));
        }
        return before == null;
    }

    /** A column that the changes lack altogether was probably forgotten, and an emptied date would lift an embargo. */
    @Override
    public void end(Set<String> givenColumns) throws IOException {
        List<String> lacking = stored.columns().stream()
                .filter(column -> !givenColumns.contains(column))
                .toList();
        for (Iterator<Row> rows = stored.allRows().iterator(); rows.hasNext(); ) {
            Row row = rows.next();
            Change change = changes.get(row.item());
            if (change == null) {
                out.add(Stream.concat(Stream.of(row.item()), row.details().stream())
                        .toList());
            } else if (change == Change.REPLACED) {
                requireNothingIn(lacking, row);
            }
        }
    }

    private void requireNothingIn(List<String> columns, Row row) {
        for (String column : columns) {
            if (!row.details().get(Catalogue.DETAILS.indexOf(column)).isEmpty()) {
                throw refusal(
                        "the file has no \"%s\", which the %s \"%s\" would lose. Give each record whole, with empty text for what is to go"
                                .formatted(column, stored.field(), row.item()));
            }
        }
    }

    /** A warning, if some withdrawals named no stored item. */
    public Stream<String> notes() {
        return Stream.of("Withdrawn ids that the catalogue did not have: " + unknownWithdrawals + ".")
                .filter(_ -> unknownWithdrawals > 0);
    }

    private static Refusal refusal(String reason) {
        return new Refusal(400, "The catalogue was not changed: " + reason + ".");
    }
}
