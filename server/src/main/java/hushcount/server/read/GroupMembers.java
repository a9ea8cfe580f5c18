package hushcount.server.read;

import hushcount.privacy.Lookups;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.release.DayKeys;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Stop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Names all keys of one ranking's groups, listed or not. Only the catalogue can, since it alone is public. The groups are to be
 * asked for from the largest down, as one ranking goes through only so many items.
 */
final class GroupMembers {
    /** The sum of so many has 32 times the noise of one. A larger group needs a rollup of its own. */
    private static final int MOST_ITEMS_OF_GROUP = 1000;
    /** A token may look up 12,000 keys a minute, and a dashboard asks for its ranking after every release. */
    private static final int MOST_ITEMS = 5000;
    /** A group's few items may lie among all of a large label's rows. */
    private static final int MOST_SEARCHED_ROWS = 500_000;

    private final Editions editions;
    private final Catalogue catalogue;
    private final KeyFilter filter;
    private final List<String> groupBy;
    private final DayKeys shown;
    private final List<String> fields;
    private final List<Release> days;
    /** A label has the same items in every region. */
    private final Map<Map<String, String>, List<String>> itemsByDetails = new HashMap<>();

    private int itemsLeft = MOST_ITEMS;
    private long rowsLeft = MOST_SEARCHED_ROWS;

    GroupMembers(Editions editions, Stop stop, KeyFilter filter, List<String> groupBy) {
        this.editions = editions;
        this.filter = filter;
        this.groupBy = groupBy;
        catalogue = editions.present();
        shown = stop.release().keys();
        fields = shown.specs().get(filter.keyIndex()).fields();
        days = Stop.daysOf(List.of(stop));
    }

    /** Whether the filters and a group's own values leave it just one key. */
    boolean areSingleKeys() {
        return openFields().isEmpty();
    }

    /** Whether a group's keys differ only in their item, and unlisted ones can be read. */
    boolean areItems() {
        boolean searchCutsGroups = !filter.words().text().isEmpty() && fields.containsAll(groupBy);
        return openFields().equals(List.of(catalogue.field()))
                && !searchCutsGroups
                && Collections.disjoint(fields, Catalogue.DETAILS)
                && shown.specs().get(filter.keyIndex()).rule().fromCatalogue().isEmpty()
                && days.stream().allMatch(day -> day.parameters().lookups() == Lookups.ANY);
    }

    private List<String> openFields() {
        return fields.stream()
                .filter(field -> !groupBy.contains(field) && !filter.fields().containsKey(fields.indexOf(field)))
                .toList();
    }

    /** Needs {@link #areItems}. Empty if there are too many, or if no list has them, as for the tracks without an artist. */
    Optional<List<byte[]>> keysOf(List<String> group) {
        Map<String, String> key = new HashMap<>();
        Map<String, String> details = new HashMap<>(filter.details());
        filter.fields().forEach((position, value) -> key.put(fields.get(position), value));
        for (String name : groupBy) {
            (fields.contains(name) ? key : details).put(name, group.get(groupBy.indexOf(name)));
        }
        if (itemsLeft <= 0 || details.isEmpty() || details.containsValue("")) {
            return Optional.empty();
        }
        return itemsWith(details).flatMap(items -> keysOf(items, key));
    }

    /** Empty if the search would be too long. */
    private Optional<List<String>> itemsWith(Map<String, String> details) {
        if (!itemsByDetails.containsKey(details)) {
            long rows = catalogue.rowsToSearchFor(details);
            if (rows > rowsLeft) {
                return Optional.empty();
            }
            List<String> items =
                    catalogue.itemsWith(details).limit(MOST_ITEMS_OF_GROUP + 1).toList();
            // The search for too large a group stops early, and the items run out after a few of those.
            rowsLeft -= items.size() > MOST_ITEMS_OF_GROUP ? 0 : rows;
            itemsByDetails.put(details, items);
        }
        return Optional.ofNullable(itemsByDetails.get(details));
    }

    private Optional<List<byte[]>> keysOf(List<String> items, Map<String, String> key) {
        itemsLeft -= items.size();
        if (itemsLeft < 0 || items.size() > MOST_ITEMS_OF_GROUP) {
            return Optional.empty();
        }
        List<byte[]> keys = new ArrayList<>();
        for (String item : items) {
            key.put(catalogue.field(), item);
            if (editions.dayThatMisses(key, days).isPresent()) {
                return Optional.empty();
            }
            keys.add(shown.encode(filter.keyIndex(), key));
        }
        return Optional.of(keys);
    }
}
