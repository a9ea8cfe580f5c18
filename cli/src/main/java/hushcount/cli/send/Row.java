package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.formats.input.ParsedEvent;
import hushcount.wire.EventRules;
import hushcount.wire.Verdict;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One record of an input, valid or not. A source may fill the same row again and again. */
public final class Row {
    public static final int EVENT_ID = 0;
    public static final int USER = 1;
    public static final int FIRST_FIELD = 2;

    private static final byte[] NOTHING = {};

    private static final Rereader NOT_AGAIN = (_, fields) -> {
        throw new IllegalStateException("the record cannot be read again by " + fields);
    };

    /** Makes a row with other fields from the bytes of one record. For any thread. */
    interface Rereader {
        Row read(byte[] raw, List<String> fields);
    }

    private final List<String> fields;
    private final byte[][] arrays;
    private final int[] offsets;
    private final int[] lengths;
    private String source = "";
    private long line;
    private long timeMillis;
    private @Nullable String problem;
    private boolean dependsOnFields;
    private boolean early;
    private Rereader rereader = NOT_AGAIN;
    private Supplier<byte[]> raw = () -> NOTHING;

    public Row(List<String> fields) {
        this.fields = fields;
        arrays = new byte[FIRST_FIELD + fields.size()][];
        Arrays.fill(arrays, NOTHING);
        offsets = new int[arrays.length];
        lengths = new int[arrays.length];
    }

    /** Starts a valid record, whose columns are set next. */
    public void begin(String newSource, long newLine, long newTimeMillis, Supplier<byte[]> newRaw) {
        source = newSource;
        line = newLine;
        timeMillis = newTimeMillis;
        raw = newRaw;
        problem = null;
        dependsOnFields = true;
        early = false;
    }

    /** Takes all but the id, which not every source reads from its records. */
    void load(String newSource, long newLine, ParsedEvent event, Supplier<byte[]> newRaw) {
        begin(newSource, newLine, event.timeMillis(), newRaw);
        String fault = event.problem();
        problem = fault != null ? withoutLine(fault) : EventRules.checkTime(timeMillis);
        dependsOnFields = problem == null || event.lacksField();
        set(USER, event.user());
        for (int column = FIRST_FIELD; column < arrays.length; column++) {
            set(column, event.field(column - FIRST_FIELD));
        }
    }

    /** A reader's problem starts with its line, which is reported apart. */
    private static String withoutLine(String reason) {
        return reason.replaceFirst("^line \\d+: ", "");
    }

    public void set(int column, ParsedEvent.Value value) {
        set(column, value.bytes(), 0, value.length());
    }

    public void set(int column, byte[] bytes, int offset, int length) {
        arrays[column] = bytes;
        offsets[column] = offset;
        lengths[column] = length;
    }

    /** Lets go of the arrays that the columns were set from. */
    void copyColumns() {
        for (int column = 0; problem == null && column < arrays.length; column++) {
            arrays[column] = Arrays.copyOfRange(arrays[column], offsets[column], offsets[column] + lengths[column]);
            offsets[column] = 0;
        }
    }

    void setRereader(Rereader newRereader) {
        rereader = newRereader;
    }

    Rereader rereader() {
        return rereader;
    }

    /** The key fields that it was read by. */
    List<String> fields() {
        return fields;
    }

    /** False if it is invalid by any fields. */
    boolean dependsOnFields() {
        return dependsOnFields;
    }

    /** Has the cluster refuse it as early, however long it waits to be sent. */
    void keepEarly() {
        early = true;
    }

    long timeToSendMillis() {
        return early ? EventRules.nearestTime(Long.MAX_VALUE) : timeMillis;
    }

    public void refuse(String reason) {
        problem = withoutLine(reason);
    }

    /** Why the record is no event, or null. Only an event has a time and columns. */
    public @Nullable String problem() {
        return problem;
    }

    /** The report of a row that has a {@link #problem}. */
    public Refusals.Refused asInvalid() {
        return Refusals.Refused.of(source, line, Verdict.INVALID.status(), String.valueOf(problem), raw());
    }

    public String source() {
        return source;
    }

    public long line() {
        return line;
    }

    public long timeMillis() {
        return timeMillis;
    }

    /** The record as the input had it. */
    public byte[] raw() {
        return raw.get();
    }

    public int columns() {
        return arrays.length;
    }

    public byte[] array(int column) {
        return arrays[column];
    }

    public int offset(int column) {
        return offsets[column];
    }

    public int length(int column) {
        return lengths[column];
    }

    public String value(int column) {
        return new String(arrays[column], offsets[column], lengths[column], UTF_8);
    }
}
