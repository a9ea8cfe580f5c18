package hushcount.server.read.keys;

import hushcount.formats.Minutes;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Publishing;
import hushcount.privacy.WatchList;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.read.release.Release;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Tells which keys of the rollups from the catalogue were counted on some days. Each day made its keys with its own edition of the
 * catalogue. Any other key has a value too, but that is noise around zero, however often its tracks were played.
 */
final class CountedKeys {
    /**
     * A day's last release that is read, and the catalogue that it was counted with.
     *
     * @param catalogue within the reader's scope; empty if it is gone
     */
    record CountedDay(Release end, Optional<Catalogue> catalogue) {
        String date() {
            return Minutes.formatDay(Minutes.day(end.minute()));
        }
    }

    private final List<Release> ends;
    private final Catalogue present;
    private final Map<List<String>, List<CountedDay>> byRollup = new HashMap<>();

    /** @param releases in order */
    CountedKeys(List<Release> releases, Catalogue present) {
        TreeMap<Integer, Release> lastByDay = new TreeMap<>();
        releases.forEach(release -> lastByDay.put(Minutes.day(release.minute()), release));
        ends = List.copyOf(lastByDay.descendingMap().values());
        this.present = present;
    }

    /** Whether a rollup's keys have an artist, an album or the like from the catalogue. */
    static boolean haveDetails(KeySpec rollup) {
        return !rollup.rule().fromCatalogue().isEmpty() && rollup.rule().publishing() != Publishing.WATCHED;
    }

    /** The days on which the catalogue made a rollup's keys, the latest first. */
    List<CountedDay> daysOf(KeySpec rollup) {
        return byRollup.computeIfAbsent(
                rollup.fields(),
                fields -> ends.stream()
                        .<CountedDay>mapMulti((end, days) -> {
                            int keyIndex = end.parameters().indexOfKey(Set.copyOf(fields));
                            String id = keyIndex < 0 ? "" : end.keys().catalogueOf(keyIndex);
                            if (!id.isEmpty()) {
                                days.accept(new CountedDay(end, present.edition(id)));
                            }
                        })
                        .toList());
    }

    /** The latest day whose catalogue lacked a key. The days before a release miss nothing of it, and do not count. */
    Optional<CountedDay> dayThatMissed(Map<String, String> key, KeySpec rollup) {
        Map<String, Boolean> lacksByEdition = new HashMap<>();
        return daysOf(rollup).stream()
                .filter(day -> day.catalogue
                        .filter(edition -> lacksByEdition.computeIfAbsent(
                                edition.id(),
                                _ -> rowsOf(key, rollup, edition).findAny().isEmpty()))
                        .isPresent())
                .findFirst()
                .filter(day -> !comesOutAfter(key, rollup, day.end));
    }

    private boolean comesOutAfter(Map<String, String> key, KeySpec rollup, Release end) {
        String time = WatchList.timeOf(end.minute());
        return rowsOf(key, rollup, present).findAny().isPresent()
                && rowsOf(key, rollup, present)
                        .allMatch(row -> row.get(Catalogue.RELEASED).compareTo(time) > 0);
    }

    /** The rows that give a rollup this key. It may leave out an id, or the name beside one. */
    static Stream<Catalogue.Row> rowsOf(Map<String, String> key, KeySpec rollup, Catalogue edition) {
        Map<String, String> wanted = detailsOf(key, rollup);
        String item = key.get(edition.field());
        return (item == null ? edition.itemsWith(wanted) : Stream.of(item))
                .flatMap(one -> edition.rowsOf(one).stream())
                .filter(row -> row.has(wanted));
    }

    static Map<String, String> detailsOf(Map<String, String> key, KeySpec rollup) {
        Map<String, String> details = new TreeMap<>(key);
        details.keySet().retainAll(rollup.rule().fromCatalogue());
        return details;
    }
}
