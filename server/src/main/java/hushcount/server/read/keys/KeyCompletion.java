package hushcount.server.read.keys;

import hushcount.formats.Minutes;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Publishing;
import hushcount.privacy.WatchList;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Stop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Fills in the parts of a rollup's key that the catalogue knows, so that analysts need not: the id that goes with a name, and a
 * watched track's time of release.
 * Both come from the catalogue that each day was counted with.
 */
public final class KeyCompletion {
    /** In place of a time of release. */
    private static final String RELEASE = "release";

    /** With {@code byItems}, some day's rollup misses the key, so it stands for the present catalogue's items. */
    public record Completed(Map<String, String> key, boolean byItems) {}

    private final Release last;
    private final Naming naming;
    private final Catalogue catalogue;
    private final Editions editions;

    /** The latest first, as are the next. */
    private final List<Release> everyDay;

    /** The days that must have counted a key. A {@link Bridge} sees to the others. */
    private final List<Release> unbridgedDays;

    private KeyCompletion(List<Stop> stops, List<Release> unbridged, Naming naming, Editions editions) {
        last = stops.getLast().release();
        this.naming = naming;
        this.editions = editions;
        catalogue = editions.present();
        everyDay = Release.lastOfEachDay(Stop.daysOf(stops));
        unbridgedDays = Release.lastOfEachDay(unbridged);
    }

    /** For rows that have totals, and perhaps changes beside them. */
    public static KeyCompletion ofTotals(List<Stop> stops, Editions editions) {
        return new KeyCompletion(
                stops,
                stops.stream().map(Stop::release).toList(),
                Naming.ofTotals(stops, editions.present()),
                editions);
    }

    public static KeyCompletion ofChanges(List<Stop> stops, Editions editions) {
        return new KeyCompletion(stops, Stop.daysOf(stops), Naming.ofChanges(stops, editions.present()), editions);
    }

    public Naming naming() {
        return naming;
    }

    Editions editions() {
        return editions;
    }

    List<Release> days() {
        return everyDay;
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
        Namesakes.requireNone(key, labels, catalogue);
        KeySpec rollup = rollupOf(key, labels).orElse(null);
        if (rollup == null) {
            return new Completed(key, false);
        }
        if (!Editions.giveDetailsTo(rollup)) {
            return new Completed(key, dayThatMisses(key, rollup).isPresent() && hasItems(key));
        }
        return labels.stream()
                        .allMatch(
                                name -> key.containsKey(name) || rollup.fields().contains(name))
                ? complete(key, rollup)
                : new Completed(key, true);
    }

    /** The same, but a key stands for the present catalogue's items if that has any. */
    Completed byItemsIfAny(Map<String, String> key, List<String> labels) {
        if (!hasItems(key)) {
            return withIds(key, labels);
        }
        Namesakes.requireNone(key, labels, catalogue);
        return new Completed(key, true);
    }

    private Optional<KeySpec> rollupOf(Map<String, String> key, List<String> labels) {
        if (naming.rollups().isEmpty()) {
            return Optional.empty();
        }
        Set<String> names = new HashSet<>(key.keySet());
        names.removeIf(name -> labels.contains(name)
                && !naming.fields().contains(name)
                && !catalogue.columns().contains(name));
        return last.keys().namedBy(names).filter(rollup -> naming.rollups().contains(Set.copyOf(rollup.fields())));
    }

    private Optional<Release> dayThatMisses(Map<String, String> labelled, KeySpec rollup) {
        Map<String, String> key = new HashMap<>(labelled);
        key.keySet().retainAll(rollup.fields());
        return editions.dayThatMisses(key, unbridgedDays);
    }

    private Completed complete(Map<String, String> key, KeySpec rollup) {
        Set<String> fields = Set.copyOf(rollup.fields());
        Optional<Map<String, String>> whole = everyDay.stream()
                .filter(day -> day.keys().has(fields))
                .flatMap(day -> onlyOne(editions.keysFor(key, rollup, day), key, rollup).stream())
                .findFirst();
        Optional<Release> missed = whole.isEmpty() ? Optional.of(last) : dayThatMisses(whole.get(), rollup);
        // Without a day's edition, nothing tells a key that it lacked from one that nobody played.
        boolean isInDoubt = everyDay.stream().anyMatch(day -> editions.isGone(rollup, day));
        if (missed.isEmpty() && !(isInDoubt && hasItems(key))) {
            return new Completed(whole.orElseThrow(), false);
        }
        if (hasItems(key)) {
            return new Completed(
                    onlyOne(editions.presentKeysFor(key, rollup), key, rollup).orElse(key), true);
        }
        Release day = missed.get();
        day.keys().requireWithinFilter(day.keys().keyIndex(fields), key);
        throw editions.isGone(rollup, day)
                ? catalogueGone(
                        day,
                        "Give all of " + rollup.fields()
                                + ", as top shows them for that day to a token that sees ahead.")
                : new Refusal(
                        404,
                        "The rollup %s did not count %s on %s, as far as this token may see that day's catalogue. Names must match exactly."
                                .formatted(rollup.fields(), Editions.detailsOf(key), dateOf(day)));
    }

