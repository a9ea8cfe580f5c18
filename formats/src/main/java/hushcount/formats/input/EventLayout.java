package hushcount.formats.input;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Which fields to take from each record, and where the input keeps them. */
public final class EventLayout {
    private static final String EVENT_ID = "event_id";
    private static final String USER = "user";
    private static final String TIME = "time";
    static final int UNREAD = -1;

    private final List<String> sources = new ArrayList<>();
    private final TimeFormat timeFormat;
    final int idSource;
    final int userSource;
    final int timeSource;
    final int[] fieldSources;

    /**
     * The layout that a command's options describe. Its refusals name the options that settle them.
     *
     * @param fields the key fields that the cluster needs, in the order of {@link ParsedEvent#field}
     * @param renamed for a field (or {@code event_id}, {@code user} or {@code time}), its name in the input. In JSON a
     *     dot also reaches into an object: {@code context.country}.
     * @param readIds false if the caller makes the event ids itself
     */
    public EventLayout(List<String> fields, Map<String, String> renamed, TimeFormat timeFormat, boolean readIds) {
        this.timeFormat = timeFormat;
        idSource = readIds ? source(EVENT_ID, renamed) : UNREAD;
        userSource = source(USER, renamed);
        fieldSources = fields.stream().mapToInt(field -> source(field, renamed)).toArray();
        timeSource = source(TIME, renamed);
    }

    private EventLayout(List<String> fields, Map<String, String> renamed) {
        timeFormat = TimeFormat.RFC_3339;
        idSource = userSource = timeSource = UNREAD;
        fieldSources = fields.stream().mapToInt(field -> source(field, renamed)).toArray();
    }

    /** For records that are not events, such as a list of keys. Only {@link ParsedEvent#field} is read. */
    public static EventLayout ofFieldsOnly(List<String> fields, Map<String, String> renamed) {
        return new EventLayout(fields, renamed);
    }

    /** The layout that the HTTP interface takes: fields under their own names, and RFC 3339 times. */
    public static EventLayout standard(List<String> fields) {
        return new EventLayout(fields, Map.of(), TimeFormat.RFC_3339, true);
    }

    private int source(String field, Map<String, String> renamed) {
        String name = renamed.getOrDefault(field, field);
        if (!sources.contains(name)) {
            sources.add(name);
        }
        return sources.indexOf(name);
    }

    /** The distinct names that a record must have. */
    List<String> sources() {
        return sources;
    }

    /** Whether its records are keys to look up, and not events. */
    boolean listsKeys() {
        return timeSource == UNREAD;
    }

    /** The sentences, if any, that end a message about a source which the input lacks. */
    String adviceIfMissing(int source) {
        if (!timeFormat.hasOptions()) {
            return "";
        }
        return ". Give the input's own name with --field"
                + (source == idSource ? ", or --ids-from-content if its events have no ids" : "");
    }

    TimeFormat timeFormat() {
        return timeFormat;
    }
}
