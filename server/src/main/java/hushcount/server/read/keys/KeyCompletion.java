package hushcount.server.read.keys;

import hushcount.formats.Minutes;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Publishing;
import hushcount.privacy.WatchList;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Stop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Fills in the parts of a rollup's key that the catalogue knows, so that analysts need not: the id that goes with a name, and a
 * watched track's time of release.
 *
 * @param days the last release that is read of each day, in order
 * @param catalogue the present one, within the reader's scope
 */
public record KeyCompletion(List<Release> days, Naming naming, Catalogue catalogue, LocalFiles files) {
    /** In place of a time of release. */
    private static final String RELEASE = "release";

    private static final int MOST_NAMED_CHOICES = 10;

    public static KeyCompletion of(List<Stop> stops, Naming naming, Catalogue catalogue, LocalFiles files) {
        Map<Integer, Release> lastByDay = new TreeMap<>();
        Stream.concat(Stop.daysOf(stops).stream(), Stream.of(stops.getLast().release()))
                .forEach(release -> lastByDay.put(Minutes.day(release.minute()), release));
        return new KeyCompletion(List.copyOf(lastByDay.values()), naming, catalogue, files);
    }

    private Release last() {
        return days.getLast();
    }

    /** A value of the watch list's field as keys have it, or empty if it stands for each track's own time. */
    public static Optional<String> timeIn(String value) {
        return value.equals(RELEASE)
                ? Optional.empty()
                : Optional.of(WatchList.timeOf(WatchList.minuteOf(value)
                        .orElseThrow(() -> new Refusal(
                                400,
                                WatchList.FIELD
                                        + " must be \"release\", or a time of release such as 2026-03-06T05:00Z."))));
    }

    /**
     * If the key means a rollup with ids, it gets the ids of its names, or the names of its ids.
     *
     * @param labels names that may only label the key's groups
     */
    public Map<String, String> withIds(Map<String, String> key, List<String> labels) {
        if (!last().parameters().needCatalogue()) {
            return key;
        }
        Set<String> names = new HashSet<>(key.keySet());
        names.removeIf(name -> labels.contains(name)
                && !naming.fields().contains(name)
                && !catalogue.columns().contains(name));
        return last().keys()
                .namedBy(names)
                .filter(rollup ->
                        !names.containsAll(rollup.fields()) && naming.rollups().contains(Set.copyOf(rollup.fields())))
                .map(rollup -> withIds(key, rollup))
                .orElse(key);
    }

    private Map<String, String> withIds(Map<String, String> key, KeySpec rollup) {
        List<String> columns = rollup.rule().fromCatalogue();
        Map<String, String> wanted = new TreeMap<>(key);
        wanted.keySet().retainAll(columns);
        List<Map<String, String>> choices = catalogue
                .itemsWith(wanted)
                .flatMap(item -> catalogue.rowsOf(item).stream())
                .filter(row -> row.has(wanted))
                .map(row -> valuesOf(row, columns))
                .distinct()
                .limit(MOST_NAMED_CHOICES)
                .toList();
        if (choices.size() > 1) {
            throw new Refusal(
                    400,
                    "%s is more than one key of the rollup %s. Give one in full: %s."
                            .formatted(wanted, rollup.fields(), choices));
        }
        Map<String, String> whole = new HashMap<>(key);
        choices.forEach(whole::putAll);
        return whole;
    }

    private static Map<String, String> valuesOf(Catalogue.Row row, List<String> columns) {
        Map<String, String> values = new TreeMap<>();
        columns.forEach(column -> values.put(column, row.get(column)));
        return values;
    }

    /** A key of the watch list gets its time as the ledgers wrote it. Empty if its track has been watched on none of the days. */
    public Optional<Map<String, String>> withTime(Map<String, String> key) {
        String given = key.get(WatchList.FIELD);
        if (given == null || last().parameters().fields().contains(WatchList.FIELD)) {
            return Optional.of(key);
        }
        if (!hasWatchList(last())) {
            return Optional.empty();
        }
        String track = key.get(
                last().keyFields().get(last().keys().keyIndex(key.keySet())).getFirst());
        return timeIn(given)
                .or(() -> timeOfRelease(Objects.requireNonNull(track)))
                .map(time -> {
                    Map<String, String> whole = new HashMap<>(key);
                    whole.put(WatchList.FIELD, time);
                    return whole;
                });
    }

    /** From the latest day that watched the track, which in a period across midnight need not be the last. */
    private Optional<String> timeOfRelease(String track) {
        return days.reversed().stream()
                .filter(KeyCompletion::hasWatchList)
                .flatMap(end -> timeOfRelease(track, end).stream())
                .findFirst();
    }

    private static boolean hasWatchList(Release release) {
        return release.keys().specs().getLast().rule().publishing() == Publishing.WATCHED;
    }

    /** A time that is still to come is under the embargo, and so is not told. */
    private Optional<String> timeOfRelease(String track, Release end) {
        int earliest = Minutes.firstOf(Minutes.day(end.minute())) - WatchList.MINUTES + 1;
        return frozen(end).rowsOf(track).stream()
                .flatMapToLong(row -> WatchList.minuteOf(row.timeOfRelease()).stream())
                .filter(minute -> minute >= earliest && minute <= end.minute())
                .sorted()
                .mapToObj(WatchList::timeOf)
                .findFirst();
    }

    /** The present catalogue may name releases or times that the day never watched, whose keys would read as unplayed. */
    private Catalogue frozen(Release end) {
        return Optional.ofNullable(end.day().day().plan().catalogue())
                .flatMap(file -> Catalogue.of(file, files))
                .orElseThrow(() -> new Refusal(
                        400,
                        "The catalogue that %s was counted with is not on this node any more. Give the time of release in place of \"release\"; top %s=release shows the times."
                                .formatted(Minutes.formatDay(Minutes.day(end.minute())), WatchList.FIELD)))
                .within(catalogue.scope());
    }

    public Refusal notWatched() {
        return new Refusal(
                404,
                "No such track has been watched on %s so far. The watch list has the releases whose time was in the catalogue by 23:00 UTC of the day before."
                        .formatted(Minutes.formatDay(Minutes.day(last().minute()))));
    }
}
