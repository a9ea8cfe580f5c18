package hushcount.server.read;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.figure.SteadyLookUp;
import hushcount.server.read.keys.Denominator;
import hushcount.server.read.keys.Group;
import hushcount.server.read.keys.KeyCompletion;
import hushcount.server.read.keys.KeyList;
import hushcount.server.read.keys.KeyListBody;
import hushcount.server.read.keys.Naming;
import hushcount.server.read.keys.SharedEvents;
import hushcount.server.read.lookup.Movers;
import hushcount.server.read.lookup.Readings;
import hushcount.server.read.lookup.RowReadings;
import hushcount.server.read.release.Counted;
import hushcount.server.read.release.Exposure;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Stop;
import hushcount.server.read.release.Timeline;
import hushcount.server.read.row.Details;
import hushcount.server.read.row.DetailsRoom;
import hushcount.server.read.row.FigureColumns;
import hushcount.server.read.row.RatioRow;
import hushcount.server.read.row.RowLayout;
import hushcount.server.read.row.Sum;
import hushcount.server.read.row.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts of keys that the analyst names, at a release or through time, with their changes, sums and groups. */
public final class LookUps {
    private final Environment env;
    private final CounterReader counters;
    private final RecentLookUps recent;
    private final Editions editions;
    private final Catalogue catalogue;
    private final Details details;
    private final Room room;

    public LookUps(Environment env, CounterReader counters, Editions editions, Room room) {
        this(env, counters, new RecentLookUps(0), editions, room);
    }

    LookUps(Environment env, CounterReader counters, RecentLookUps recent, Editions editions, Room room) {
        this.recent = recent;
        this.room = room;
        this.editions = editions;
        catalogue = editions.present();
        details = new Details(catalogue);
        this.env = env;
        this.counters = counters;
    }

    /** With a period, the row has the change over it too. A key that names the catalogue's columns gives its items' sum. */
    public Table one(Release release, @Nullable Period period, Map<String, String> key) {
        List<Stop> stop = List.of(new Stop(release, period));
        RecentLookUps.Name name = new RecentLookUps.Name(stop.getFirst(), key, catalogue);
        Optional<RecentLookUps.Found> known = recent.rows().get(name);
        if (known.isPresent()) {
            // The limits and the deadline hold all the same, so that they do not show what other analysts have asked.
            lookUp(Exposure.of(1, stop.getFirst())).finish();
            return withDetails(
                    known.get().layout().table(Map.of(), Stream.of(known.get().reading())));
        }
        if (asksForSum(stop, key)) {
            return many(release, period, KeyListBody.ofSum(key));
        }
        RowReadings readings = readKey(stop, key);
        var found = new RecentLookUps.Found(
                readings.layout(), readings.all().findFirst().orElseThrow());
        // The layout of a watched key holds on to its view, which is too large for the cache.
        if (!found.layout().figures().hasWatch()) {
            recent.keep(name, found);
        }
        return withDetails(found.layout().table(Map.of(), Stream.of(found.reading())));
    }

    /**
     * One key's figure over another's. A rollup has the tracks of each day's own catalogue, and a sum of tracks has the present one's.
     * So unless one rollup answers for both keys, both are read by their tracks.
     *
     * @param over the values in which the denominator differs
     */
    public Table ratio(Release release, @Nullable Period period, Map<String, String> named, Map<String, String> over) {
        Map<String, String> numerator = Denominator.partWithin(named, over, catalogue);
        Map<String, String> denominator = Denominator.of(named, over, catalogue);
        List<Stop> stop = List.of(new Stop(release, period));
        KeyCompletion completion = completionAt(stop);
        List<Map<String, String>> keys = List.of(numerator, denominator);
        boolean byItems = keys.stream().anyMatch(key -> asksForSum(stop, key))
                || !numerator.keySet().equals(denominator.keySet());
        List<Table> figures = keys.stream()
                .map(key -> byItems && completion.hasItems(key)
                        ? many(release, period, KeyListBody.ofSum(key), _ -> true)
                        : one(release, period, key))
                .toList();
        boolean oneHasOnlyItsRollup = keys.stream()
                .anyMatch(key -> !completion.hasItems(key)
                        && !catalogue
                                .chosenBy(key, completion.naming().fields())
                                .isEmpty());
        return RatioRow.of(
                release.minute(),
                figures.getFirst(),
                figures.getLast(),
                !(oneHasOnlyItsRollup && keys.stream().anyMatch(completion::hasItems) && byItems));
    }

