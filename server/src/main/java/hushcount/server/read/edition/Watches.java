package hushcount.server.read.edition;

import hushcount.formats.Minutes;
import hushcount.privacy.WatchList;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.Catalogue.Row;
import hushcount.server.read.release.Release;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** One day's watch list, up to a release. A track has a watch for each of its records that has a time. */
public final class Watches {
    private final Release day;
    private final Optional<Catalogue> edition;
    private final Catalogue present;

    /** @param edition the day's, without a scope; empty if it is gone */
    Watches(Release day, Optional<Catalogue> edition, Catalogue present) {
        this.day = day;
        this.edition = edition;
        this.present = present;
    }

    /** Whether the day's edition gave a track this time. One that is gone is taken to have. */
    public boolean include(String track, String time) {
        return edition.map(known -> hasTime(known.rowsOf(track).stream(), time)).orElse(true);
    }

    /**
     * The times of a track's watches that have begun, as far as the reader may know of them, from the earliest on.
     *
     * @param details such as an album's name, which the watches' records must have
     */
    public Stream<String> timesOf(String track, Map<String, String> details) {
        Catalogue known = edition.orElse(Catalogue.EMPTY);
        List<Row> shown = known.within(present.scope()).rowsOf(track);
        return known.rowsOf(track).stream()
                .filter(this::hasBegun)
                .filter(row -> shown.contains(row) || hasTime(present.rowsOf(track).stream(), row.timeOfRelease()))
                .filter(row -> row.has(details) || hasGained(row, details, known))
                .map(Row::timeOfRelease)
                .sorted();
    }

    /** A corrected record is known by its time. If that has changed too, it may be any record that the day did not have. */
    private boolean hasGained(Row watched, Map<String, String> details, Catalogue known) {
        List<Row> successors = present.rowsOf(watched.item()).stream()
                .filter(row -> row.timeOfRelease().equals(watched.timeOfRelease()))
                .toList();
        return successors.isEmpty()
                ? known.rowsOf(watched.item()).stream().noneMatch(row -> row.has(details))
                : successors.stream().anyMatch(row -> row.has(details));
    }

    private boolean hasBegun(Row row) {
        int earliest = Minutes.firstOf(Minutes.day(day.minute())) - WatchList.MINUTES + 1;
        return WatchList.minuteOf(row.timeOfRelease()).stream()
                .anyMatch(minute -> minute >= earliest && minute <= day.minute());
    }

    private static boolean hasTime(Stream<Row> rows, String time) {
        return rows.anyMatch(row -> row.timeOfRelease().equals(time));
    }
}
