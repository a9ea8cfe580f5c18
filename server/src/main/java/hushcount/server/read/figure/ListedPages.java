package hushcount.server.read.figure;

import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Page;
import hushcount.server.counter.query.Row;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Span;
import hushcount.server.read.release.Stop;
import hushcount.server.read.release.Waiting;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks the counters for the listed rows at a stop within one day. It fetches each page while the one before it is used. */
public final class ListedPages {
    private final CounterReader counters;
    private final Span span;
    private final KeyFilter filter;
    private final int pageRows;
    private CompletableFuture<Page> ahead;
    private boolean hasNext = true;

    public ListedPages(CounterReader counters, Stop stop, KeyFilter filter) {
        this(counters, stop, filter, new byte[0], CounterReader.PAGE_ROWS);
    }

    /** Only the rows after that key. */
    public ListedPages(CounterReader counters, Stop stop, KeyFilter filter, byte[] after, int pageRows) {
        this.pageRows = pageRows;
        this.counters = counters;
        this.filter = filter;
        span = stop.spans().getFirst();
        ahead = fetch(after);
    }

    /** Only the n rows that are largest or, with a period, rose most. */
    public static List<Row> largest(CounterReader counters, Stop stop, KeyFilter filter, int n) {
        Release end = stop.release();
        Integer since = stop.spans().getFirst().since();
        return Waiting.awaitCounters(
                since == null
                        ? counters.top(end.topology(), end.day(), end.minute(), filter, n)
                        : counters.risers(end.topology(), end.day(), since, end.minute(), filter, n));
    }

    public boolean hasNext() {
        return hasNext;
    }

    public List<Row> next() {
        Page page = Waiting.awaitCounters(ahead);
        hasNext = !page.last();
        if (hasNext) {
            ahead = fetch(page.next());
        }
        return page.rows();
    }

    private CompletableFuture<Page> fetch(byte[] after) {
        return counters.listed(
                span.end().topology(),
                span.end().day(),
                span.since(),
                span.end().minute(),
                filter,
                after,
                pageRows);
    }
}
