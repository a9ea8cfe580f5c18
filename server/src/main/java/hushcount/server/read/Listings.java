package hushcount.server.read;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.KeyCodec;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Page;
import hushcount.server.counter.query.Row;
import hushcount.server.read.RowLayout.Extra;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Answers that name keys, and so hold listed keys only. */
public final class Listings {
    private static final int CANDIDATES_PER_ROW = 4;
    private static final int LEAST_CANDIDATES = 200;

    private final Environment env;
    private final CounterReader counters;
    private final Catalogue catalogue;

    public Listings(Environment env, CounterReader counters, Catalogue catalogue) {
        this.catalogue = catalogue;
        this.env = env;
        this.counters = counters;
    }

    /**
     * Every selected row, in the order of the keys' bytes. The first page needs every shard and is fetched now, so a
     * release that cannot be read is refused before any of it is sent.
     */
    public Table all(Release release, Selection selection, boolean minuteInRows) {
        KeyFilter filter = selection.in(release.keys(), catalogue);
        Pages pages = new Pages(release, null, filter);
        return table(
                release, filter, minuteInRows ? Set.of(Extra.MINUTE) : Set.of(), StreamSupport.stream(pages, false));
    }

    public Table top(Release release, Selection selection, int n) {
        KeyFilter filter = selection.in(release.keys(), catalogue);
        List<Reading> readings = readings(release, null, () -> largest(new Span(null, release), filter, n, n));
        return table(release, filter, Set.of(), readings.stream());
    }

    public Table risers(Release release, Period period, Selection selection, int n) {
        KeyFilter filter = selection.in(release.keys(), catalogue);
        Stream<Reading> readings = period.spans().size() > 1
                ? risersOverDays(period, filter, n)
                : readings(release, period, () -> largest(period.spans().getFirst(), filter, n, n)).stream();
        return table(release, filter, Set.of(Extra.CHANGE), readings);
    }

    /** The groups whose listed keys add up to most or, with a period, rose most. Keys that are not listed are left out. */
    public Table topGroups(Release release, @Nullable Period period, Selection selection, List<String> groupBy, int n) {
        KeyFilter filter = selection.in(release.keys(), catalogue);
        List<String> fields = release.keyFields().get(filter.keyIndex());
        Details details = new Details(catalogue);
        if (Set.copyOf(groupBy).size() < groupBy.size()
                || !groupBy.stream().allMatch(name -> fields.contains(name) || catalogue.describes(name, fields))) {
            throw new Refusal(
                    400,
                    "group_by may name each of these once: "
                            + Stream.concat(
                                            fields.stream(),
                                            catalogue.columns().stream()
                                                    .filter(name -> catalogue.describes(name, fields)))
                                    .collect(Collectors.joining(", "))
                            + ".");
        }
        Stop stop = new Stop(release, period);
        RowLayout layout = layout(release, filter, period == null ? Set.of() : Set.of(Extra.CHANGE));
        FigureColumns figures = layout.figures();
        Map<List<String>, Sum> sums = new LinkedHashMap<>();
        everyListed(stop, filter).forEachOrdered(reading -> {
            Map<String, String> own = new HashMap<>();
            KeyCodec.decode(reading.key()).forEach(value -> own.put(fields.get(own.size()), value));
            details.groupsOf(own, filter.details(), groupBy)
                    .forEach(group -> sums.computeIfAbsent(group, _ -> new Sum(figures, stop))
                            .add(reading));
            KeyListBody.requireRoom(sums.size());
        });
        return details.addTo(new Table(
                summary(release),
                Sum.columns(figures, groupBy),
                sums.entrySet().stream()
                        .sorted(Comparator.comparingLong(
                                group -> -group.getValue().size()))
                        .limit(n)
                        .map(group -> group.getValue().cells(group.getKey())),
                layout.counted()));
    }

    /** The keys that are listed at the end of a stop, or of any of its days. */
    private Stream<Reading> everyListed(Stop stop, KeyFilter filter) {
        if (stop.spans().size() == 1) {
            return StreamSupport.stream(new Pages(stop.release(), stop.period(), filter), false);
        }
        SortedSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        for (Span span : stop.spans()) {
            StreamSupport.stream(new Pages(span.end(), null, filter), false).forEach(reading -> {
                keys.add(reading.key());
                Readings.requireRoom(keys.size(), stop.values());
            });
        }
        return new Readings(new SteadyLookUp(env, counters), List.of(stop), _ -> List.copyOf(keys)).at(stop);
    }

