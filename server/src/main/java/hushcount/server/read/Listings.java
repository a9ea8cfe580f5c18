package hushcount.server.read;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.KeySpec;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Row;
import hushcount.server.read.chart.ChartReader;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.figure.ListedPages;
import hushcount.server.read.figure.ListedRows;
import hushcount.server.read.figure.Reading;
import hushcount.server.read.figure.SteadyLookUp;
import hushcount.server.read.keys.Bridge;
import hushcount.server.read.keys.KeyListBody;
import hushcount.server.read.lookup.RowReadings;
import hushcount.server.read.release.DayKeys;
import hushcount.server.read.release.Exposure;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Span;
import hushcount.server.read.release.Stop;
import hushcount.server.read.row.Details;
import hushcount.server.read.row.DetailsRoom;
import hushcount.server.read.row.FigureColumns;
import hushcount.server.read.row.RowLayout;
import hushcount.server.read.row.RowLayout.Extra;
import hushcount.server.read.row.Sum;
import hushcount.server.read.row.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers that name keys, and so hold listed keys only. */
public final class Listings {
    private static final int BYTES_PER_GROUP = 72;
    private static final int BYTES_PER_LABEL = 48;
    /** So many published counts of listed keys are read at a time. */
    private static final int VALUES_AT_ONCE = 100_000;

    /** A ranking that lost rows to unconfirmed keys asks for so many times as many. */
    private static final int MORE_ROWS = 4;

    private static final Comparator<Reading> LARGEST_RISE_FIRST =
            Comparator.comparingLong(Reading::rise).reversed().thenComparing(Reading::key, Arrays::compareUnsigned);

    /** Beside its bytes: its array, and its places in a sorted set and a list. */
    private static final int BYTES_PER_CANDIDATE = 72;

    private static final int BYTES_PER_READING = 460;
    private static final int MOST_SMALL_ROWS = 100;
    private static final int MOST_READ_APART = 4;

    /** Two pages of rows, and a Parquet row group. */
    public static final long PAGES_HEAP_BYTES = 12 << 20;

    private final Environment env;
    private final CounterReader counters;
    private final ChartReader charts;
    private final Editions editions;
    private final Catalogue catalogue;
    private final Room room;
    private boolean hasRoomForPages;

    public Listings(Environment env, CounterReader counters, ChartReader charts, Editions editions, Room room) {
        this.room = room;
        this.editions = editions;
        catalogue = editions.present();
        this.env = env;
        this.counters = counters;
        this.charts = charts;
    }

    /**
     * Every selected row, in the order of the keys' bytes. The first page needs every shard and is fetched now, so a
     * release that cannot be read is refused before any of it is sent.
     */
    public Table all(Release release, Selection selection, boolean minuteInRows) {
        return all(release, null, selection, minuteInRows ? Set.of(Extra.MINUTE) : Set.of());
    }

    /** The same. With a period, the rows have its change and its marks too. Between its own releases, an hourly or daily rollup has none. */
    public Table all(Release release, @Nullable Period period, Selection selection, Set<Extra> asked) {
        if (period != null && period.spansDays()) {
            throw new Refusal(
                    400,
                    "A download lists one day's keys, so since must not reach into the day before. Download each day's part, or ask for risers.");
        }
        KeyFilter filter = selection.in(release.keys(), catalogue);
        Stop stop = new Stop(release, period);
        boolean isPublished = release.keys().specs().get(filter.keyIndex()).isPublishedAt(release.minute());
        Stream<Reading> readings = isPublished ? shrinkablePages(stop, filter) : Stream.empty();
        Set<Extra> extras = EnumSet.noneOf(Extra.class);
        extras.addAll(asked);
        extras.addAll(period != null ? Set.of(Extra.CHANGE) : Set.of());
        return table(
                stop,
                filter,
                extras,
                readings,
                // A download has its room from the start, and a refusal would end its stream.
                new DetailsRoom(Room.UNLIMITED));
    }

    private Stream<Reading> shrinkablePages(Stop stop, KeyFilter filter) {
        PagedReadings pages = new PagedReadings(env, counters, room, stop, filter);
        room.offerToShrink(pages::shrink);
        return pages.stream();
    }

