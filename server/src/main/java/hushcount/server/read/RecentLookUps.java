package hushcount.server.read;

import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.Scope;
import hushcount.server.read.figure.Reading;
import hushcount.server.read.figure.RecentEstimators;
import hushcount.server.read.release.Stop;
import hushcount.server.read.row.RowLayout;
import hushcount.server.store.LruCache;
import java.util.Map;

/** What a node keeps of its look-ups of one key. A repeated one does not reach the counters, and so gives no second sample of their time. */
record RecentLookUps(RecentEstimators estimators, LruCache<Name, Found> rows) {
    /** Beside its key, which it has as text and encoded. */
    private static final long BYTES_PER_ROW = 1536;

    /** All that a row depends on. */
    record Name(Stop.Id stop, Map<String, String> key, String catalogue, Scope scope) {
        Name(Stop stop, Map<String, String> key, Catalogue seen) {
            this(stop.id(), Map.copyOf(key), seen.id(), seen.scope());
        }
    }

    record Found(RowLayout layout, Reading reading) {}

    RecentLookUps(long mostBytes) {
        this(new RecentEstimators(mostBytes / 4), new LruCache<>(mostBytes / 4 * 3));
    }

    void keep(Name name, Found row) {
        rows.put(name, row, BYTES_PER_ROW + (1L + Character.BYTES) * row.reading.key().length);
    }
}
