package hushcount.wire;

import hushcount.wire.EventRules.TextFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Events for one ledger shard, as they are sent and as they are logged: a view of bytes that it does not copy.
 *
 * <pre>
 * batch: version (1 byte), event count (4), producer (8), try number (8), field count (varint),
 *        field names (strings), events
 * event: listener hash (8), listener tag (4), fingerprint (8),
 *        milliseconds after the previous event, or after 1970 (signed varint), each field's value (length, UTF-8)
 * </pre>
 */
public final class EventBatch {
    public static final int MAX_BYTES = 3 << 20;
    /** A day has up to 64, and before midnight the route names the next day's too. */
    public static final int MAX_FIELDS = 128;

    private static final int VERSION = 2;
    private static final int COUNT_OFFSET = 1;
    private static final int STAMP_OFFSET = 5;
    private static final int TAG_OFFSET = 8;
    private static final int FINGERPRINT_OFFSET = 12;
    private static final int HASH_BYTES = 20;

    private final byte[] bytes;
    private final int offset;
    private final int size;
    private final int count;
    private final Stamp stamp;
    private final List<String> fields;
    private final int eventsOffset;

    private EventBatch(byte[] bytes, int offset, int size) {
        if (size > MAX_BYTES) {
            throw new MalformedException("a batch is longer than " + MAX_BYTES + " bytes");
        }
        ByteReader in = new ByteReader(bytes, offset, size);
        in.expectVersion(VERSION, "the batch");
        this.bytes = bytes;
        this.offset = offset;
        this.size = size;
        count = in.readInt();
        stamp = new Stamp(in.readLong(), in.readLong());
        fields = readFields(in);
        eventsOffset = in.position();
        if (count < 0 || count > in.remaining() / HASH_BYTES) {
            throw new MalformedException("a batch claims more events than it holds");
        }
    }

    private EventBatch(
            byte[] bytes, int offset, int size, int count, Stamp stamp, List<String> fields, int headerBytes) {
        this.bytes = bytes;
        this.offset = offset;
        this.size = size;
        this.count = count;
        this.stamp = stamp;
        this.fields = fields;
        eventsOffset = offset + headerBytes;
    }

    /** Reads the header only. Bytes from a producer also need {@link #validate}. */
    public static EventBatch wrap(byte[] bytes, int offset, int length) {
        return new EventBatch(bytes, offset, length);
    }

    static List<String> readFields(ByteReader in) {
        int fieldCount = in.readCount();
        if (fieldCount > MAX_FIELDS) {
            throw new MalformedException("more than " + MAX_FIELDS + " fields");
        }
        List<String> names = new ArrayList<>(fieldCount);
        for (int i = 0; i < fieldCount; i++) {
            names.add(in.readString());
        }
        return List.copyOf(names);
    }

    static void writeFields(ByteWriter out, List<String> fields) {
        out.writeVarint(fields.size());
        fields.forEach(out::writeString);
    }

    private static void writeHeader(ByteWriter out, int count, Stamp stamp, List<String> fields) {
        writeFields(
                out.writeByte(VERSION)
                        .writeInt(count)
                        .writeLong(stamp.producer())
                        .writeLong(stamp.number()),
                fields);
    }

    public int count() {
        return count;
    }

    public Stamp stamp() {
        return stamp;
    }

    public List<String> fields() {
        return fields;
    }

    /** The length in bytes. */
    public int size() {
        return size;
    }

    /** Appends the batch's bytes, without their length. */
    public void writeTo(ByteWriter out) {
        out.writeRaw(bytes, offset, size);
    }

    public byte[] toByteArray() {
        return new ByteReader(bytes, offset, size).readRaw(size);
    }

    /** The same batch, in an array of its own. */
    public EventBatch copy() {
        return new EventBatch(toByteArray(), 0, size, count, stamp, fields, eventsOffset - offset);
    }

    public Cursor cursor() {
        return new Cursor();
    }

    /**
     * Checks every byte of an untrusted batch, so that no cursor over it can fail.
     *
     * @return whether every listener is in the range; if not, the sender's route is stale
     * @throws MalformedException if the layout is broken or an event breaks {@link EventRules}
     */
    public boolean validate(HashRange range) {
        if (Set.copyOf(fields).size() < fields.size()) {
            throw new MalformedException("a batch names a field twice");
        }
        boolean inRange = true;
        Cursor event = cursor();
        while (event.next()) {
            inRange &= range.contains(event.listenerHash());
            String timeFault = EventRules.checkTime(event.timeMillis());
            if (timeFault != null) {
                throw new MalformedException(timeFault);
            }
            if (!event.hasShortAsciiValues()) {
                checkValues(event);
            }
        }
        event.in.expectEnd();
        return inRange;
    }