    public Table top(Release release, Selection selection, int n) {
        KeyFilter filter = selection.in(release.keys(), catalogue);
        Stop stop = new Stop(release, null);
        return table(stop, filter, Set.of(), ranked(stop, selection, filter, n), new DetailsRoom(room));
    }

    public Table risers(Release release, Period period, Selection selection, int n) {
        KeyFilter filter = selection.in(release.keys(), catalogue);
        Stop stop = new Stop(period);
        return table(stop, filter, Set.of(Extra.CHANGE), ranked(stop, selection, filter, n), new DetailsRoom(room));
    }

    /** The different values that a field has in the selected keys. */
    List<String> valuesOf(String field, Release release, Selection selection) {
        Set<String> values = new HashSet<>();
        listedAt(release, selection).map(key -> key.getOrDefault(field, "")).forEach(value -> {
            if (values.add(value)) {
                room.reserve(heapBytesOf(List.of(value)));
                KeyListBody.requireRoom(values.size());
            }
        });
        return List.copyOf(values);
    }

    /** The keys that are largest or, with a period, rose most. */
    private Stream<Reading> ranked(Stop stop, Selection selection, KeyFilter filter, int n) {
        requirePublished(stop, filter);
        if (stop.spans().size() > 1) {
            return rankEveryListed(stop, selection, filter, n);
        }
        if (n > MOST_SMALL_ROWS) {
            room.takeTurn();
        }
        Optional<Stream<Reading>> merged =
                n <= CounterReader.MOST_TOP_ROWS ? charts.largest(stop, filter, n) : Optional.empty();
        merged.ifPresent(_ -> room.takeShortTurn());
        return merged.orElseGet(() -> rankedByCounters(stop, selection, filter, n));
    }

    /** The counters rank unconfirmed keys too, so it may ask again. */
    private Stream<Reading> rankedByCounters(Stop stop, Selection selection, KeyFilter filter, int n) {
        for (int asked = n; ; asked = Math.min(MORE_ROWS * asked, CounterReader.MOST_TOP_ROWS)) {
            int rows = asked;
            List<Reading> largest = readings(stop, () -> largest(stop, filter, rows));
            List<Reading> confirmed =
                    largest.stream().filter(Listings::isRanked).limit(n).toList();
            if (confirmed.size() == n || largest.size() < asked) {
                return confirmed.stream();
            }
            if (asked == CounterReader.MOST_TOP_ROWS) {
                return rankEveryListed(stop, selection, filter, n);
            }
        }
    }

    private static void requirePublished(Stop stop, KeyFilter filter) {
        stop.release()
                .keys()
                .requirePublished(filter.keyIndex(), stop.spans().getLast().minutes());
    }

    private static boolean isRanked(Reading reading) {
        return !reading.unconfirmed();
    }

