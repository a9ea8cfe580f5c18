package hushcount.server.read;

import hushcount.formats.Minutes;
import hushcount.privacy.KeySpec;
import hushcount.privacy.WatchList;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.read.keys.KeyCompletion;
import hushcount.server.read.release.DayKeys;
import hushcount.server.read.release.Release;
import hushcount.server.view.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which listed keys an analyst wants.
 *
 * @param key the fields of the key or rollup; null for the first that has all of the filters' fields
 * @param filters the values that fields, or the catalogue's columns, must have; empty for a column that must tell nothing
 * @param search words to be found among the fields and the catalogue's names; empty for none
 */
public record Selection(@Nullable Set<String> key, Map<String, String> filters, String search) {
    /** Refuses a selection that will not fit the keys of a minute, which need not be published yet. */
    public void checkIn(View view, int minute, Catalogue catalogue) {
        view.schedule().day(Minutes.day(minute)).ifPresent(day -> in(new DayKeys(day), catalogue));
    }

    /** The fields of the key or rollup that it names; none if it leaves that to the filters. */
    public Set<String> fields() {
        return key == null ? Set.of() : key;
    }

    /** The key or rollup that it means on a day. */
    public KeySpec keyOn(DayKeys day, Catalogue catalogue) {
        return day.specs().get(in(day, catalogue).keyIndex());
    }

    public void requirePublishedAt(Release release, Catalogue catalogue) {
        release.keys().requirePublished(in(release.keys(), catalogue).keyIndex(), new int[] {release.minute()});
    }

    KeyFilter in(DayKeys day, Catalogue catalogue) {
        List<KeySpec> keys = day.specs();
        int keyIndex = key != null
                ? keys.indexOf(day.namedBy(key).orElseThrow(() -> noSuchKey(key, day, catalogue)))
                : IntStream.range(0, keys.size())
                        .filter(index -> filters.keySet().stream()
                                .allMatch(name -> keys.get(index).fields().contains(name)
                                        || catalogue.describes(
                                                name, keys.get(index).fields())))
                        .findFirst()
                        .orElseThrow(() -> noKeyForFilters(day, catalogue));
        List<String> fields = keys.get(keyIndex).fields();
        day.requireWithinFilter(keyIndex, filters);
        Map<Integer, String> byPosition = new HashMap<>();
        Map<String, String> wanted = new HashMap<>();
        filters.forEach((name, value) -> {
            if (!fields.contains(name) && !catalogue.describes(name, fields)) {
                throw noSuchFilter(name, fields, day);
            }
            if (value.isEmpty() && fields.contains(name)) {
                throw new Refusal(400, "without takes the catalogue's columns, and \"" + name + "\" is a key field.");
            }
            if (name.equals(WatchList.FIELD) && keys.get(keyIndex).standsAlone()) {
                KeyCompletion.timeIn(value).ifPresent(time -> byPosition.put(fields.indexOf(name), time));
            } else if (fields.contains(name)) {
                byPosition.put(fields.indexOf(name), value);
            } else {
                wanted.put(name, value);
            }
        });
        int itemField = fields.indexOf(catalogue.field());
        return itemField < 0 || (search.isEmpty() && wanted.isEmpty())
                ? new KeyFilter(keyIndex, byPosition, search)
                : new KeyFilter(keyIndex, byPosition, search, catalogue.id(), itemField, wanted);
    }

    private static Refusal noSuchKey(Set<String> key, DayKeys day, Catalogue catalogue) {
        String columns =
                key.stream().filter(catalogue.columns()::contains).sorted().collect(Collectors.joining(","));
        return columns.isEmpty()
                ? day.noKeyWith(key)
                : day.noKeyWith(
                        key,
                        "To rank sums by the catalogue's %s, use --group-by %s (group_by over HTTP)."
                                .formatted(columns, columns));
    }

    private Refusal noKeyForFilters(DayKeys day, Catalogue catalogue) {
        return filters.keySet().stream().filter(Catalogue.DETAILS::contains).allMatch(catalogue.columns()::contains)
                ? day.noKeyWith(filters.keySet(), "Filter by the fields of only one of them.")
                : day.noKeyWith(filters.keySet());
    }

    private static Refusal noSuchFilter(String name, List<String> fields, DayKeys day) {
        String remedy = day.specs().stream()
                .map(KeySpec::fields)
                .filter(other -> other.contains(name) && other.containsAll(fields))
                .findFirst()
                .map(other -> "Ask for the key " + String.join(",", other) + " instead.")
                .orElse("Leave that filter out.");
        return new Refusal(400, "The key %s has no field \"%s\" to filter by. %s".formatted(fields, name, remedy));
    }
}
