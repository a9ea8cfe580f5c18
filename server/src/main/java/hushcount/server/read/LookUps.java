package hushcount.server.read;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.counter.query.CounterReader;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts of keys that the analyst names, at a release or through time, with their changes, sums and groups. */
public final class LookUps {
    private final Environment env;
    private final CounterReader counters;
    private final Catalogue catalogue;
    private final Details details;

    public LookUps(Environment env, CounterReader counters, Catalogue catalogue) {
        this.catalogue = catalogue;
        details = new Details(catalogue);
        this.env = env;
        this.counters = counters;
    }

    /** With a period, the row has the change over it too. */
    public Table one(Release release, @Nullable Period period, Map<String, String> key) {
        return rowsOfKey(List.of(new Stop(release, period)), key);
    }

    /** A row for each key or, if the body names groups, for each group in the order of its first key. */
    public Table many(Release release, @Nullable Period period, KeyListBody body) {
        Stop stop = new Stop(release, period);
        KeyList keys = body.keysOf(release, catalogue);
        Readings readings = read(List.of(stop), _ -> keys.encoded());
        RowLayout layout = readings.layout();
        Sum sum = new Sum(layout.figures(), stop);
        readings.at(stop).forEach(sum::add);
        Map<String, Object> summary = new LinkedHashMap<>();
        summary.put("minute", Minutes.format(release.minute()));
        summary.put("sum", sum.members());
        List<String> groupBy = body.groupBy();
        return details.addTo(
                groupBy == null
                        ? layout.table(summary, readings.at(stop))
                        : new Table(
                                summary,
                                Sum.columns(layout.figures(), groupBy),
                                groups(readings, layout, stop, keys),
                                layout.counted()));
    }

    public Table series(Timeline timeline, Map<String, String> key) {
        return rowsOfKey(timeline.stops(), key);
    }

    /** For each of the timeline's minutes in turn, the rows that {@link #many} gives. */
    public Table series(Timeline timeline, KeyListBody body) {
        List<Stop> stops = timeline.stops();
        Readings readings = read(stops, day -> body.keysOf(day, catalogue).encoded());
        RowLayout layout = readings.layout();
        List<String> groupBy = body.groupBy();
        if (groupBy == null) {
            return details.addTo(layout.table(Map.of(), stops.stream().flatMap(readings::at)));
        }
        KeyList keys = body.keysOf(stops.getFirst().release(), catalogue);
        return details.addTo(new Table(
                Map.of(),
                Stream.concat(Stream.of(RowLayout.MINUTE), Sum.columns(layout.figures(), groupBy).stream())
                        .toList(),
                stops.stream()
                        .flatMap(stop -> groups(readings, layout, stop, keys).map(cells -> after(stop, cells))),
                layout.counted()));
    }

    /** Which keys or groups had more or fewer events in a period than in an earlier one of the same length. */
    public Table movers(Period earlier, Period period, KeyListBody body) {
        Movers movers = new Movers(earlier, period);
        KeyList keys = body.keysOf(period.end(), catalogue);
        return details.addTo(movers.rank(read(movers.stops(), _ -> keys.encoded()), keys, body.groupBy()));
    }

    private Readings read(List<Stop> stops, Function<Release, List<byte[]>> keysOf) {
        return new Readings(new SteadyLookUp(env, counters), stops, keysOf);
    }

    private Table rowsOfKey(List<Stop> stops, Map<String, String> key) {
        Readings readings = read(stops, day -> List.of(day.keys().encode(key)));
        return details.addTo(readings.layout().table(Map.of(), stops.stream().flatMap(readings::at)));
    }

    private static Stream<@Nullable Object[]> groups(Readings readings, RowLayout layout, Stop stop, KeyList keys) {
        Map<List<String>, Sum> groups = new LinkedHashMap<>();
        Iterator<Reading> ofKeys = readings.at(stop).iterator();
        for (int key = 0; ofKeys.hasNext(); key++) {
            Reading reading = ofKeys.next();
            keys.groupsOf(key)
                    .forEach(group -> groups.computeIfAbsent(group, _ -> new Sum(layout.figures(), stop))
                            .add(reading));
        }
        return groups.entrySet().stream().map(group -> group.getValue().cells(group.getKey()));
    }

    private static @Nullable Object[] after(Stop stop, @Nullable Object[] cells) {
        @Nullable Object[] row = new Object[1 + cells.length];
        row[0] = stop.release().minute();
        System.arraycopy(cells, 0, row, 1, cells.length);
        return row;
    }
}