    /**
     * Of the groups with a listed and confirmed key, those that add up to most or, with a period, rose most. A search chooses among
     * the catalogue's groups, such as artists, and never cuts one's sum down to the keys that it found.
     */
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
        Bridge bridge = new Bridge(stop, release.keys(), editions);
        if (bridge.carries(filter.keyIndex()) && !groupBy.containsAll(bridge.columnsOf(filter.keyIndex()))) {
            // A duet's change would count twice in one group.
            throw new Refusal(
                    400,
                    "The period reaches back before the rollup %s began, so group_by must name %s."
                            .formatted(fields, String.join(" and ", bridge.columnsOf(filter.keyIndex()))));
        }
        KeySpec rollup = release.keys().specs().get(filter.keyIndex());
        List<String> made = rollup.rule().fromCatalogue();
        List<String> shared = made.stream()
                .filter(column -> !made.contains(Catalogue.NAME_COLUMNS.getOrDefault(column, "")))
                .toList();
        if (!groupBy.containsAll(shared)) {
            throw new Refusal(
                    400,
                    "A track can count in several rows of the rollup %s, so group_by must name %s."
                            .formatted(fields, String.join(" and ", shared)));
        }
        RowLayout layout = layout(stop, filter, period == null ? Set.of() : Set.of(Extra.CHANGE));
        FigureColumns figures = layout.figures().withListedOnly();
        Map<List<String>, Sum> sums = new LinkedHashMap<>();
        // Two editions of an album can share their name and their tracks, and differ only in their ids.
        Map<Sum, List<byte[]>> namesakes = new HashMap<>();
        Function<Reading, List<List<String>>> groupsOf =
                reading -> details.groupsOf(release.keys().decode(reading.key()), filter.details(), groupBy);
        boolean searchChoosesGroups = !selection.search().isEmpty() && !fields.containsAll(groupBy);
        everyListed(stop, selection, filter).forEachOrdered(reading -> {
            for (List<String> group : groupsOf.apply(reading)) {
                Sum sum = sums.computeIfAbsent(group, _ -> {
                    room.reserve(Sum.HEAP_BYTES + heapBytesOf(group));
                    return new Sum(figures, stop, release, editions);
                });
                if (!searchChoosesGroups) {
                    sum.add(reading);
                }
                if (!groupBy.containsAll(made)) {
                    room.reserve(BYTES_PER_GROUP + BYTES_PER_CANDIDATE + reading.key().length);
                    namesakes.computeIfAbsent(sum, _ -> new ArrayList<>(1)).add(reading.key());
                }
            }
            KeyListBody.requireRoom(sums.size());
        });
        namesakes.forEach((sum, keys) -> hideWhatOverlaps(sum, keys, stop, bridge));
        if (searchChoosesGroups && !sums.isEmpty()) {
            addWholeGroups(stop, selection, groupBy, groupsOf, sums);
        }
        GroupMembers members = new GroupMembers(editions, stop, filter, groupBy);
        Set<List<String>> whole = members.areItems()
                ? completeLeaders(sums, members, stop, figures)
                : members.areSingleKeys() ? sums.keySet() : Set.of();
        sums.forEach((group, sum) -> {
            if (!whole.contains(group)) {
                sum.leaveOutUnlistedKeys();
            }
        });
        return details.addTo(
                new Table(
                        summary(release),
                        Sum.columns(figures, groupBy),
                        largestFirst(sums)
                                .limit(n)
                                .map(group -> group.getValue().cells(group.getKey())),
                        layout.counted()),
                new DetailsRoom(room));
    }

    private static Stream<Map.Entry<List<String>, Sum>> largestFirst(Map<List<String>, Sum> sums) {
        return sums.entrySet().stream()
                .sorted(Comparator.comparingLong(group -> -group.getValue().size()));
    }

    /** Gives the leading groups the sums that a look-up of all their keys does. Returns those whose sums are now whole. */
    private Set<List<String>> completeLeaders(
            Map<List<String>, Sum> sums, GroupMembers members, Stop stop, FigureColumns figures) {
        Set<List<String>> whole = new HashSet<>();
        List<byte[]> keys = new ArrayList<>();
        Queue<Sum> sumOfEachKey = new ArrayDeque<>();
        largestFirst(sums)
                .forEachOrdered(group -> members.keysOf(group.getKey()).ifPresent(all -> {
                    room.reserve(all.stream()
                            .mapToLong(key -> BYTES_PER_CANDIDATE + key.length)
                            .sum());
                    whole.add(group.getKey());
                    if (all.size() > group.getValue().keys()) {
                        group.setValue(new Sum(figures, stop, stop.release(), editions));
                        keys.addAll(all);
                        sumOfEachKey.addAll(Collections.nCopies(all.size(), group.getValue()));
                    }
                }));
        if (!keys.isEmpty()) {
            lookUp(keys, stop, Exposure.of(keys, stop.release(), List.of(stop)))
                    .forEachOrdered(reading -> sumOfEachKey.remove().add(reading));
        }
        return whole;
    }

    private void hideWhatOverlaps(Sum sum, List<byte[]> keys, Stop stop, Bridge bridge) {
        if (keys.size() > 1
                && editions.overlapsOn(stop.release(), stop.release().keys(), room)
                        .existAmong(keys)) {
            sum.hideTotal();
        }
        if (keys.size() > 1 && bridge.changesOverlap(keys, room)) {
            sum.hideChange();
        }
    }

    /** Adds up all keys of the groups that a search has found. A few artists are read one by one, and many in one pass over the release. */
    private void addWholeGroups(
            Stop stop,
            Selection selection,
            List<String> groupBy,
            Function<Reading, List<List<String>>> groupsOf,
            Map<List<String>, Sum> sums) {
        DayKeys day = stop.release().keys();
        List<String> fields =
                day.specs().get(selection.in(day, catalogue).keyIndex()).fields();
        String column = groupBy.stream()
                .filter(name -> !fields.contains(name))
                .findFirst()
                .orElseThrow();
        int label = groupBy.indexOf(column);
        List<String> values = sums.keySet().stream()
                .map(group -> group.get(label))
                .distinct()
                .limit(MOST_READ_APART + 1)
                .toList();
        boolean apart = values.size() <= MOST_READ_APART && stop.spans().size() == 1;
        for (String value : apart ? values : values.subList(0, 1)) {
            Map<String, String> filters = new LinkedHashMap<>(selection.filters());
            filters.putAll(apart ? Map.of(column, value) : Map.of());
            Selection unsearched = new Selection(Set.copyOf(fields), filters, "");
            everyListed(stop, unsearched, unsearched.in(day, catalogue))
                    .forEachOrdered(reading -> groupsOf.apply(reading).stream()
                            .filter(group -> !apart || group.get(label).equals(value))
                            .map(sums::get)
                            .filter(Objects::nonNull)
                            .forEach(sum -> sum.add(reading)));
        }
    }

    /** The keys that are listed and confirmed at the end of a stop, or of any of its days. */
    private Stream<Reading> everyListed(Stop stop, Selection selection, KeyFilter filter) {
        requirePublished(stop, filter);
        if (stop.spans().size() == 1) {
            return everyListedOfDay(stop, filter);
        }
        makeRoomForPages();
        SortedMap<byte[], Integer> keys = listedOnAnyDay(stop, selection, filter);
        long atTimesUnlisted = keys.values().stream()
                .filter(days -> days < stop.spans().size())
                .count();
        return lookUp(
                List.copyOf(keys.keySet()),
                stop,
                Exposure.ofRanking(keys.size(), (int) atTimesUnlisted, filter.keyIndex(), stop));
    }

    /** Keys that may be unlisted, such as those listed only yesterday, have the limits of those that an analyst names. */
    private Stream<Reading> lookUp(List<byte[]> keys, Stop stop, Exposure exposure) {
        SteadyLookUp lookUp = new SteadyLookUp(env, counters);
        Bridge bridge = new Bridge(stop, stop.release().keys(), editions);
        room.admitLookUp(exposure);
        return inRuns(keys, stop, bridge).stream().flatMap(some -> {
            room.takeTurn();
            RowReadings readings = new RowReadings(lookUp, room, editions, List.of(stop), some);
            return readings.all().onClose(() -> room.reuse(readings.heapBytes()));
        });
    }

    private Stream<Reading> everyListedOfDay(Stop stop, KeyFilter filter) {
        Optional<Stream<Reading>> merged = charts.every(stop, filter);
        if (merged.isPresent()) {
            room.takeTurn();
            return merged.get();
        }
        makeRoomForPages();
        return new PagedReadings(env, counters, room, stop, filter).stream().filter(Listings::isRanked);
    }

    private void makeRoomForPages() {
        if (!hasRoomForPages) {
            room.reserve(PAGES_HEAP_BYTES);
            hasRoomForPages = true;
        }
        room.takeTurn();
    }

    private static List<List<byte[]>> inRuns(List<byte[]> keys, Stop stop, Bridge bridge) {
        List<List<byte[]>> runs = new ArrayList<>();
        int atOnce = Math.ceilDiv(VALUES_AT_ONCE, stop.values());
        for (int from = 0, to = 0; from < keys.size(); from = to) {
            for (long parts = 0; to < keys.size() && parts < atOnce; ) {
                parts += Math.max(1, bridge.partsOf(keys.get(to++)).count());
            }
            runs.add(keys.subList(from, to));
        }
        return runs;
    }

    /** With the number of days on which each was itself listed, in the encoding of the stop's last day. Each day has its own index for the same key or rollup. */
    private SortedMap<byte[], Integer> listedOnAnyDay(Stop stop, Selection selection, KeyFilter filter) {
        Release shown = stop.release();
        Bridge bridge = new Bridge(stop, shown.keys(), editions);
        int keyIndex = filter.keyIndex();
        Set<String> fields = Set.copyOf(shown.keyFields().get(keyIndex));
        SortedMap<byte[], Integer> keys = new TreeMap<>(Arrays::compareUnsigned);
        Consumer<byte[]> keep = key -> {
            // A row has the last day's total, which may hold a rival's track that an earlier day's did not.
            boolean isShown = !editions.mayHide(keyIndex, shown.keys())
                    || editions.allowsLookUp(shown.keys().decode(key), shown.keys());
            if (isShown && keys.putIfAbsent(key, 0) == null) {
                room.reserve(BYTES_PER_CANDIDATE + key.length);
            }
        };
        for (Span span : stop.spans()) {
            if (bridge.carries(keyIndex) && !span.end().publishes(fields)) {
                listedAt(span.end(), new Selection(bridge.itemFieldsOf(keyIndex), selection.filters(), ""))
                        .flatMap(part -> bridge.wholesOf(part, keyIndex))
                        .filter(key -> filter.matches(key, 0, key.length, catalogue))
                        .forEach(keep);
            } else {
                listedAt(span.end(), new Selection(fields, selection.filters(), selection.search()))
                        .map(values -> shown.keys().encode(keyIndex, values))
                        .forEach(keep.andThen(key -> keys.computeIfPresent(key, (_, days) -> days + 1)));
            }
        }
        return keys;
    }

    private Stream<Map<String, String>> listedAt(Release release, Selection selection) {
        DayKeys day = release.keys();
        return everyListedOfDay(new Stop(release, null), selection.in(day, catalogue))
                .map(reading -> day.decode(reading.key()));
    }

    /** Over several days a key may lead on none of them, so all are read. */
    private Stream<Reading> rankEveryListed(Stop stop, Selection selection, KeyFilter filter, int n) {
        int kept = Math.min(n, CounterReader.MOST_TOP_ROWS);
        room.reserve((long) kept * BYTES_PER_READING);
        PriorityQueue<Reading> best = new PriorityQueue<>(LARGEST_RISE_FIRST.reversed());
        everyListed(stop, selection, filter).forEach(reading -> {
            best.add(reading);
            if (best.size() > kept) {
                best.remove();
            }
        });
        requireRanked(n, best.size());
        return best.stream().sorted(LARGEST_RISE_FIRST);
    }

    /** The keys that rose most within one day. Any n will do, as long as the answer stays within the limit. */
    private List<Row> largest(Stop stop, KeyFilter filter, int n) {
        List<Row> rows = ListedPages.largest(counters, stop, filter, Math.min(n, CounterReader.MOST_TOP_ROWS));
        requireRanked(n, rows.size());
        // Their size is known only now. Until it is reserved, the turns limit how many reads hold so much.
        room.reserve(rows.stream()
                .mapToLong(row -> BYTES_PER_READING + row.key().length)
                .sum());
        return rows;
    }

    private static void requireRanked(int n, int rows) {
        if (n > rows && rows == CounterReader.MOST_TOP_ROWS) {
            throw new Refusal(400, "At most 10,000 rows are ranked. Give a smaller n, or download the release.");
        }
    }

    private Table table(
            Stop stop, KeyFilter filter, Set<Extra> extras, Stream<Reading> readings, DetailsRoom forDetails) {
        return new Details(catalogue)
                .addTo(layout(stop, filter, extras).table(summary(stop.release()), readings), forDetails);
    }

    private RowLayout layout(Stop stop, KeyFilter filter, Set<Extra> extras) {
        return new RowLayout(stop.release(), Set.of(filter.keyIndex()), extras, List.of(stop), editions);
    }

    private static Map<String, String> summary(Release release) {
        return Map.of("minute", Minutes.format(release.minute()));
    }

    private List<Reading> readings(Stop stop, Supplier<List<Row>> fetch) {
        return ListedRows.fetchReadings(new SteadyLookUp(env, counters), stop, fetch);
    }

    private static long heapBytesOf(List<String> labels) {
        return BYTES_PER_GROUP
                + labels.stream()
                        .mapToLong(label -> BYTES_PER_LABEL + (long) Character.BYTES * label.length())
                        .sum();
    }
}
