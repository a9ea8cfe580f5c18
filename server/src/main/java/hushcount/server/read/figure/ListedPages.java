package hushcount.server.read.figure;

import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.OverloadException;
import hushcount.server.counter.query.Page;
import hushcount.server.counter.query.Row;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Span;
import hushcount.server.read.release.Stop;
import hushcount.server.read.release.Waiting;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks the counters for the listed rows at a stop within one day. It fetches each page while the one before it is used. */
public final class ListedPages {
    /** For a later page that busy counters shed, since a refusal would cut the answer off. */
    private static final int MOST_TRIES = 30;

    private final CounterReader counters;
    private final Span span;
    private final KeyFilter filter;
    private final ParkedRows parked = new ParkedRows();
    /** Null once it has shrunk. */
    private @Nullable CompletableFuture<Page> ahead;

    private byte[] after = {};
    private boolean countersHaveMore = true;

    public ListedPages(CounterReader counters, Stop stop, KeyFilter filter) {
        this.counters = counters;
        this.filter = filter;
        span = stop.spans().getFirst();
        ahead = fetch(after, 1);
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

    /** Drops what it holds, and goes on after that key with next to no heap. */
    public void shrink(byte[] lastKey) {
        ahead = null;
        after = lastKey;
        countersHaveMore = true;
    }

    public boolean hasNext() {
        return countersHaveMore || !parked.isEmpty();
    }

    public List<Row> next() {
        if (ahead == null) {
            return nextParked();
        }
        Page page = Waiting.awaitCounters(ahead);
        countersHaveMore = !page.last();
        if (countersHaveMore) {
            ahead = fetch(page.next(), MOST_TRIES);
        }
        return page.rows();
    }

    private List<Row> nextParked() {
        if (parked.isEmpty()) {
            Page page = Waiting.awaitCounters(fetch(after, MOST_TRIES));
            int taken = parked.park(page.rows());
            countersHaveMore = !page.last() || taken < page.rows().size();
            if (taken == 0) {
                return List.of();
            }
            after = page.rows().get(taken - 1).key();
        }
        return parked.takeSome();
    }

    private CompletableFuture<Page> fetch(byte[] lastKey, int tries) {
        return counters.listed(
                        span.end().topology(),
                        span.end().day(),
                        span.since(),
                        span.end().minute(),
                        filter,
                        lastKey)
                .exceptionallyCompose(failure -> tries > 1
                                && Objects.requireNonNullElse(failure.getCause(), failure) instanceof OverloadException
                        ? fetch(lastKey, tries - 1)
                        : CompletableFuture.failedFuture(failure));
    }
}
