package hushcount.server.view;

import hushcount.formats.Minutes;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Says that events of some minutes never counted, as when a producer or the cluster was down past midnight. It changes no value.
 * Readers are shown it, so it must not depend on any one listener.
 *
 * @param where the values of the lost events' fields, such as region=DE; empty if any event may be lost
 */
public record Incident(int firstMinute, int lastMinute, Map<String, String> where) {
    public Incident {
        where = Collections.unmodifiableMap(new TreeMap<>(where));
    }

    public boolean overlaps(int first, int last) {
        return firstMinute <= last && first <= lastMinute;
    }

    /** From the earlier start to the later end, of the same keys as this one. */
    public Incident spanning(Incident other) {
        return new Incident(Math.min(firstMinute, other.firstMinute), Math.max(lastMinute, other.lastMinute), where);
    }

    /** Whether a lost event may belong to a key. A key without one of the fields, as a track's total lacks the region, holds all its values. */
    public boolean touches(List<String> fields, List<String> values) {
        for (int field = 0; field < fields.size(); field++) {
            String lost = where.get(fields.get(field));
            if (lost != null && !lost.equals(values.get(field))) {
                return false;
            }
        }
        return true;
    }

    /** As the arguments of {@code admin incident} name it. */
    public String spelt() {
        return where.entrySet().stream()
                        .map(field -> field.getKey() + "=" + field.getValue() + " ")
                        .collect(Collectors.joining())
                + "--from " + Minutes.format(firstMinute) + " --to " + Minutes.format(lastMinute + 1);
    }
}
