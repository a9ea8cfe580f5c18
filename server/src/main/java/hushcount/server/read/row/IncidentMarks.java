package hushcount.server.read.row;

import hushcount.formats.Minutes;
import hushcount.formats.output.Column;
import hushcount.privacy.KeyCodec;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Stop;
import hushcount.server.view.Incident;
import java.util.List;

/**
 * Which keys' figures at a stop lack events, by the operators' {@link Incident}s. It holds on to no view, so it can be cached.
 *
 * @param keyFields by key index, of the day whose encoding the keys have
 */
public record IncidentMarks(List<List<String>> keyFields, List<Incident> inTotal, List<Incident> inPeriod) {
    public static final Column TOTAL = new Column("incomplete", Column.Type.FLAG);
    static final Column CHANGE = new Column("change_incomplete", Column.Type.FLAG);

    static final IncidentMarks NONE = new IncidentMarks(List.of(), List.of(), List.of());

    /** Until a cluster has an incident, its rows lack these columns. */
    public static boolean areShownBy(Release release) {
        return !release.view().schedule().incidents().isEmpty();
    }

    public static IncidentMarks at(Stop stop, Release shown) {
        if (!areShownBy(stop.release())) {
            return NONE;
        }
        int last = stop.release().minute();
        Period period = stop.period();
        return new IncidentMarks(
                shown.keyFields(),
                between(stop, Minutes.firstOf(Minutes.day(last)), last),
                period == null ? List.of() : between(stop, period.firstMinute(), last));
    }

    private static List<Incident> between(Stop stop, int first, int last) {
        return stop.release().view().schedule().incidents().stream()
                .filter(incident -> incident.overlaps(first, last))
                .toList();
    }

    public boolean marksTotalOf(byte[] key) {
        return anyTouches(inTotal, key);
    }

    public boolean marksChangeOf(byte[] key) {
        return anyTouches(inPeriod, key);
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