    private void checkValues(Cursor event) {
        for (int field = 0; field < fields.size(); field++) {
            TextFault fault = EventRules.checkText(bytes, event.valueOffset(field), event.valueLength(field));
            if (fault != null) {
                throw new MalformedException(fault.reason("the value of field " + field));
            }
        }
    }

    /** Walks the events without allocating. It starts before the first. */
    public final class Cursor {
        private final ByteReader in = new ByteReader(bytes, eventsOffset, offset + size - eventsOffset);
        private final int[] bounds = new int[fields.size() + 1];
        private int index = -1;
        private int start;
        private long timeMillis;
        /** With its length. */
        private int shortestValue;

        private Cursor() {}

        public boolean next() {
            if (index + 1 == count) {
                return false;
            }
            index++;
            start = in.skip(HASH_BYTES);
            timeMillis += in.readSignedVarint();
            bounds[0] = in.position();
            shortestValue = Integer.MAX_VALUE;
            for (int field = 1; field < bounds.length; field++) {
                bounds[field] = in.skipBytes();
                shortestValue = Math.min(shortestValue, bounds[field] - bounds[field - 1]);
            }
            return true;
        }

        /**
         * Reads the next events of listeners in a range, as many as the columns hold, and says whether there were any. The
         * batch must be valid. Afterwards the cursor is at no event.
         */
        public boolean fill(EventColumns columns, HashRange range) {
            int at = in.position();
            int event = index + 1;
            int filled = 0;
            long millis = timeMillis;
            for (int fieldCount = fields.size(); event < count && filled < columns.indexes.length; event++) {
                long hash = LittleEndian.getLong(bytes, at);
                columns.indexes[filled] = event;
                columns.listenerHashes[filled] = hash;
                columns.listenerTags[filled] = LittleEndian.getInt(bytes, at + TAG_OFFSET);
                columns.fingerprints[filled] = LittleEndian.getLong(bytes, at + FINGERPRINT_OFFSET);
                at += HASH_BYTES;
                long step = bytes[at] & 0x7f;
                for (int shift = 7; bytes[at++] < 0; shift += 7) {
                    step |= (bytes[at] & 0x7fL) << shift;
                }
                millis += Varint.unzigzag(step);
                columns.timesMillis[filled] = millis;
                columns.valuesOffsets[filled] = at;
                for (int field = fieldCount; field != 0; field--) {
                    at += bytes[at] < 0 ? 2 + ((bytes[at] & 0x7f) | bytes[at + 1] << 7) : 1 + bytes[at];
                }
                columns.valuesEnds[filled] = at;
                filled += range.contains(hash) ? 1 : 0;
            }
            in.skip(at - in.position());
            index = event - 1;
            timeMillis = millis;
            columns.size = filled;
            return filled > 0;
        }

        /** The event's place in the batch. */
        public int index() {
            return index;
        }

        /** A length below 128 looks like ASCII too, so all values are checked at once. None may be empty. */
        private boolean hasShortAsciiValues() {
            return shortestValue > 1 && EventRules.isAscii(bytes, bounds[0], in.position() - bounds[0]);
        }

        /** The first 64 of the listener's 96 bits, which pick the shard. */
        public long listenerHash() {
            return LittleEndian.getLong(bytes, start);
        }

        /** The last 32 of the listener's 96 bits. */
        public int listenerTag() {
            return LittleEndian.getInt(bytes, start + TAG_OFFSET);
        }

        /** Stands for the user and the event id together. */
        public long fingerprint() {
            return LittleEndian.getLong(bytes, start + FINGERPRINT_OFFSET);
        }

        public long timeMillis() {
            return timeMillis;
        }

        /** The array that the offsets below point into. */
        public byte[] array() {
            return bytes;
        }

        /** Where the values start, each with its length in front, as in an encoded key. */
        public int valuesOffset() {
            return bounds[0];
        }

        public int valuesEnd() {
            return in.position();
        }

        /** Where a field's UTF-8 starts. */
        public int valueOffset(int field) {
            int at = bounds[field];
            while (bytes[at] < 0) {
                at++;
            }
            return at + 1;
        }

        public int valueLength(int field) {
            return bounds[field + 1] - valueOffset(field);
        }
    }

