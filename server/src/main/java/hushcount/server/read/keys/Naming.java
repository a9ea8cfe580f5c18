package hushcount.server.read.keys;

import hushcount.privacy.KeySpec;
import hushcount.privacy.WatchList;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Stop;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells whether a name such as {@code artist} is a rollup's field or the catalogue's column. It is the field in a key that
 * is exactly a rollup of every day that a figure covers. So no other figure of an answer changes what it means.
 *
 * @param fields those of the figure's last day that are fields in any key
 * @param rollups those that all its days have, and that have a column's name
 */
public record Naming(Set<String> fields, Set<Set<String>> rollups) {
    public static Naming ofTotals(List<Stop> stops, Catalogue catalogue) {
        return ofChanges(
                stops.stream().map(stop -> new Stop(stop.release(), null)).toList(), catalogue);
    }

    public static Naming ofChanges(List<Stop> stops, Catalogue catalogue) {
        List<Release> days = Stop.daysOf(stops);
        Release last = days.getLast();
        Set<String> fields = new HashSet<>(last.parameters().fields());
        catalogue.columns().forEach(fields::remove);
        fields.addAll(last.keys().specs().getFirst().fields());
        Set<Set<String>> rollups = keysOf(last);
        if (rollups.stream().anyMatch(rollup -> rollup.contains(WatchList.FIELD))) {
            fields.add(WatchList.FIELD);
        }
        rollups.removeIf(fields::containsAll);
        days.forEach(day -> rollups.retainAll(keysOf(day)));
        rollups.removeIf(
                rollup -> last.keys().has(itemFieldsOf(rollup, fields, catalogue)) && !isPublishedAt(stops, rollup));
        return new Naming(fields, rollups);
    }

    private static Set<String> itemFieldsOf(Set<String> rollup, Set<String> fields, Catalogue catalogue) {
        return Stream.concat(rollup.stream().filter(fields::contains), Stream.of(catalogue.field()))
                .collect(Collectors.toSet());
    }

    /** Between an hourly or daily rollup's releases, its items stand in for it. */
    private static boolean isPublishedAt(List<Stop> stops, Set<String> rollup) {
        return stops.stream().flatMap(stop -> stop.spans().stream()).allMatch(span -> {
            int keyIndex = span.end().parameters().indexOfKey(rollup);
            return keyIndex < 0
                    || Arrays.stream(span.minutes())
                            .allMatch(span.end().keys().specs().get(keyIndex)::isPublishedAt);
        });
    }

    /**
     * The names that are key fields in a key which gives these, some of which may only be labels for its groups. A rollup cannot
     * be divided by a name that the key lacks, nor narrowed by another of the catalogue's columns.
     */
    Set<String> fieldsIn(Set<String> given, List<String> groupBy, Catalogue catalogue) {
        Set<String> all = new HashSet<>(fields);
        rollups.stream()
                .filter(rollup -> given.containsAll(rollup)
                        && given.containsAll(groupBy)
                        && given.stream()
                                .allMatch(name ->
                                        rollup.contains(name) || (groupBy.contains(name) && !fields.contains(name))))
                .filter(rollup -> rollup.contains(catalogue.field())
                        || given.stream().allMatch(name -> rollup.contains(name) || !catalogue.describes(name, fields)))
                .forEach(all::addAll);
        return all;
    }

    /** A name must not be a key's field in one part of a series, and only a label in another. */
    public static void requireOneMeaning(List<String> groupBy, List<Naming> parts) {
        for (String name : groupBy) {
            if (parts.stream()
                            .map(part -> part.fields.contains(name))
                            .distinct()
                            .count()
                    > 1) {
                throw new Refusal(
                        400,
                        "\"%s\" is a key field on only some of these days. Ask for those apart, or give the label another name."
                                .formatted(name));
            }
        }
    }

    public boolean asksForSum(Map<String, String> key, Catalogue catalogue) {
        return !catalogue
                .chosenBy(key, fieldsIn(key.keySet(), List.of(), catalogue))
                .isEmpty();
    }

    private static Set<Set<String>> keysOf(Release day) {
        return day.keys().specs().stream()
                .map(KeySpec::fields)
                .map(Set::copyOf)
                .collect(Collectors.toCollection(HashSet::new));
    }
}
