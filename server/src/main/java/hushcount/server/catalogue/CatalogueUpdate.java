package hushcount.server.catalogue;

import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue.Row;
import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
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

    /** A column that a record lacks was probably forgotten, and a lost label would hide the track from its own. */
    @Override
    public void lacks(String item, List<String> columns) {
        for (String column : columns) {
            if (stored.columns().contains(column)
                    && stored.rowsOf(item).stream()
                            .anyMatch(row -> !row.details()
                                    .get(Catalogue.DETAILS.indexOf(column))
                                    .isEmpty())) {
                throw refusal(
                        "a record has no \"%s\", which the %s \"%s\" would lose. Give each record whole, with empty text for what is to go"
                                .formatted(column, stored.field(), item));
            }
        }
    }

    @Override
    public void end() throws IOException {
        for (Iterator<Row> rows = stored.allRows().iterator(); rows.hasNext(); ) {
            Row row = rows.next();
            if (!changes.containsKey(row.item())) {
                out.add(Stream.concat(Stream.of(row.item()), row.details().stream())
                        .toList());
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
