package hushcount.server.read.chart;

import hushcount.env.Environment;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Row;
import hushcount.server.read.figure.ListedPages;
import hushcount.server.read.figure.ListedRows;
import hushcount.server.read.figure.SteadyLookUp;
import hushcount.server.read.release.Stop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Fetches the rows of one {@link Chart} from the counters. There is no chart if it would outgrow a limit, with its index. */
final class ChartMerge {
    private final Environment env;
    private final CounterReader counters;
    private final Stop stop;
    private final KeyFilter all;
    private final List<ListedRows> runs = new ArrayList<>();
    private long bytesLeft;
    private int rows;

    ChartMerge(Environment env, CounterReader counters, Stop stop, int keyIndex, long mostBytes) {
        this.env = env;
        this.counters = counters;
        this.stop = stop;
        all = KeyFilter.all(keyIndex);
        bytesLeft = mostBytes;
    }

    Optional<Chart> ofLargest(int n) {
        fetch(() -> ListedPages.largest(counters, stop, all, n).stream()
                .sorted(Row.BY_KEY)
                .toList());
        return chart(rows < n);
    }

    Optional<Chart> ofAll() {
        for (ListedPages pages = new ListedPages(counters, stop, all); pages.hasNext() && fits(); ) {
            fetch(pages::next);
        }
        return chart(true);
    }

    private void fetch(Supplier<List<Row>> page) {
        ListedRows.fetch(new SteadyLookUp(env, counters), stop, page, run -> {
            rows += run.size();
            bytesLeft -= run.heapBytes() + (long) run.size() * ChartIndex.BYTES_PER_ROW;
            if (fits()) {
                runs.add(run);
            }
        });
    }

    private boolean fits() {
        return bytesLeft >= 0 && rows <= Chart.MOST_ROWS;
    }

    private Optional<Chart> chart(boolean whole) {
        return fits() ? Optional.of(new Chart(runs, whole)) : Optional.empty();
    }
}
