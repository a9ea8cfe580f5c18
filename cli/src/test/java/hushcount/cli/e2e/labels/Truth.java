package hushcount.cli.e2e.labels;

import static java.time.temporal.ChronoUnit.DAYS;

import hushcount.cli.e2e.labels.RandomCatalogue.Entry;
import hushcount.server.read.release.Counted;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one reader may be told, worked out from the plays and the catalogues alone.
 *
 * @param label the reader's scope; empty for none
 * @param stored every edition, the present one last
 * @param days by their midnights
 * @param ofListeners the rollups that count listeners
 */
record Truth(
        String label,
        boolean seesAhead,
        List<List<Entry>> stored,
        Map<Instant, Day> days,
        Set<Set<String>> ofListeners,
        List<Plays> plays) {
    static final int PLAYS_EACH = 2;

    record Day(List<Entry> edition, Set<Set<String>> rollups) {}

    record Plays(Instant time, String track, String region, int listeners) {
        long in(Counted unit) {
            return unit == Counted.LISTENERS ? listeners : (long) PLAYS_EACH * listeners;
        }
    }

    private record Way(List<Plays> plays, Counted unit) {}

    /** From the first minute to the last, both included. */
    record Period(Instant first, Instant last) {
        static Period dayUpTo(Instant minute) {
            return new Period(minute.truncatedTo(DAYS), minute);
        }

        boolean holds(Instant time) {
            return !time.isBefore(first) && !time.isAfter(last);
        }
    }

    private boolean owns(Entry entry) {
        return label.isEmpty() || entry.label().equals(label);
    }

    private boolean sees(Entry entry) {
        return owns(entry) && (seesAhead || entry.isOut());
    }

    /** A label gets no row of a rollup that lacks its name, so that no row's absence tells it of a rival. */
    boolean seesRollup(Collection<String> fields) {
        return label.isEmpty() || fields.contains("label");
    }

    /** A track's records in the last edition that had it. */
    private List<Entry> latestOf(String track) {
        return stored.reversed().stream()
                .map(edition -> edition.stream()
                        .filter(entry -> entry.track().equals(track))
                        .toList())
                .filter(entries -> !entries.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    private boolean ownsTrack(String track) {
        return latestOf(track).stream().anyMatch(this::owns);
    }

    Stream<Day> daysOf(Period period) {
        Period whole = new Period(period.first.truncatedTo(DAYS), period.last);
        return days.keySet().stream().filter(whole::holds).map(days::get);
    }

    boolean hasNow(Map<String, String> key) {
        return stored.getLast().stream().anyMatch(entry -> entry.fits(key) && sees(entry));
    }

    /** Whether the key's records fall into albums that share no track, no artist, and no label and date. */
    boolean hasNamesakes(Map<String, String> key) {
        List<Entry> apart = stored.getLast().stream()
                .filter(entry -> key.containsKey("album") && entry.fits(key) && sees(entry))
                .collect(Collectors.toCollection(ArrayList::new));
        List<Entry> joined = new ArrayList<>(apart.stream().limit(1).toList());
        for (int next = 0; next < joined.size(); next++) {
            Entry one = joined.get(next);
            List<Entry> tied = apart.stream()
                    .filter(other -> other.track().equals(one.track())
                            || other.artist().equals(one.artist())
                            || (other.label().equals(one.label())
                                    && other.released().equals(one.released())))
                    .toList();
            apart.removeAll(tied);
            joined.addAll(tied);
        }
        return !apart.isEmpty();
    }

    /** Those that the reader has seen in no record of a track that is still hers, and those whose present records are all to come. */
    Set<String> forbiddenNames() {
        Set<String> names = new HashSet<>();
        List<Entry> all = stored.stream().flatMap(List::stream).toList();
        for (String column : RandomCatalogue.COLUMNS) {
            all.stream()
                    .collect(Collectors.groupingBy(entry -> entry.get(column)))
                    .forEach((name, entries) -> {
                        List<Entry> present = entries.stream()
                                .filter(stored.getLast()::contains)
                                .toList();
                        boolean embargoed = !seesAhead
                                && !present.isEmpty()
                                && present.stream().noneMatch(Entry::isOut);
                        if (embargoed || entries.stream().noneMatch(entry -> sees(entry) && ownsTrack(entry.track()))) {
                            names.add(name);
                        }
                    });
        }
        return names;
    }

    /** The names that a listing of a day's rollup must have: those with a record that is still shown, and no rival's track. */
    Set<String> dueNames(List<String> fields, Instant minute) {
        String column = fields.getFirst();
        List<Entry> edition = days.get(minute.truncatedTo(DAYS)).edition;
        return edition.stream()
                .filter(entry ->
                        seesRollup(fields) && sees(entry) && stored.getLast().contains(entry))
                .map(entry -> entry.get(column))
                .filter(name -> label.isEmpty()
                        || edition.stream()
                                .filter(entry -> entry.get(column).equals(name))
                                .allMatch(entry ->
                                        latestOf(entry.track()).stream().allMatch(this::owns)))
                .collect(Collectors.toSet());
    }

    /** Each key stands for its present tracks or for those that its rollup counted, and no play is in a sum twice. */
    Set<Long> figuresOf(List<Map<String, String>> keys, Period period, Counted unit) {
        Set<Long> figures = new HashSet<>();
        for (Way one : waysToRead(keys.getFirst(), period)) {
            for (Way other : keys.size() == 1 ? List.of(one) : waysToRead(keys.getLast(), period)) {
                if (one.unit == unit && other.unit == unit) {
                    figures.add(Stream.concat(one.plays.stream(), other.plays.stream())
                            .distinct()
                            .mapToLong(some -> some.in(unit))
                            .sum());
                }
            }
        }
        return figures;
    }

    private List<Way> waysToRead(Map<String, String> key, Period period) {
        List<Plays> ofTracks =
                playsOf(key, period, _ -> stored.getLast().stream().filter(this::sees));
        List<Plays> ofRollup = playsOf(key, period, time -> days.get(time.truncatedTo(DAYS)).edition.stream());
        boolean mayReadRollup = daysOf(period).allMatch(day -> day.rollups.contains(key.keySet()))
                && seesRollup(key.keySet())
                && ofRollup.stream().allMatch(some -> ownsTrack(some.track));
        Way byTracks = new Way(ofTracks, Counted.EVENTS);
        Way byRollup = new Way(ofRollup, ofListeners.contains(key.keySet()) ? Counted.LISTENERS : Counted.EVENTS);
        return mayReadRollup ? List.of(byTracks, byRollup) : List.of(byTracks);
    }

    private List<Plays> playsOf(Map<String, String> key, Period period, Function<Instant, Stream<Entry>> entriesAt) {
        return plays.stream()
                .filter(some -> period.holds(some.time)
                        && key.getOrDefault("region", some.region).equals(some.region))
                .filter(some -> entriesAt
                        .apply(some.time)
                        .anyMatch(entry -> entry.track().equals(some.track) && entry.fits(key)))
                .toList();
    }

    /** Whether some day's rollup of listeners may have no figure of the key for this reader. No tracks can stand in for that. */
    private boolean mayLackListeners(Map<String, String> key, Period period) {
        if (!ofListeners.contains(key.keySet())) {
            return false;
        }
        return !seesRollup(key.keySet())
                || !days.containsKey(period.first.truncatedTo(DAYS))
                || daysOf(period).anyMatch(day -> {
                    List<Entry> counted = day.edition.stream()
                            .filter(entry -> entry.fits(key))
                            .toList();
                    return !day.rollups.contains(key.keySet())
                            || counted.stream()
                                    .noneMatch(entry ->
                                            sees(entry) && stored.getLast().contains(entry))
                            || !counted.stream()
                                    .flatMap(entry -> latestOf(entry.track()).stream())
                                    .allMatch(this::owns);
                });
    }

    /** A figure may be null if a key has left the catalogue or lacks a day's listeners, or if two keys shared a track on a day. */
    boolean excusesNull(List<Map<String, String>> keys, Period period) {
        return !keys.stream().allMatch(this::hasNow)
                || keys.stream().anyMatch(key -> mayLackListeners(key, period))
                || (keys.size() > 1
                        && daysOf(period)
                                .anyMatch(day -> !Collections.disjoint(
                                        tracksOf(keys.getFirst(), day), tracksOf(keys.getLast(), day))));
    }

    private List<String> tracksOf(Map<String, String> key, Day day) {
        return Stream.concat(day.edition.stream(), stored.getLast().stream())
                .filter(entry -> entry.fits(key))
                .map(Entry::track)
                .toList();
    }
}
