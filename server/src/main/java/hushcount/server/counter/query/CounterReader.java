package hushcount.server.counter.query;

import hushcount.privacy.Parameters;
import hushcount.privacy.Tallies;
import hushcount.server.catalogue.PriceTables;
import hushcount.server.view.Topology;
import hushcount.server.view.View.Published;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads published counts from whichever copies can prove that they hold them. Minutes count from the epoch, and must
 * lie in the given day, at or before its proof. Keys are in {@code KeyCodec}'s encoding.
 *
 * <p>No method blocks. An answer is whole, or its future fails with {@link UnavailableException}: within seconds, unless it is large and its day has many salts.
 * Stages of the futures must not block.
 */
public interface CounterReader {
    /** Keys times minutes in one look-up. */
    int MOST_VALUES = 2_000_000;

    int MOST_TOP_ROWS = 10_000;

    /** All the world's countries. */
    int MOST_GROUPS = 256;

    /**
     * For all the questions of one analyst's request. Overloaded counters put the cluster's own reads first, then those of the
     * newest minute, and choose among these by a lot that is drawn here.
     */
    default CounterReader forRequest(int minute) {
        return this;
    }

    /** This node's tables, which tell how much noise each key has. */
    default PriceTables priceTables() {
        return PriceTables.NONE;
    }

    /**
     * Each key's counts at each minute, in the order of the keys. One key at every minute is a series.
     *
     * @param minutes at least one, in rising order
     */
    CompletableFuture<List<KeyCounts>> lookUp(Topology topology, Published day, List<byte[]> keys, int[] minutes);

    /**
     * Some tens of thousands of the listed rows, in the order of their keys' unsigned bytes.
     *
     * @param after empty for the first page, then the previous page's {@link Page#next}
     */
    default CompletableFuture<Page> listed(
            Topology topology, Published day, int minute, KeyFilter filter, byte[] after) {
        return listed(topology, day, null, minute, filter, after);
    }

    /** The same. With {@code since}, the rows are those that {@link #risers} ranks. */
    CompletableFuture<Page> listed(
            Topology topology, Published day, @Nullable Integer since, int minute, KeyFilter filter, byte[] after);

    /** The listed keys with the largest counts, ties in the order of their keys. */
    CompletableFuture<List<Row>> top(Topology topology, Published day, int minute, KeyFilter filter, int n);

    /** The groups, such as regions, of the largest main keys. Only a listed key makes a group's name public. */
    default CompletableFuture<List<List<String>>> largeGroups(Topology topology, Published day, int minute) {
        Parameters parameters = day.day().plan().calibration().parameters();
        return top(topology, day, minute, KeyFilter.all(0), MOST_TOP_ROWS)
                .thenApply(rows -> rows.stream()
                        .map(row -> Tallies.groupOf(parameters, row.key()))
                        .distinct()
                        .limit(MOST_GROUPS)
                        .toList());
    }

    /**
     * The keys listed at {@code minute} whose counts rose most after the earlier minute {@code since}. With {@code
     * lookups = "listed"}, a key that was not listed by then is ranked by its whole count.
     */
    CompletableFuture<List<Row>> risers(
            Topology topology, Published day, int since, int minute, KeyFilter filter, int n);
}