    /** Makes one batch of several that have the same fields, without copying their events. */
    public static final class Joiner {
        private final Payload.Builder joined = new Payload.Builder();
        private long previousMillis;

        /** For batches that have so many events in all. */
        public Joiner(List<String> fields, int count, Stamp stamp) {
            writeHeader(joined.out(), count, stamp, fields);
        }

        /** Takes a batch that is not empty, and its last event's time. */
        public void add(EventBatch batch, long lastMillis) {
            ByteReader in =
                    new ByteReader(batch.bytes, batch.eventsOffset, batch.offset + batch.size - batch.eventsOffset);
            joined.out()
                    .writeRaw(batch.bytes, in.skip(HASH_BYTES), HASH_BYTES)
                    .writeSignedVarint(in.readSignedVarint() - previousMillis);
            joined.share(batch.bytes, in.position(), in.remaining());
            previousMillis = lastMillis;
        }

        public Payload finish() {
            return joined.build();
        }
    }

    /** Builds one batch, and checks nothing. Each {@link #add} must be followed by one value for each field. */
    public static final class Writer {
        private final List<String> fields;
        private final ByteWriter out;
        private final int headerBytes;
        private int count;
        private long previousMillis;

        public Writer(List<String> fields) {
            this(fields, 256);
        }

        public Writer(List<String> fields, int expectedBytes) {
            this(fields, new ByteWriter(expectedBytes));
        }

        /** Writes over what the buffer holds. */
        public Writer(List<String> fields, ByteWriter out) {
            this.fields = List.copyOf(fields);
            this.out = out;
            out.clear();
            writeHeader(out, 0, Stamp.NONE, fields);
            headerBytes = out.size();
        }

        public Writer add(long listenerHash, int listenerTag, long fingerprint, long timeMillis) {
            out.truncate(begin(listenerHash, listenerTag, fingerprint, timeMillis, 0));
            return this;
        }

        /** Appends a whole event, whose values have their lengths in front. */
        public void add(
                long listenerHash,
                int listenerTag,
                long fingerprint,
                long timeMillis,
                byte[] values,
                int from,
                int to) {
            int at = begin(listenerHash, listenerTag, fingerprint, timeMillis, to - from);
            ShortBytes.copy(values, from, out.array(), at, to - from);
            out.truncate(at + to - from);
        }

        /** Returns where the values go. */
        private int begin(long listenerHash, int listenerTag, long fingerprint, long timeMillis, int valueBytes) {
            int at = out.reserve(HASH_BYTES + Varint.MAX_BYTES + valueBytes);
            byte[] bytes = out.array();
            LittleEndian.putLong(bytes, at, listenerHash);
            LittleEndian.putInt(bytes, at + TAG_OFFSET, listenerTag);
            LittleEndian.putLong(bytes, at + FINGERPRINT_OFFSET, fingerprint);
            long difference = timeMillis - previousMillis;
            previousMillis = timeMillis;
            count++;
            return Varint.writeMixed(bytes, at + HASH_BYTES, Varint.zigzag(difference));
        }

        public Writer value(String text) {
            out.writeString(text);
            return this;
        }

        /** Appends one or more values that already have their lengths in front. */
        public Writer encodedValues(byte[] source, int offset, int length) {
            out.writeRaw(source, offset, length);
            return this;
        }

        /** Copies a whole event from a batch with the same fields. */
        public Writer copy(Cursor event) {
            add(
                    event.listenerHash(),
                    event.listenerTag(),
                    event.fingerprint(),
                    event.timeMillis(),
                    event.array(),
                    event.valuesOffset(),
                    event.valuesEnd());
            return this;
        }

        /** The time of the event that was added last. */
        public long lastMillis() {
            return previousMillis;
        }

        /** Starts another batch over the bytes of this one. */
        public void clear() {
            out.truncate(headerBytes);
            count = 0;
            previousMillis = 0;
        }

        public int count() {
            return count;
        }

        public int size() {
            return out.size();
        }

        public EventBatch finish() {
            return finish(Stamp.NONE);
        }

        /** May be called again for another try, which overwrites the bytes of the last one. */
        public EventBatch finish(Stamp stamp) {
            LittleEndian.putLong(out.array(), STAMP_OFFSET, stamp.producer());
            LittleEndian.putLong(out.array(), STAMP_OFFSET + Long.BYTES, stamp.number());
            LittleEndian.putInt(out.array(), COUNT_OFFSET, count);
            return new EventBatch(out.array(), 0, size(), count, stamp, fields, headerBytes);
        }
    }
}
