package hushcount.server.read;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.counter.query.CounterReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts of keys that the analyst names, at a release or through time, with their changes, sums and groups. */
public final class LookUps {
    private final Environment env;
    private final CounterReader counters;
    private final Catalogue catalogue;
    private final Details details;
    private final Room room;

    public LookUps(Environment env, CounterReader counters, Catalogue catalogue, Room room) {
        this.room = room;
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
        KeyList keys = body.keysOf(release, catalogue, room);
        Readings readings = read(List.of(stop), keys.encoded());
        RowLayout layout = readings.layout();
        Sum sum = new Sum(layout.figures(), stop);
        readings.at(0).forEach(sum::add);
        Map<String, Object> summary = new LinkedHashMap<>();
        summary.put("minute", Minutes.format(release.minute()));
        summary.put("sum", sum.members());
        List<String> groupBy = body.groupBy();
        return details.addTo(
                groupBy == null
                        ? layout.table(summary, readings.at(0))
                        : new Table(
                                summary,
                                Sum.columns(layout.figures(), groupBy),
                                keys.groups().stream().map(group -> sums(readings, layout, 0, group)),
                                layout.counted()));
    }

    public Table series(Timeline timeline, Map<String, String> key) {
        return rowsOfKey(timeline.stops(), key);
    }

    /** For each of the timeline's minutes in turn, the rows that {@link #many} gives. */
    public Table series(Timeline timeline, KeyListBody body) {
        List<Stop> stops = timeline.stops();
        timeline.requireRoomFor(body.size());
        KeyList keys = body.keysOf(timeline.first(), catalogue, room);
        timeline.requireRoomFor(keys.encoded().size());
        Readings readings = read(stops, keys.encoded());
        RowLayout layout = readings.layout();
        List<String> groupBy = body.groupBy();
        if (groupBy == null) {
            return details.addTo(layout.table(Map.of(), readings.all()));
        }
        List<Group> groups = keys.groups();
        return details.addTo(new Table(
                Map.of(),
                Stream.concat(Stream.of(RowLayout.MINUTE), Sum.columns(layout.figures(), groupBy).stream())
                        .toList(),
                IntStream.range(0, stops.size() * groups.size()).mapToObj(row -> {
                    int stop = row / groups.size();
                    return after(stops.get(stop), sums(readings, layout, stop, groups.get(row % groups.size())));
                }),
                layout.counted()));
    }

    /** Which keys or groups had more or fewer events in a period than in an earlier one of the same length. */
    public Table movers(Period earlier, Period period, KeyListBody body) {
        Movers movers = new Movers(earlier, period);
        KeyList keys = body.keysOf(period.end(), catalogue, room);
        room.reserve((long) Math.max(keys.encoded().size(), keys.groups().size()) * Movers.HEAP_BYTES_PER_ROW);
        Readings readings = new Readings(lookUp(), room, movers.stops(), period.end(), keys.encoded(), false);
        return details.addTo(movers.rank(readings, keys, body.groupBy()));
    }

    /** The keys are in the encoding of the first stop's day. */
    private Readings read(List<Stop> stops, List<byte[]> keys) {
        return new Readings(lookUp(), room, stops, stops.getFirst().release(), keys, true);
    }

    private SteadyLookUp lookUp() {
        return new SteadyLookUp(env, counters);
    }

    private Table rowsOfKey(List<Stop> stops, Map<String, String> key) {
        Readings readings =
                read(stops, List.of(stops.getFirst().release().keys().encode(key)));
        return details.addTo(readings.layout().table(Map.of(), readings.all()));
    }

    private static @Nullable Object[] sums(Readings readings, RowLayout layout, int stop, Group group) {
        Sum sum = new Sum(layout.figures(), readings.stop(stop));
        group.keys().forEach(key -> sum.add(readings.at(stop, key)));
        return sum.cells(group.labels());
    }

    private static @Nullable Object[] after(Stop stop, @Nullable Object[] cells) {
        @Nullable Object[] row = new Object[1 + cells.length];
        row[0] = stop.release().minute();
        System.arraycopy(cells, 0, row, 1, cells.length);
        return row;
    }
}
