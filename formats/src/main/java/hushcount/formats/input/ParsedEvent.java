package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.wire.EventRules;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The record just read: an event, or the reason why it is none. It is overwritten by the next record. */
public final class ParsedEvent {
    public static final int MOST_VALUE_BYTES = EventRules.MAX_TEXT_BYTES;
    private static final int MISSING = -1;
    private static final int NULL = -2;

    /** One value, as well-formed UTF-8 at the start of an array. */
    public static final class Value {
        // Room for one more character, so that writers check the limit once for each.
        final byte[] bytes = new byte[MOST_VALUE_BYTES + 4];
        int length;
        /** The elements of a JSON array that stood in its place. */
        List<String> items = List.of();
        /** Whether it is empty because the input had a word such as NULL. */
        boolean wasNullWord;
        /** Whether its text is how CSV writes a null. A fault then says so, and counts only if no other source stands in. */
        boolean spellsNull;

        private @Nullable String fault;

        public byte[] bytes() {
            return bytes;
        }

        public int length() {
            return length;
        }

        /** The text must be no longer than the one that it replaces, or than the limit. */
        void set(String text) {
            byte[] encoded = text.getBytes(UTF_8);
            System.arraycopy(encoded, 0, bytes, 0, encoded.length);
            length = encoded.length;
        }

        @Override
        public String toString() {
            return new String(bytes, 0, Math.max(length, 0), UTF_8);
        }
    }

    private final EventLayout layout;
    private final Value[] values;
    /** For each of the layout's parts, the source that holds it. */
    private final int[] chosen;

    private boolean skipped;
    private boolean fromAnswer;
    private boolean lacksField;
    private int missingSource;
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
        chosen = new int[layout.choices.length];
    }

    /** Whether the record fails one of the layout's conditions. It then has no values and no problem. */
    public boolean isSkipped() {
        return skipped;
    }

    /** Why the record is invalid, starting with its line; null if it is an event. */
    public @Nullable String problem() {
        return problem;
    }

    /** Whether the problem is with a key field's value, so that a layout with other fields may not have it. */
    public boolean lacksField() {
        return lacksField;
    }

    /** The line on which the record starts, from 1; 0 if it did not come from a file. */
    public long line() {
        return line;
    }

    /** Only for a layout that reads ids. */
    public Value eventId() {
        return values[chosen[EventLayout.ID_PART]];
    }

    public Value user() {
        return values[chosen[EventLayout.USER_PART]];
    }

    public Value field(int index) {
        return values[sourceOfField(index)];
    }

    int sourceOfField(int index) {
        return sourceOfPart(EventLayout.FIRST_FIELD_PART + index);
    }

    int sourceOfPart(int part) {
        return chosen[part];
    }

    Value value(int source) {
        return values[source];
    }

    EventLayout layout() {
        return layout;
    }

    /** Whether the record names the source at all, if only as null. */
    boolean has(int source) {
        return values[source].length != MISSING;
    }

    /** Whether it is a row of counts or movers that hushcount wrote, whose values need no cleaning. */
    boolean isFromAnswer() {
        return fromAnswer;
    }

    void noteFromAnswer() {
        fromAnswer = true;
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
        skipped = false;
        fromAnswer = false;
        lacksField = false;
        missingSource = EventLayout.UNREAD;
        rawFrom = rawTo = 0;
        for (int source = 0; source < values.length; source++) {
            forget(source);
        }
    }

    void forget(int source) {
        Value value = values[source];
        value.length = MISSING;
        value.fault = null;
        value.items = List.of();
        value.wasNullWord = false;
        value.spellsNull = false;
    }

    void setRaw(byte[] bytes, int from, int to) {
        raw = bytes;
        rawFrom = from;
        rawTo = to;
    }

    boolean isTime(int source) {
        return layout.mayHold(source, layout.timePart());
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

    List<String> itemsOf(int source) {
        return values[source].items;
    }

    /** The first reason stands. */
    void refuse(String reason) {
        if (problem == null) {
            overrule(reason);
        }
    }

    /** It makes the record invalid only if the event needs this source. */
    void refuse(int source, String reason) {
        if (values[source].fault == null) {
            values[source].fault = reason;
        }
    }

    /** For a fault of the whole record, which explains any that its fields showed. */
    void overrule(String reason) {
        lacksField = false;
        problem = line == 0 ? reason : "line " + line + ": " + reason;
    }

    /** Notes that a source is JSON's null, which another source may stand in for. */
    void setNull(int source) {
        values[source].length = NULL;
    }

    /** For a record that was read without those sources: whether they could have changed what it is. */
    public boolean dependsOn(BitSet unread) {
        if (IntStream.of(layout.conditionSources).anyMatch(unread::get)) {
            return true;
        }
        boolean reachesOne = false;
        for (int[] sources : layout.choices) {
            OptionalInt taken = IntStream.of(sources)
                    .filter(source -> unread.get(source) || values[source].length > 0 || values[source].fault != null)
                    .findFirst();
            if (taken.isPresent() && unread.get(taken.getAsInt())) {
                reachesOne = true;
            } else if (taken.isPresent() ? values[taken.getAsInt()].fault != null : sources.length > 0) {
                // It is invalid in any case.
                return false;
            }
        }
        return reachesOne && !skipped;
    }

    /** The source whose absence made the record invalid, or {@link EventLayout#UNREAD}. */
    int missingSource() {
        return missingSource;
    }

    void finish() {
        for (int i = 0; i < layout.conditionSources.length; i++) {
            int source = layout.conditionSources[i];
            String fault = values[source].spellsNull ? null : values[source].fault;
            if (fault != null) {
                fail(source, fault);
            }
            skipped |= fault == null && !layout.conditions.get(i).holdsFor(values[source]);
        }
        if (skipped) {
            problem = null;
            return;
        }
        for (int part = 0; part < chosen.length; part++) {
            if (layout.choices[part].length > 0) {
                boolean soundSoFar = problem == null;
                chosen[part] = choose(layout.choices[part]);
                lacksField |= soundSoFar && problem != null && layout.isField(part);
            }
        }
        if (problem == null && !layout.listsKeys()) {
            int source = chosen[layout.timePart()];
            Value time = values[source];
            try {
                timeMillis = EventRules.nearestTime(layout.timeFormat().parseMillis(time.bytes, time.length));
            } catch (DateTimeException e) {
                fail(source, String.valueOf(e.getMessage()));
            }
        }
    }

    /** Only an absent value gives way to the next. A faulty one must not turn its listener into another. */
    private int choose(int[] sources) {
        boolean hasFallback = sources.length > 1 && !layout.listsKeys();
        for (int source : sources) {
            Value value = values[source];
            if (value.spellsNull && (value.fault != null || hasFallback)) {
                continue;
            }
            if (value.fault != null) {
                fail(source, value.fault);
                return source;
            }
            if (value.length > 0) {
                if (value.length > MOST_VALUE_BYTES) {
                    fail(source, "is longer than 1,024 bytes");
                }
                return source;
            }
        }
        int first = sources[0];
        if (layout.mayBeEmpty(first)) {
            return first;
        }
        int length = values[first].length;
        missingSource = problem == null && length == MISSING ? first : missingSource;
        String absence =
                length == MISSING ? "is missing" : length == NULL || values[first].spellsNull ? "is null" : "is empty";
        fail(first, Objects.requireNonNullElse(values[first].fault, absence));
        return first;
    }

    private void fail(int source, String reason) {
        if (problem == null) {
            overrule('"' + layout.sources().get(source) + "\" " + reason);
        }
    }

    /** Says more about the problem. */
    void explain(String more) {
        problem += more;
    }
}
