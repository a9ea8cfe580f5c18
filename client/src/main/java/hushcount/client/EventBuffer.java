package hushcount.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import hushcount.wire.EventRules;
import hushcount.wire.EventRules.TextFault;
import hushcount.wire.IdHasher;
import hushcount.wire.LittleEndian;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Events on their way to the client, with no object per event. For each event, {@link #set} its columns and then
 * {@link #add} it. A bad event keeps its place and gets the verdict {@code invalid}. One thread fills a buffer, and it
 * is sent once.
 */
public final class EventBuffer {
    public static final int EVENT_ID = 0;
    public static final int USER = 1;

    // A record is the listener's hash and tag, the fingerprint, the time, a flag, and then the values as in a batch.
    // A bad value is the length 0 and its fault, and raises the flag; it matters only if the cluster needs that field.
    private static final int TAG = 8;
    private static final int FINGERPRINT = 12;
    private static final int TIME = 20;
    private static final int HAS_BAD_VALUE = 28;
    private static final int VALUES = 29;
    private static final int USUAL_RECORD_BYTES = 56;
    private static final int BYTES_PER_REASON = 160;
    private static final List<TextFault> FAULTS = List.of(TextFault.values());
    private static final int UNSET = -1;
    private static final byte[] NOT_UTF8 = {(byte) 0xff};

    private final IdHasher hasher;
    private final List<String> fields;
    private final boolean followsRoute;
    private final List<String> columns;
    private final int[] columnOfField;
    private final byte[][] arrays;
    private final int[] offsets;
    private final int[] lengths;
    private final long[] userHash = new long[2];
    private final ByteWriter records;
    private final Map<Integer, String> invalid = new HashMap<>();
    private int[] starts;
    private int size;
    private boolean sent;

    EventBuffer(IdHasher hasher, List<String> fields, boolean followsRoute, int expectedEvents) {
        this.hasher = hasher;
        this.fields = fields;
        this.followsRoute = followsRoute;
        columns = Stream.concat(Stream.of("event_id", "user"), fields.stream())
                .distinct()
                .toList();
        columnOfField = fields.stream().mapToInt(columns::indexOf).toArray();
        arrays = new byte[columns.size()][];
        offsets = new int[columns.size()];
        lengths = new int[columns.size()];
        Arrays.fill(lengths, UNSET);
        records = new ByteWriter(Math.multiplyExact(expectedEvents, USUAL_RECORD_BYTES));
        starts = new int[expectedEvents + 1];
    }

    /** The names of the columns: {@code event_id}, {@code user}, and then the fields. */
    public List<String> columns() {
        return columns;
    }

    /** The number of a column, or -1 if this buffer has no use for it. */
    public int column(String name) {
        return columns.indexOf(name);
    }

    /** Gives the next event a value, as UTF-8. The bytes are read by {@link #add}, and must not change until then. */
    @SuppressWarnings("ReferenceEquality")
    public EventBuffer set(int column, byte[] bytes, int offset, int length) {
        // Mostly the same array again, and storing a reference costs the collector's barrier.
        if (arrays[column] != bytes) {
            arrays[column] = bytes;
        }
        offsets[column] = Objects.checkFromIndexSize(offset, length, bytes.length);
        lengths[column] = length;
        return this;
    }

    public EventBuffer set(int column, String text) {
        byte[] bytes = hasLoneSurrogate(text) ? NOT_UTF8 : text.getBytes(UTF_8);
        return set(column, bytes, 0, bytes.length);
    }

    /** Encoding would turn a lone surrogate into '?', and so merge different ids. */
    private static boolean hasLoneSurrogate(String text) {
        for (int at = 0; at < text.length(); ) {
            int codePoint = text.codePointAt(at);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                return true;
            }
            at += Character.charCount(codePoint);
        }
        return false;
    }

    /** Adds the event whose columns were just set. A column that was not set is missing. */
    public void add(long timeMillis) {
        String reason = checkIdsAndTime(timeMillis);
        if (reason != null) {
            addInvalid(reason);
            return;
        }
        requireUnsent();
        hasher.hashUser(arrays[USER], offsets[USER], lengths[USER], userHash);
        long fingerprint = hasher.fingerprint(userHash, arrays[EVENT_ID], offsets[EVENT_ID], lengths[EVENT_ID]);
        int start = records.reserve(VALUES);
        byte[] bytes = records.array();
        LittleEndian.putLong(bytes, start, userHash[0]);
        LittleEndian.putInt(bytes, start + TAG, (int) userHash[1]);
        LittleEndian.putLong(bytes, start + FINGERPRINT, fingerprint);
        LittleEndian.putLong(bytes, start + TIME, timeMillis);
        for (int column : columnOfField) {
            TextFault fault = check(column);
            if (fault == null) {
                records.writeBytes(arrays[column], offsets[column], lengths[column]);
            } else {
                records.writeByte(0).writeByte(FAULTS.indexOf(fault)).array()[start + HAS_BAD_VALUE] = 1;
            }
        }
        endEvent();
    }

    /** Holds the place of an event that the caller could not even read. */
    public void addInvalid(String reason) {
        requireUnsent();
        invalid.put(size, reason);
        endEvent();
    }

    /** The number of events added. */
    public int size() {
        return size;
    }

    private @Nullable String checkIdsAndTime(long timeMillis) {
        for (int column = EVENT_ID; column <= USER; column++) {
            TextFault fault = check(column);
            if (fault != null) {
                return fault.reason(columns.get(column));
            }
        }
        return EventRules.checkTime(timeMillis);
    }

    private @Nullable TextFault check(int column) {
        int length = lengths[column];
        return length == UNSET ? TextFault.MISSING : EventRules.checkText(arrays[column], offsets[column], length);
    }

    private void endEvent() {
        Arrays.fill(lengths, UNSET);
        if (++size == starts.length) {
            starts = Arrays.copyOf(starts, size * 2);
        }
        starts[size] = records.size();
    }

    private void requireUnsent() {
        if (sent) {
            throw new IllegalStateException("this buffer was already sent");
        }
    }

    void markSent() {
        requireUnsent();
        sent = true;
    }

    long memoryBytes() {
        return records.array().length + (long) Integer.BYTES * starts.length + (long) BYTES_PER_REASON * invalid.size();
    }

    /** Why events were invalid whatever the cluster's fields, by their index. They have no record. */
    Map<Integer, String> invalid() {
        return invalid;
    }

    /** At least what the event takes in a batch; 0 if it has no record. */
    int recordBytes(int index) {
        return starts[index + 1] - starts[index];
    }

    long listenerHash(int index) {
        return LittleEndian.getLong(records.array(), starts[index]);
    }

    Projection projectOnto(List<String> needed) {
        return new Projection(needed);
    }

    /** Picks from this buffer's fields those that the cluster needs, which may have changed since it was filled. */
    final class Projection {
        final List<String> needed;
        private final boolean unchanged;
        private final int[] picks;
        private final int[] bounds = new int[fields.size() + 1];

        private Projection(List<String> needed) {
            this.needed = needed;
            unchanged = needed.equals(fields);
            picks = needed.stream().mapToInt(fields::indexOf).toArray();
        }

        /** Whether the caller was never asked for a field that is now needed, and so should fill a new buffer. */
        boolean isOutdated() {
            return followsRoute && !unchanged && !fields.containsAll(needed);
        }

        /** Appends an event to the batch, or returns why it is invalid. */
        @Nullable
        String append(int index, EventBatch.Writer batch) {
            byte[] bytes = records.array();
            int start = starts[index];
            if (unchanged && bytes[start + HAS_BAD_VALUE] == 0) {
                batch.addEncoded(
                        bytes,
                        start,
                        LittleEndian.getLong(bytes, start + TIME),
                        start + VALUES,
                        recordBytes(index) - VALUES);
                return null;
            }
            findValues(index);
            for (int i = 0; i < picks.length; i++) {
                if (picks[i] < 0) {
                    return TextFault.MISSING.reason(needed.get(i));
                }
                if (bytes[bounds[picks[i]]] == 0) {
                    return FAULTS.get(bytes[bounds[picks[i]] + 1]).reason(needed.get(i));
                }
            }
            batch.addEncoded(bytes, start, LittleEndian.getLong(bytes, start + TIME), start + VALUES, 0);
            for (int pick : picks) {
                batch.encodedValues(bytes, bounds[pick], bounds[pick + 1] - bounds[pick]);
            }
            return null;
        }

        private void findValues(int index) {
            ByteReader in = new ByteReader(records.array(), starts[index] + VALUES, recordBytes(index) - VALUES);
            bounds[0] = in.position();
            for (int field = 1; field < bounds.length; field++) {
                in.skip(Math.max(1, in.readVarint()));
                bounds[field] = in.position();
            }
        }
    }
}