    private static Optional<Map<String, String>> onlyOne(
            List<Map<String, String>> choices, Map<String, String> given, KeySpec rollup) {
        if (choices.size() > 1) {
            throw new Refusal(
                    400,
                    "%s is more than one key of the rollup %s. Give one in full: %s."
                            .formatted(
                                    Editions.detailsOf(given),
                                    rollup.fields(),
                                    choices.stream().map(Editions::detailsOf).toList()));
        }
        return choices.stream().findFirst();
    }

    /** Whether the present catalogue has items for a key's details, and the day a key for those items. */
    public boolean hasItems(Map<String, String> key) {
        Map<String, String> wanted = catalogue.chosenBy(key, naming.fields());
        Set<String> itemFields = new HashSet<>(key.keySet());
        itemFields.retainAll(naming.fields());
        itemFields.add(catalogue.field());
        return !wanted.isEmpty()
                && last.keys().has(itemFields)
                && catalogue.itemsWith(wanted).findAny().isPresent();
    }

    /**
     * A key of the watch list gets its time as the ledgers wrote it: one key for each watch that one of the days had of its track.
     * Any other key stays as it is.
     *
     * @param details by which the track was chosen
     */
    public List<Map<String, String>> withTimes(Map<String, String> key, Map<String, String> details) {
        String given = key.get(WatchList.FIELD);
        if (given == null || last.parameters().fields().contains(WatchList.FIELD)) {
            return List.of(key);
        }
        KeySpec watchList = last.keys().specs().getLast();
        if (watchList.rule().publishing() != Publishing.WATCHED) {
            return List.of();
        }
        String track = Objects.requireNonNull(
                key.get(last.keyFields().get(last.keys().keyIndex(key.keySet())).getFirst()));
        return everyDay.stream()
                .filter(day -> day.keys().has(key.keySet()))
                .flatMap(day -> timesWatchedOn(day, watchList, track, details, timeIn(given)))
                .distinct()
                .sorted()
                .map(time -> {
                    Map<String, String> whole = new HashMap<>(key);
                    whole.put(WatchList.FIELD, time);
                    return whole;
                })
                .toList();
    }

    /** The earliest that began on the day, and the earliest that went on from the day before. */
    private Stream<String> timesWatchedOn(
            Release day, KeySpec watchList, String track, Map<String, String> details, Optional<String> wanted) {
        if (editions.isGone(watchList, day)) {
            return Stream.of(wanted.orElseThrow(() -> catalogueGone(
                    day,
                    "Give the time of release in place of \"release\"; top %s=release shows the times."
                            .formatted(WatchList.FIELD))));
        }
        return editions
                .watchesOn(day)
                .timesOf(track, details)
                .filter(time -> wanted.orElse(time).equals(time))
                .collect(Collectors.groupingBy(time -> time.startsWith(dateOf(day))))
                .values()
                .stream()
                .map(List::getFirst);
    }

    private static Refusal catalogueGone(Release day, String advice) {
        return new Refusal(
                400,
                "The catalogue that %s was counted with is not on this node any more. %s"
                        .formatted(dateOf(day), advice));
    }

    private static String dateOf(Release day) {
        return Minutes.formatDay(Minutes.day(day.minute()));
    }

    /** The same words whether the catalogue lacks a name or keeps it under the embargo. */
    public static Refusal noRecordWith(Map<String, String> key) {
        return new Refusal(
                404,
                "The catalogue has no released record with %s. Names must match exactly, and other names need a token that sees ahead."
                        .formatted(Editions.detailsOf(key)));
    }

    public Refusal notWatched() {
        return new Refusal(
                404,
                "No such track has been watched on %s so far. The watch list has the releases whose time was in the catalogue by 23:00 UTC of the day before."
                        .formatted(dateOf(last)));
    }
}
