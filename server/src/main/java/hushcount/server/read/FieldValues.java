package hushcount.server.read;

import hushcount.formats.Minutes;
import hushcount.privacy.KeySpec;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.Scope;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Stop;
import hushcount.server.store.LruCache;
import hushcount.server.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The regions, types and so on that one request's days have. Only a listed key makes a value public, so they are those of all listed keys. */
public final class FieldValues {
    private static final int BYTES_PER_ENTRY = 512;
    private static final int BYTES_PER_VALUE = 48;

    /** All that the values of one key or rollup depend on. */
    record Name(
            String field,
            int minute,
            int keyIndex,
            String catalogue,
            Map<String, List<String>> where,
            boolean seesAhead) {}

    private final List<Stop> stops;
    private final Release last;
    private final Catalogue catalogue;
    private final Listings listings;
    private final LruCache<Name, List<String>> kept;

    FieldValues(List<Stop> stops, Catalogue catalogue, Listings listings, LruCache<Name, List<String>> kept) {
        this.stops = stops;
        last = stops.getLast().release();
        this.catalogue = catalogue;
        this.listings = listings;
        this.kept = kept;
    }

    /** Whether a name is a key field that qualifies a track, as its region does, and not the track or one of its details. */
    public boolean qualifies(String name) {
        String track = catalogue.field().isEmpty() ? last.fields().getFirst() : catalogue.field();
        return last.fields().contains(name) && !name.equals(track) && !Catalogue.DETAILS.contains(name);
    }

    /**
     * A field's values, in order.
     *
     * @param asked the fields of the keys that are to be read. If only a filtered rollup can answer for them, its values are all.
     */
    public List<String> of(String field, Set<String> asked) {
        Set<String> values = new TreeSet<>();
        last.keys()
                .onlySourceOf(asked, catalogue)
                .map(rollup -> rollup.rule().where().get(field))
                .ifPresentOrElse(values::addAll, () -> days().forEach(day -> addValues(field, day, values)));
        if (values.isEmpty()) {
            throw new Refusal(
                    404,
                    "No key with a %s is listed yet, so its values are not known. Give them in the keys."
                            .formatted(field));
        }
        return List.copyOf(values);
    }

    /** Little is listed just after midnight, so the end of the day before the last counts too. */
    private List<Release> days() {
        List<Release> days = new ArrayList<>(Stop.daysOf(stops));
        int endOfDayBefore = Minutes.firstOf(Minutes.day(last.minute())) - 1;
        if (last.view().standing(endOfDayBefore) instanceof View.Published day) {
            days.add(new Release(last.view(), day, endOfDayBefore));
        }
        return Release.lastOfEachDay(days);
    }

    private void addValues(String field, Release day, Set<String> values) {
        for (KeySpec key : day.parameters().keys()) {
            if (key.rule().where().containsKey(field)) {
                values.addAll(key.rule().where().get(field));
            } else if (key.fields().contains(field) && key.isPublishedAt(day.minute())) {
                values.addAll(listedValues(field, key, day));
            }
        }
    }

    /** Finding them takes a pass over the release, so they are kept. */
    private List<String> listedValues(String field, KeySpec key, Release day) {
        Scope scope = catalogue.scope();
        Name name = new Name(
                field,
                day.minute(),
                day.keys().specs().indexOf(key),
                catalogue.id(),
                scope.where(),
                scope.now().isEmpty());
        return kept.get(name).orElseGet(() -> {
            List<String> values = listings.valuesOf(field, day, new Selection(Set.copyOf(key.fields()), Map.of(), ""));
            long bytes = values.stream()
                    .mapToLong(value -> BYTES_PER_VALUE + (long) Character.BYTES * value.length())
                    .sum();
            return kept.getOrPut(name, values, BYTES_PER_ENTRY + bytes);
        });
    }
}
