package hushcount.server.read.row;

import hushcount.formats.Minutes;
import hushcount.formats.output.Column;
import hushcount.privacy.KeyCodec;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.figure.Reading;
import hushcount.server.read.figure.WatchLosses;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Stop;
import hushcount.server.view.Incident;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Which keys' figures at a stop lack events, by the operators' {@link Incident}s, by the {@link WatchLosses}, or may lack them, by
 * {@link Editions#rollupsInDoubt}. It holds on to no view, so it can be cached.
 *
 * @param keyFields by key index, of the day whose encoding the keys have
 * @param inDoubt the key indexes of the rollups that are in doubt on the stop's own day
 * @param earlierInDoubt the same for its period's earlier days
 */
public record IncidentMarks(
        List<List<String>> keyFields,
        List<Incident> inTotal,
        List<Incident> inPeriod,
        Set<Integer> inDoubt,
        Set<Integer> earlierInDoubt) {
    public static final Column TOTAL = new Column("incomplete", Column.Type.FLAG);
    static final Column CHANGE = new Column("change_incomplete", Column.Type.FLAG);

    static final IncidentMarks NONE = new IncidentMarks(List.of(), List.of(), List.of(), Set.of(), Set.of());

    /** Until a cluster has an incident, or one of those rollups is the watch list or is in doubt on one of those days, rows lack these columns. */
    public static boolean areShownBy(List<Release> days, Release shown, Set<Integer> keyIndexes, Editions editions) {
        return days.stream().anyMatch(IncidentMarks::hasIncidents)
                || keyIndexes.stream().anyMatch(index -> WatchCoverage.isWatchList(shown, index))
                || !Collections.disjoint(keyIndexes, editions.rollupsInDoubt(shown.keys(), days));
    }

    private static boolean hasIncidents(Release release) {
        return !release.view().schedule().incidents().isEmpty();
    }

    public static IncidentMarks at(Stop stop, Release shown, Editions editions) {
        if (!hasIncidents(stop.release()) && !editions.lacksAnEdition()) {
            return NONE;
        }
        int last = stop.release().minute();
        int midnight = Minutes.firstOf(Minutes.day(last));
        Period period = stop.period();
        List<Release> earlier = editions.lacksAnEdition()
                ? Stop.daysOf(List.of(stop)).stream()
                        .filter(day -> day.minute() < midnight)
                        .toList()
                : List.of();
        return new IncidentMarks(
                shown.keyFields(),
                between(stop, midnight, last),
                period == null ? List.of() : between(stop, period.firstMinute(), last),
                editions.rollupsInDoubt(shown.keys(), List.of(stop.release())),
                editions.rollupsInDoubt(shown.keys(), earlier));
    }

    private static List<Incident> between(Stop stop, int first, int last) {
        return stop.release().view().schedule().incidents().stream()
                .filter(incident -> incident.overlaps(first, last))
                .toList();
    }

    public boolean marksTotalOf(Reading reading) {
        return anyTouches(inTotal, reading.key()) || reading.watchLoss().ofTotal() || doubtsOwnDayOf(reading);
    }

    public boolean marksChangeOf(Reading reading) {
        return anyTouches(inPeriod, reading.key())
                || reading.watchLoss().ofChange()
                || doubtsOwnDayOf(reading)
                || earlierInDoubt.contains(KeyCodec.keyIndex(reading.key(), 0));
    }

    /** A key that a day lists was in that day's catalogue. */
    private boolean doubtsOwnDayOf(Reading reading) {
        return !reading.listed() && inDoubt.contains(KeyCodec.keyIndex(reading.key(), 0));
    }

    private boolean anyTouches(List<Incident> incidents, byte[] key) {
        if (incidents.isEmpty()) {
            return false;
        }
        List<String> fields = keyFields.get(KeyCodec.keyIndex(key, 0));
        List<String> values = KeyCodec.decode(key);
        return incidents.stream().anyMatch(incident -> incident.touches(fields, values));
    }
}
