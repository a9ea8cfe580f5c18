package hushcount.server.read.keys;

import hushcount.formats.Minutes;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Publishing;
import hushcount.privacy.WatchList;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.read.keys.CountedKeys.CountedDay;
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
 * Both come from the catalogue that each day was counted with.
 */
public final class KeyCompletion {
    /** In place of a time of release. */
    private static final String RELEASE = "release";

    private static final int MOST_NAMED_CHOICES = 10;

    /** With {@code byItems}, some day's rollup did not count the key, so it stands for the present catalogue's items */
    public record Completed(Map<String, String> key, boolean byItems) {}

    private final Release last;
    private final Naming naming;
    private final Catalogue catalogue;
    private final CountedKeys everyDay;

    /** The days that must have counted a key. A {@link Bridge} sees to the others. */
    private final CountedKeys unbridgedDays;

    private KeyCompletion(List<Stop> stops, List<Release> unbridged, Naming naming, Catalogue catalogue) {
        last = stops.getLast().release();
        this.naming = naming;
        this.catalogue = catalogue;
        everyDay = new CountedKeys(
                Stream.concat(Stop.daysOf(stops).stream(), Stream.of(last)).toList(), catalogue);
        unbridgedDays = new CountedKeys(unbridged, catalogue);
    }

    /** For rows that have totals, and perhaps changes beside them. */
    public static KeyCompletion ofTotals(List<Stop> stops, Catalogue catalogue) {
        return new KeyCompletion(
                stops, stops.stream().map(Stop::release).toList(), Naming.ofTotals(stops, catalogue), catalogue);
    }

    public static KeyCompletion ofChanges(List<Stop> stops, Catalogue catalogue) {
        return new KeyCompletion(stops, Stop.daysOf(stops), Naming.ofChanges(stops, catalogue), catalogue);
    }

    public Naming naming() {
        return naming;
    }

