package hushcount.server.read.edition;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Publishing;
import hushcount.privacy.WatchList;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.KeyJudge;
import hushcount.server.catalogue.Scope;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.read.release.DayKeys;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Stop;
import hushcount.server.store.LruCache;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalogues behind one request, as its reader may see them. Each day made its rollups' keys with its own edition, so from
 * one day to the next a key may add up other tracks, a rival's among them, or none. No other package opens an edition, and each
 * question here names the days that it is about.
 */
public final class Editions {
    private static final int MOST_NAMED_CHOICES = 10;
    private static final int MOST_KEPT_STANDINGS = 1024;

    /** What a key's value on one day is to the reader. */
    private enum Standing {
        READABLE,
        /** The day's edition gave it no item, so it is noise around zero, however often its tracks were played. */
        EMPTY,
        HIDDEN
    }

    /** A key without its region and the like, which do not bear on its standing. */
    private record Subject(String madeBy, Map<String, String> key) {}

    private final Catalogue present;
    private final List<Release> days;
    private final Map<String, KeyJudge> judges = new ConcurrentHashMap<>();
    private final LruCache<Subject, Standing> standings = new LruCache<>(MOST_KEPT_STANDINGS);
    private @Nullable Boolean lacksAnEdition;

    /**
     * @param present the stored catalogue, within the reader's scope
     * @param stops all that the request reads
     */
    public Editions(Catalogue present, List<Stop> stops) {
        this.present = present;
        days = Release.lastOfEachDay(Stop.daysOf(stops));
    }

    /** Those of a cluster without a catalogue, for a reader without a scope. */
    public static Editions none() {
        return new Editions(Catalogue.EMPTY, List.of());
    }

    /** Within the reader's scope. It names and groups the tracks of every day. */
    public Catalogue present() {
        return present;
    }

    /** Whether a rollup's keys have an artist, an album or the like from the catalogue. */
    public static boolean giveDetailsTo(KeySpec rollup) {
        return !rollup.rule().fromCatalogue().isEmpty() && rollup.rule().publishing() != Publishing.WATCHED;
    }

    /** Only the keys that the reader may see in a day's listings. */
    public KeyFilter narrow(KeyFilter filter, DayKeys day) {
        return filter.within(present, day.specs().get(filter.keyIndex()).fields(), day.catalogueOf(filter.keyIndex()));
    }

    /** False if {@link #allowsLookUp} holds for every key of this key or rollup. */
    public boolean mayHide(int keyIndex, DayKeys day) {
        Scope scope = present.scope();
        return !scope.where().isEmpty()
                || (!scope.now().isEmpty() && giveDetailsTo(day.specs().get(keyIndex)));
    }

    /** Whether the reader may have a key's value of one day. An empty key must be known to her, or it would stand out from a rival's. */
    public boolean allowsLookUp(Map<String, String> key, DayKeys day) {
        return !mayHide(day.keyIndex(key.keySet()), day)
                || switch (standingOf(key, day)) {
                    case READABLE -> true;
                    case HIDDEN -> false;
                    case EMPTY ->
                        present.hasRowWith(key, detailsOf(key))
                                || having(key.keySet(), days)
                                        .anyMatch(other -> standingOf(key, other.keys()) == Standing.READABLE);
                };
    }

    /**
     * Whether a look-up could confirm a guess at an unreleased name that the events carry. Names that the catalogue lacks must be
     * treated alike, unless a listing has made them public.
     */
    public boolean isGuess(byte[] encoded, DayKeys day, BooleanSupplier listed) {
        KeySpec spec = day.specs().get(KeyCodec.keyIndex(encoded, 0));
        if (!hasEmbargo() || giveDetailsTo(spec) || Collections.disjoint(spec.fields(), present.columns())) {
            return false;
        }
        Map<String, String> key = day.decode(encoded);
        Map<String, String> details = new HashMap<>(key);
        details.keySet().retainAll(present.columns());
        return !present.hasRowWith(key, details)
                && !(listed.getAsBoolean() && judge("").showsNames(key));
    }

    /** False if the reader can see no key that has these fields and, where one is given for a field, that value. */
    public boolean maySeeKeyWith(List<String> fields, Map<String, String> values) {
        return judge("").maySeeKeyWith(fields, values);
    }

    /** Those of the values, by their fields, that the reader may be told unasked. */
    public Map<String, String> shownAmong(Map<String, String> values) {
        return judge("").shownAmong(values);
    }

    /** Whether the catalogue may have records that the reader is not to see yet. */
    boolean hasEmbargo() {
        return !present.scope().now().isEmpty() && present.columns().contains(Catalogue.RELEASED);
    }

    /**
     * The first of these days whose rollup cannot give the reader a key's figure: its filter or its edition left the key out, or
     * the key is hidden. The days before a release miss nothing of it.
     */
    public Optional<Release> dayThatMisses(Map<String, String> key, List<Release> days) {
        return having(key.keySet(), days)
                .filter(day -> !day.keys().isWithinFilter(key)
                        || switch (standingOf(key, day.keys())) {
                            case READABLE -> false;
                            case HIDDEN -> true;
                            case EMPTY -> !comesOutAfter(key, day);
                        })
                .findFirst();
    }

    private boolean comesOutAfter(Map<String, String> key, Release end) {
        String time = WatchList.timeOf(end.minute());
        return present.hasRowWith(key, detailsOf(key))
                && present.rowsWith(key, detailsOf(key))
                        .allMatch(row -> row.get(Catalogue.RELEASED).compareTo(time) > 0);
    }