    /** A row for each key or, if the body names groups, for each group in the order of its first key. */
    public Table many(Release release, @Nullable Period period, KeyListBody body) {
        return many(release, period, body, _ -> false);
    }

    private Table many(Release release, @Nullable Period period, KeyListBody body, Predicate<KeyList> wantsItems) {
        Stop stop = new Stop(release, period);
        KeyList keys = body.keysOf(release, completionAt(List.of(stop)), room, wantsItems);
        RowReadings readings = read(List.of(stop), keys.encoded());
        RowLayout layout = readings.layout();
        Sum sum = readings.sumOfAll(
                body.isSpread() ? layout.figures().withListedOnly() : layout.figures(),
                0,
                keys.sharedByAll().daysOf(0));
        if (body.isSpread()) {
            sum.leaveOutUnlistedKeys();
        }
        Map<String, Object> summary = new LinkedHashMap<>();
        summary.put("minute", Minutes.format(release.minute()));
        summary.put("sum", sum.members());
        List<String> groupBy = body.groupBy();
        return withDetails(
                groupBy == null
                        ? layout.table(summary, readings.all())
                        : new Table(
                                summary,
                                Sum.columns(layout.figures(), groupBy),
                                new Stretch(List.of(stop), keys, readings).sumsAtOnlyStop(layout.figures()),
                                layout.counted()));
    }

    public Table series(Timeline timeline, Map<String, String> key) {
        if (asksForSum(timeline.stops(), key)) {
            return series(timeline, KeyListBody.ofSum(key), false);
        }
        RowReadings readings = readKey(timeline.stops(), key);
        return withDetails(readings.layout().table(Map.of(), readings.all()));
    }

    /** For each of the timeline's minutes in turn, the rows that {@link #many} gives. */
    public Table series(Timeline timeline, KeyListBody body, boolean errorParts) {
        timeline.requireRoomFor(body.size());
        List<String> groupBy = body.groupBy();
        if (groupBy == null) {
            RowReadings readings = read(
                    timeline.stops(), keysAt(timeline.stops(), timeline, body).encoded());
            return withDetails(readings.layout().table(Map.of(), readings.all()));
        }
        List<List<Stop>> alike = namedAlike(timeline.stops());
        Naming.requireOneMeaning(
                groupBy,
                alike.stream().map(stops -> Naming.ofTotals(stops, catalogue)).toList());
        List<Stretch> stretches =
                alike.stream().map(stops -> stretch(timeline, stops, body)).toList();
        List<RowLayout> layouts =
                stretches.stream().map(stretch -> stretch.readings.layout()).toList();
        FigureColumns figures = layouts.stream()
                .map(RowLayout::figures)
                .reduce(FigureColumns::with)
                .map(columns -> errorParts ? columns.withErrorParts() : columns)
                .orElseThrow();
        Counted counted = layouts.stream().anyMatch(layout -> layout.counted() == Counted.LISTENERS)
                ? Counted.LISTENERS
                : Counted.EVENTS;
        return withDetails(new Table(
                Map.of(),
                Stream.concat(Stream.of(RowLayout.MINUTE), Sum.columns(figures, groupBy).stream())
                        .toList(),
                stretches.stream()
                        .map(stretch -> stretch.sums(figures, counted))
                        .reduce(Stream::concat)
                        .orElseThrow(),
                counted));
    }

    /** Some stops in a row, at which the same keys are read. */
    private record Stretch(List<Stop> stops, List<Group> groups, SharedEvents shared, RowReadings readings) {
        Stretch(List<Stop> stops, KeyList keys, RowReadings readings) {
            this(stops, keys.groups(), keys.sharedInGroups(), readings);
        }

        /** In a series of listeners, a stretch of events has no figures. */
        Stream<@Nullable Object[]> sums(FigureColumns figures, Counted unit) {
            boolean hasUnit = readings.layout().counted() == unit;
            return IntStream.range(0, stops.size() * groups.size()).mapToObj(row -> {
                int stop = row / groups.size();
                return Table.inFront(
                        stops.get(stop).release().minute(), sum(stop, row % groups.size(), figures, hasUnit));
            });
        }

