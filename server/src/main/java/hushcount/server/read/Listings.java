package hushcount.server.read;

import hushcount.privacy.Interval;
import hushcount.server.cluster.Refusal;
import hushcount.server.config.Minutes;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Page;
import hushcount.server.counter.query.Row;
import hushcount.server.read.RowLayout.Extra;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Answers that name keys, and so hold listed keys only. */
public final class Listings {
    private final CounterReader counters;

    public Listings(CounterReader counters) {
        this.counters = counters;
    }

    /**
     * Every selected row, in the order of the keys' bytes. The first page needs every shard and is fetched now, so a
     * release that cannot be read is refused before any of it is sent.
     */
    public Table all(Release release, Selection selection, boolean minuteInRows) {
        KeyFilter filter = selection.in(release.keys());
        Pages pages =
                new Pages(after -> counters.listed(release.topology(), release.day(), release.minute(), filter, after));
        return table(
                release,
                filter,
                minuteInRows ? Set.of(Extra.MINUTE) : Set.of(),
                StreamSupport.stream(pages, false),
                Double.NaN);
    }

    public Table top(Release release, Selection selection, int n) {
        KeyFilter filter = selection.in(release.keys());
        List<Row> rows =
                Waiting.awaitCounters(counters.top(release.topology(), release.day(), release.minute(), filter, n));
        return table(release, filter, Set.of(), rows.stream(), Double.NaN);
    }

    public Table risers(Release release, int since, Selection selection, int n) {
        KeyFilter filter = selection.in(release.keys());
        Span.requireBefore(since, release);
        if (Minutes.day(since) != Minutes.day(release.minute())) {
            throw new Refusal(
                    400,
                    "since must be on the minute's own day, as keys are listed by the day. For the rise since midnight, ask /v1/top.");
        }
        Release start = Releases.in(release.view(), since);
        List<Row> rows = Waiting.awaitCounters(
                counters.risers(release.topology(), release.day(), start.minute(), release.minute(), filter, n));
        return table(
                release, filter, Set.of(Extra.CHANGE), rows.stream(), release.stddevSince(filter.keyIndex(), since));
    }

    private static Table table(
            Release release, KeyFilter filter, Set<Extra> extras, Stream<Row> rows, double stddevOfChange) {
        double stddev = release.stddev(filter.keyIndex());
        boolean withChange = extras.contains(Extra.CHANGE);
        return new RowLayout(release.parameters(), Set.of(filter.keyIndex()), extras)
                .table(
                        Map.of("minute", Minutes.format(release.minute())),
                        rows.map(row -> new Reading(
                                row.key(),
                                release.minute(),
                                true,
                                Interval.ofRow(row.count(), stddev),
                                withChange ? Interval.ofChange(row.rise(), stddevOfChange) : null)));
    }

    /** Fetches each page while the one before it is written. */
    private static final class Pages extends Spliterators.AbstractSpliterator<Row> {
        private final Function<byte[], CompletableFuture<Page>> fetch;
        private CompletableFuture<Page> ahead;
        private Page page;
        private int next;

        Pages(Function<byte[], CompletableFuture<Page>> fetch) {
            super(Long.MAX_VALUE, Spliterator.ORDERED);
            this.fetch = fetch;
            ahead = fetch.apply(new byte[0]);
            page = turn();
        }

        private Page turn() {
            Page turned = Waiting.awaitCounters(ahead);
            if (!turned.last()) {
                ahead = fetch.apply(turned.next());
            }
            next = 0;
            return turned;
        }

        @Override
        public boolean tryAdvance(Consumer<? super Row> action) {
            if (next == page.rows().size() && !page.last()) {
                page = turn();
            }
            boolean more = next < page.rows().size();
            if (more) {
                action.accept(page.rows().get(next++));
            }
            return more;
        }
    }
}