    private Standing standingOf(Map<String, String> key, DayKeys day) {
        String madeBy = madeBy(key.keySet(), day);
        KeyJudge judge = judge(madeBy);
        if (madeBy.isEmpty() || detailsOf(key).isEmpty() || !present.scope().allowsFieldsOf(key)) {
            return judge.showsEvents(key) ? Standing.READABLE : Standing.HIDDEN;
        }
        Map<String, String> named = new HashMap<>(key);
        String itemField = judge.edition().orElse(present).field();
        named.keySet()
                .removeIf(name -> !Catalogue.DETAILS.contains(name)
                        && !name.equals(itemField)
                        && !present.scope().where().containsKey(name));
        Subject subject = new Subject(madeBy, named);
        return standings.get(subject).orElseGet(() -> standings.getOrPut(subject, standingBy(judge, named), 1));
    }

    private static Standing standingBy(KeyJudge judge, Map<String, String> key) {
        if (judge.tellsItsOwner(key)
                && judge.edition()
                        .filter(edition -> !edition.hasRowWith(key, detailsOf(key)))
                        .isPresent()) {
            return Standing.EMPTY;
        }
        return judge.allowsListing(key) ? Standing.READABLE : Standing.HIDDEN;
    }

    /** Whether a day made a rollup's keys with an edition that this node does not have. */
    public boolean isGone(KeySpec rollup, Release day) {
        String madeBy = madeBy(Set.copyOf(rollup.fields()), day.keys());
        return !madeBy.isEmpty() && judge(madeBy).edition().isEmpty();
    }

    /**
     * The key indexes, in the encoding of {@code shown}, of the rollups whose edition is gone on one of some days. A key that the edition
     * lacked reads about 0 there, just as one that nobody played.
     */
    public Set<Integer> rollupsInDoubt(DayKeys shown, List<Release> read) {
        if (!lacksAnEdition()) {
            return Set.of();
        }
        return IntStream.range(0, shown.specs().size())
                .filter(index -> giveDetailsTo(shown.specs().get(index)))
                .filter(index ->
                        read.stream().anyMatch(day -> isGone(shown.specs().get(index), day)))
                .boxed()
                .collect(Collectors.toSet());
    }

    /** Whether any day of the request was counted with an edition that is gone. */
    public synchronized boolean lacksAnEdition() {
        if (lacksAnEdition == null) {
            lacksAnEdition = days.stream()
                    .anyMatch(day ->
                            !day.keys().catalogue().isEmpty() && editionOf(day).isEmpty());
        }
        return lacksAnEdition;
    }

    /**
     * The keys that a day's rollup has for a name without its id, or an id without its name, as far as the reader may know of them.
     * Without the day's edition, only a key in full is found.
     */
    public List<Map<String, String>> keysFor(Map<String, String> given, KeySpec rollup, Release day) {
        if (given.keySet().containsAll(rollup.fields())) {
            Map<String, String> unlabelled = new HashMap<>(given);
            unlabelled.keySet().retainAll(rollup.fields());
            return standingOf(unlabelled, day.keys()) == Standing.READABLE ? List.of(given) : List.of();
        }
        KeyJudge judge = judge(madeBy(Set.copyOf(rollup.fields()), day.keys()));
        return judge.edition().stream()
                .flatMap(edition -> keysIn(edition, given, rollup))
                .filter(key -> present.scope().allowsFieldsOf(key) && judge.showsNames(key))
                .limit(MOST_NAMED_CHOICES)
                .toList();
    }

    /** The same by the present catalogue. */
    public List<Map<String, String>> presentKeysFor(Map<String, String> given, KeySpec rollup) {
        return keysIn(present, given, rollup).limit(MOST_NAMED_CHOICES).toList();
    }

    private static Stream<Map<String, String>> keysIn(Catalogue edition, Map<String, String> given, KeySpec rollup) {
        return edition.rowsWith(given, detailsOf(given))
                .limit(given.keySet().containsAll(rollup.fields()) ? 1 : Long.MAX_VALUE)
                .map(row -> {
                    Map<String, String> key = new HashMap<>(given);
                    rollup.rule().fromCatalogue().forEach(column -> key.put(column, row.get(column)));
                    return key;
                })
                .distinct();
    }

    /** Those of a key's fields that a catalogue can give. */
    public static Map<String, String> detailsOf(Map<String, String> key) {
        Map<String, String> details = new TreeMap<>(key);
        details.keySet().retainAll(Catalogue.DETAILS);
        return details;
    }

    /** Which tracks a day watched, and from when. */
    public Watches watchesOn(Release day) {
        return new Watches(day, editionOf(day), present);
    }

    /** Which keys share events on a day. They are given in the encoding of {@code shown}. */
    public Overlaps overlapsOn(Release day, DayKeys shown, Room room) {
        return new Overlaps(shown, day.keys(), editionOf(day), this, room);
    }

    /** Sorts days into those that made the same keys of the same tracks. */
    public static Collection<List<Release>> alike(List<Release> days) {
        return Release.lastOfEachDay(days).stream()
                .collect(Collectors.groupingBy(
                        day -> List.of(day.keys().catalogue(), day.keys().specs())))
                .values();
    }

    private Optional<Catalogue> editionOf(Release day) {
        return judge(day.keys().catalogue()).edition();
    }

    private KeyJudge judge(String madeBy) {
        return judges.computeIfAbsent(madeBy, id -> new KeyJudge(present, id));
    }

    private static String madeBy(Set<String> fields, DayKeys day) {
        return day.has(fields) ? day.catalogueOf(day.keyIndex(fields)) : "";
    }

    private static Stream<Release> having(Set<String> fields, List<Release> days) {
        return days.stream().filter(day -> day.keys().has(fields));
    }
}
