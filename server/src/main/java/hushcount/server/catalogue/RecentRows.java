package hushcount.server.catalogue;

import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;

/** The rows of the items that were read last, in at most about a kilobyte each. An item has one place, which any thread may overwrite. */
final class RecentRows {
    private static final int MOST_ROWS = 2;
    private static final int MOST_CHARACTERS = 256;

    private record Entry(String item, List<Catalogue.Row> rows) {}

    private final AtomicReferenceArray<Entry> entries;

    RecentRows(int places) {
        entries = new AtomicReferenceArray<>(places);
    }

    List<Catalogue.Row> of(String item, Supplier<List<Catalogue.Row>> read) {
        int place = Math.floorMod(item.hashCode(), entries.length());
        Entry known = entries.getAcquire(place);
        if (known != null && known.item.equals(item)) {
            return known.rows;
        }
        List<Catalogue.Row> rows = read.get();
        if (entries.length() == 1 || isSmall(item, rows)) {
            entries.setRelease(place, new Entry(item, rows));
        }
        return rows;
    }

    private static boolean isSmall(String item, List<Catalogue.Row> rows) {
        return rows.size() <= MOST_ROWS
                && item.length()
                                + rows.stream()
                                        .flatMap(row -> row.details().stream())
                                        .mapToInt(String::length)
                                        .sum()
                        <= MOST_CHARACTERS;
    }
}