    /** Keys are listed by the day, so each day names its own risers, and these are ranked by their whole change. */
    private Stream<Reading> risersOverDays(Period period, KeyFilter filter, int n) {
        int each = Math.clamp(CANDIDATES_PER_ROW * (long) n, LEAST_CANDIDATES, CounterReader.MOST_TOP_ROWS);
        SteadyLookUp lookUp = new SteadyLookUp(env, counters);
        Stop stop = new Stop(period);
        SortedSet<byte[]> candidates = new TreeSet<>(Arrays::compareUnsigned);
        for (Span span : period.spans()) {
            largest(span, filter, n, each).forEach(row -> candidates.add(row.key()));
            Readings.requireRoom(candidates.size(), stop.values());
        }
        return new Readings(lookUp, List.of(stop), _ -> List.copyOf(candidates))
                .at(stop)
                .filter(reading -> reading.change() != null)
                .sorted(Comparator.comparingLong(reading ->
                        -Objects.requireNonNull(reading.change()).count().count()))
                .limit(n);
    }

    /** The keys that rose most in a span. Any n will do, as long as the answer stays within the limit. */
    private List<Row> largest(Span span, KeyFilter filter, int n, int wanted) {
        Release end = span.end();
        Integer since = span.since();
        int most = Math.min(wanted, CounterReader.MOST_TOP_ROWS);
        List<Row> rows = Waiting.awaitCounters(
                since == null
                        ? counters.top(end.topology(), end.day(), end.minute(), filter, most)
                        : counters.risers(end.topology(), end.day(), since, end.minute(), filter, most));
        if (n > rows.size() && rows.size() == CounterReader.MOST_TOP_ROWS) {
            throw new Refusal(400, "At most 10,000 rows are ranked. Give a smaller n, or download the release.");
        }
        return rows;
    }

    private Table table(Release release, KeyFilter filter, Set<Extra> extras, Stream<Reading> readings) {
        return new Details(catalogue).addTo(layout(release, filter, extras).table(summary(release), readings));
    }

    private static RowLayout layout(Release release, KeyFilter filter, Set<Extra> extras) {
        return new RowLayout(release.parameters(), Set.of(filter.keyIndex()), extras);
    }

    private static Map<String, String> summary(Release release) {
        return Map.of("minute", Minutes.format(release.minute()));
    }

    /**
     * The rows are fetched within their tallies' look-up, so that a ranking, too, ends at a deadline.
     *
     * @param period within the release's day
     */
    private List<Reading> readings(Release release, @Nullable Period period, Supplier<List<Row>> fetch) {
        SteadyLookUp lookUp = new SteadyLookUp(env, counters);
        List<Row> rows = fetch.get();
        Span span = period == null ? new Span(null, release) : period.spans().getFirst();
        DayFigures figures =
                new DayFigures(lookUp, release, rows.stream().map(Row::key).toList(), span.minutes());
        lookUp.finish();
        Integer since = span.since();
        return IntStream.range(0, rows.size())
                .mapToObj(i -> {
                    Row row = rows.get(i);
                    Figure total = figures.total(i, release.minute(), row.waypoints(), row.count());
                    Figure change = since == null
                            ? total
                            : figures.change(i, since, release.minute(), row.earlier(), row.count());
                    return period == null
                            ? new Reading(row.key(), release.minute(), true, total, null, null)
                            : new Reading(row.key(), release.minute(), true, total, change, period.coverage());
                })
                .toList();
    }

    /** Fetches each page while the one before it is written. */
    private final class Pages extends Spliterators.AbstractSpliterator<Reading> {
        private final Release release;
        private final @Nullable Period period;
        private final KeyFilter filter;
        private CompletableFuture<Page> ahead;
        private Iterator<Reading> readings;
        private boolean last;

        /** The period must lie within the release's day. */
        Pages(Release release, @Nullable Period period, KeyFilter filter) {
            super(Long.MAX_VALUE, Spliterator.ORDERED);
            this.release = release;
            this.period = period;
            this.filter = filter;
            ahead = fetch(new byte[0]);
            readings = readings(release, period, this::turn).iterator();
        }

        private CompletableFuture<Page> fetch(byte[] after) {
            Integer since = period == null ? null : period.spans().getFirst().since();
            return counters.listed(release.topology(), release.day(), since, release.minute(), filter, after);
        }

        private List<Row> turn() {
            Page page = Waiting.awaitCounters(ahead);
            last = page.last();
            if (!last) {
                ahead = fetch(page.next());
            }
            return page.rows();
        }

        @Override
        public boolean tryAdvance(Consumer<? super Reading> action) {
            if (!readings.hasNext() && !last) {
                readings = readings(release, period, this::turn).iterator();
            }
            boolean more = readings.hasNext();
            if (more) {
                action.accept(readings.next());
            }
            return more;
        }
    }
}