    /** The present one, within the reader's scope. */
    Catalogue catalogue() {
        return catalogue;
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
    public Completed withIds(Map<String, String> key, List<String> labels) {
        return rollupOf(key, labels)
                .map(rollup -> labels.stream()
                                .allMatch(name ->
                                        key.containsKey(name) || rollup.fields().contains(name))
                        ? complete(key, rollup)
                        : new Completed(key, true))
                .orElse(new Completed(key, false));
    }

    private Optional<KeySpec> rollupOf(Map<String, String> key, List<String> labels) {
        if (!last.parameters().needCatalogue()) {
            return Optional.empty();
        }
        Set<String> names = new HashSet<>(key.keySet());
        names.removeIf(name -> labels.contains(name)
                && !naming.fields().contains(name)
                && !catalogue.columns().contains(name));
        return last.keys()
                .namedBy(names)
                .filter(rollup ->
                        CountedKeys.haveDetails(rollup) && naming.rollups().contains(Set.copyOf(rollup.fields())));
    }

    private Completed complete(Map<String, String> key, KeySpec rollup) {
        List<CountedDay> days = everyDay.daysOf(rollup);
        Optional<Map<String, String>> whole =
                days.stream().flatMap(day -> keyOn(day, key, rollup).stream()).findFirst();
        Optional<CountedDay> missed =
                whole.isEmpty() ? days.stream().findFirst() : unbridgedDays.dayThatMissed(whole.get(), rollup);
        if (missed.isEmpty()) {
            return new Completed(whole.orElse(key), false);
        }
        if (hasItems(key)) {
            return new Completed(keyIn(catalogue, key, rollup).orElse(key), true);
        }
        throw missed.get().catalogue().isEmpty()
                ? catalogueGone(missed.get(), "Give all of " + rollup.fields() + ", as top shows them for that day.")
                : new Refusal(
                        404,
                        "The rollup %s did not count %s on %s, since that day's catalogue lacked it. Names must match exactly."
                                .formatted(
                                        rollup.fields(),
                                        CountedKeys.detailsOf(key, rollup),
                                        missed.get().date()));
    }

    /** Without the day's catalogue, only a key in full can be read. */
    private static Optional<Map<String, String>> keyOn(CountedDay day, Map<String, String> key, KeySpec rollup) {
        return day.catalogue().isPresent()
                ? keyIn(day.catalogue().get(), key, rollup)
                : Optional.of(key).filter(_ -> key.keySet().containsAll(rollup.fields()));
    }

    private static Optional<Map<String, String>> keyIn(Catalogue edition, Map<String, String> key, KeySpec rollup) {
        List<Map<String, String>> choices = CountedKeys.rowsOf(key, rollup, edition)
                .map(row -> valuesOf(row, rollup.rule().fromCatalogue()))
                .distinct()
                .limit(key.keySet().containsAll(rollup.fields()) ? 1 : MOST_NAMED_CHOICES)
                .toList();
        if (choices.size() > 1) {
            throw new Refusal(
                    400,
                    "%s is more than one key of the rollup %s. Give one in full: %s."
                            .formatted(CountedKeys.detailsOf(key, rollup), rollup.fields(), choices));
        }
        return choices.stream().findFirst().map(details -> {
            Map<String, String> whole = new HashMap<>(key);
            whole.putAll(details);
            return whole;
        });
    }

    /** Whether the present catalogue has items for a key's details, and the day a key for those items. */
    boolean hasItems(Map<String, String> key) {
        Map<String, String> wanted = catalogue.chosenBy(key, naming.fields());
        Set<String> itemFields = new HashSet<>(key.keySet());
        itemFields.retainAll(naming.fields());
        itemFields.add(catalogue.field());
        return !wanted.isEmpty()
                && last.keys().has(itemFields)
                && catalogue.itemsWith(wanted).findAny().isPresent();
    }

    private static Map<String, String> valuesOf(Catalogue.Row row, List<String> columns) {
        Map<String, String> values = new TreeMap<>();
        columns.forEach(column -> values.put(column, row.get(column)));
        return values;
    }

    /** A key of the watch list gets its time as the ledgers wrote it. Empty if its track has been watched on none of the days. */
    public Optional<Map<String, String>> withTime(Map<String, String> key) {
        String given = key.get(WatchList.FIELD);
        if (given == null || last.parameters().fields().contains(WatchList.FIELD)) {
            return Optional.of(key);
        }
        KeySpec watchList = last.keys().specs().getLast();
        if (watchList.rule().publishing() != Publishing.WATCHED) {
            return Optional.empty();
        }
        String track = Objects.requireNonNull(
                key.get(last.keyFields().get(last.keys().keyIndex(key.keySet())).getFirst()));
        Optional<String> wanted = timeIn(given);
        return everyDay.daysOf(watchList).stream()
                .flatMap(day -> timeWatchedOn(day, track, wanted).stream())
                .findFirst()
                .map(time -> {
                    Map<String, String> whole = new HashMap<>(key);
                    whole.put(WatchList.FIELD, time);
                    return whole;
                });
    }

    /** A time that is still to come is under the embargo, and so is not told. */
    private static Optional<String> timeWatchedOn(CountedDay day, String track, Optional<String> wanted) {
        if (day.catalogue().isEmpty()) {
            return Optional.of(wanted.orElseThrow(() -> catalogueGone(
                    day,
                    "Give the time of release in place of \"release\"; top %s=release shows the times."
                            .formatted(WatchList.FIELD))));
        }
        int latest = day.end().minute();
        int earliest = Minutes.firstOf(Minutes.day(latest)) - WatchList.MINUTES + 1;
        return day.catalogue().get().rowsOf(track).stream()
                .flatMapToLong(row -> WatchList.minuteOf(row.timeOfRelease()).stream())
                .filter(minute -> minute >= earliest && minute <= latest)
                .sorted()
                .mapToObj(WatchList::timeOf)
                .filter(time -> wanted.orElse(time).equals(time))
                .findFirst();
    }

    private static Refusal catalogueGone(CountedDay day, String advice) {
        return new Refusal(
                400,
                "The catalogue that %s was counted with is not on this node any more. %s"
                        .formatted(day.date(), advice));
    }

    public Refusal notWatched() {
        return new Refusal(
                404,
                "No such track has been watched on %s so far. The watch list has the releases whose time was in the catalogue by 23:00 UTC of the day before."
                        .formatted(Minutes.formatDay(Minutes.day(last.minute()))));
    }
}
