package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.wire.EventRules;
import java.time.DateTimeException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The record just read: an event, or the reason why it is none. It is overwritten by the next record. */
public final class ParsedEvent {
    public static final int MOST_VALUE_BYTES = EventRules.MAX_TEXT_BYTES;
    private static final int MISSING = -1;

    /** One value, as well-formed UTF-8 at the start of an array. */
    public static final class Value {
        // Room for one more character, so that writers check the limit once for each.
        final byte[] bytes = new byte[MOST_VALUE_BYTES + 4];
        int length;

        public byte[] bytes() {
            return bytes;
        }

        public int length() {
            return length;
        }

        @Override
        public String toString() {
            return new String(bytes, 0, Math.max(length, 0), UTF_8);
        }
    }

    private final EventLayout layout;
    private final Value[] values;
    private long line;
    private long timeMillis;
    private @Nullable String problem;
    private byte[] raw = new byte[0];
    private int rawFrom;
    private int rawTo;

    ParsedEvent(EventLayout layout) {
        this.layout = layout;
        values = new Value[layout.sources().size()];
        Arrays.setAll(values, _ -> new Value());
    }

    /** Why the record is invalid, starting with its line; null if it is an event. */
    public @Nullable String problem() {
        return problem;
    }

    /** The line on which the record starts, from 1; 0 if it did not come from a file. */
    public long line() {
        return line;
    }

    /** Only for a layout that reads ids. */
    public Value eventId() {
        return values[layout.idSource];
    }

    public Value user() {
        return values[layout.userSource];
    }

    public Value field(int index) {
        return values[layout.fieldSources[index]];
    }

    public long timeMillis() {
        return timeMillis;
    }

    /** The record as the input had it; empty if it was too long to keep. */
    public byte[] raw() {
        return Arrays.copyOfRange(raw, rawFrom, rawTo);
    }

    void begin(long line) {
        this.line = line;
        problem = null;
        rawFrom = rawTo = 0;
        for (Value value : values) {
            value.length = MISSING;
        }
    }

    void setRaw(byte[] bytes, int from, int to) {
        raw = bytes;
        rawFrom = from;
        rawTo = to;
    }

    boolean isTime(int source) {
        return source == layout.timeSource;
    }

    /** The empty value of a source, to be filled. */
    Value open(int source) {
        Value value = values[source];
        if (value.length != MISSING) {
            refuse(source, "is given twice");
        }
        value.length = 0;
        return value;
    }

    /** The first reason stands. */
    void refuse(String reason) {
        if (problem == null) {
            overrule(reason);
        }
    }

    void refuse(int source, String reason) {
        if (problem == null) {
            overrule('"' + layout.sources().get(source) + "\" " + reason);
        }
    }

    /** For a fault of the whole record, which explains any that its fields showed. */
    void overrule(String reason) {
        problem = line == 0 ? reason : "line " + line + ": " + reason;
    }

    /** The first source that the record lacks, or {@link EventLayout#UNREAD}. */
    int firstMissing() {
        for (int source = 0; source < values.length; source++) {
            if (values[source].length == MISSING) {
                return source;
            }
        }
        return EventLayout.UNREAD;
    }

    void finish() {
        for (int source = 0; source < values.length; source++) {
            int length = values[source].length;
            if (length == MISSING) {
                refuse(source, "is missing");
            } else if (length == 0) {
                refuse(source, "is empty");
            } else if (length > MOST_VALUE_BYTES) {
                refuse(source, "is longer than 1,024 bytes");
            }
        }
        if (problem == null && layout.timeSource != EventLayout.UNREAD) {
            Value time = values[layout.timeSource];
            try {
                timeMillis = EventRules.nearestTime(layout.timeFormat().parseMillis(time.bytes, time.length));
            } catch (DateTimeException e) {
                refuse(layout.timeSource, String.valueOf(e.getMessage()));
            }
        }
    }
}