        Stream<@Nullable Object[]> sumsAtOnlyStop(FigureColumns figures) {
            return IntStream.range(0, groups.size()).mapToObj(group -> sum(0, group, figures, true));
        }

        private @Nullable Object[] sum(int stop, int group, FigureColumns figures, boolean hasUnit) {
            Sum sum = readings.sum(figures, stop, groups.get(group)::keys, shared.daysOf(group));
            if (!hasUnit) {
                sum.hideTotal();
                sum.hideChange();
            }
            return sum.cells(groups.get(group).labels());
        }
    }

    private Stretch stretch(Timeline timeline, List<Stop> stops, KeyListBody body) {
        KeyList keys = keysAt(stops, timeline, body);
        return new Stretch(stops, keys, read(stops, keys.encoded()));
    }

    private KeyList keysAt(List<Stop> stops, Timeline timeline, KeyListBody body) {
        KeyList keys = body.keysOf(stops.getFirst().release(), completionAt(stops), room);
        timeline.requireRoomFor(keys.encoded().size());
        return keys;
    }

    /** Cuts the stops where a rollup that has a column's name begins or ends. */
    private List<List<Stop>> namedAlike(List<Stop> stops) {
        List<List<Stop>> stretches = new ArrayList<>();
        Set<Set<String>> before = null;
        for (Stop stop : stops) {
            Set<Set<String>> rollups = Naming.ofTotals(List.of(stop), catalogue).rollups();
            if (!rollups.equals(before)) {
                stretches.add(new ArrayList<>());
            }
            stretches.getLast().add(stop);
            before = rollups;
        }
        return stretches;
    }

    /** Which keys or groups had more or fewer events in a period than in an earlier one of the same length. */
    public Table movers(Period earlier, Period period, KeyListBody body) {
        Movers movers = new Movers(earlier, period, editions);
        // Counts after the caps cannot be compared, but a group is the same when its tracks stand in, and they have
        // estimates.
        KeyList keys = body.keysOf(
                period.end(),
                KeyCompletion.ofChanges(movers.stops(), editions),
                room,
                given -> body.groupBy() != null && given.hasUnmeasuredRollup());
        room.reserve((long) Math.max(keys.encoded().size(), keys.groups().size()) * Movers.HEAP_BYTES_PER_ROW);
        SteadyLookUp lookUp = lookUp(Exposure.of(keys.encoded(), period.end(), movers.stops()));
        Readings readings = new Readings(lookUp, room, movers.stops(), period.end(), keys.encoded(), false);
        readings.requireNoGuess(editions);
        return withDetails(movers.rank(readings, keys, body.groupBy()));
    }

    /** The keys are in the encoding of the first stop's day. */
    private RowReadings read(List<Stop> stops, List<byte[]> keys) {
        SteadyLookUp lookUp = lookUp(Exposure.of(keys, stops.getFirst().release(), stops));
        RowReadings readings = new RowReadings(lookUp, room, editions, stops, keys);
        readings.requireNoGuess();
        return readings;
    }

    /** Any wait lies within the look-up, so that its deadline rounds the wait and the work together. */
    private SteadyLookUp lookUp(Exposure exposure) {
        SteadyLookUp lookUp = new SteadyLookUp(env, counters, recent.estimators());
        room.admitLookUp(exposure);
        return lookUp;
    }

    private KeyCompletion completionAt(List<Stop> stops) {
        return KeyCompletion.ofTotals(stops, editions);
    }

    private boolean asksForSum(List<Stop> stops, Map<String, String> key) {
        KeyCompletion completion = completionAt(stops);
        KeyCompletion.Completed completed = completion.withIds(key, List.of());
        return completed.byItems()
                || completion.naming().asksForSum(completed.key(), catalogue)
                || completion.withTimes(completed.key(), Map.of()).size() > 1;
    }

    private RowReadings readKey(List<Stop> stops, Map<String, String> given) {
        KeyCompletion completion = completionAt(stops);
        Map<String, String> key = completion
                .withTimes(completion.withIds(given, List.of()).key(), Map.of())
                .stream()
                .findFirst()
                .orElseThrow(completion::notWatched);
        return read(stops, List.of(stops.getFirst().release().keys().encode(key)));
    }

    private Table withDetails(Table table) {
        return details.addTo(table, new DetailsRoom(room));
    }
}
