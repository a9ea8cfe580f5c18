package hushcount.server.counter.journal;

import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import hushcount.wire.ByteWriter;
import hushcount.wire.LittleEndian;
import hushcount.wire.Varint;
import org.jspecify.annotations.Nullable;

/**
 * The entries that one shard has in a minute's journal. It never waits for the disk, and never fails: if the journal cannot take an
 * entry, the minute's release waits for a checkpoint instead. One thread at a time may use it.
 */
public final class Trail {
    private static final int MOST_ROW_BYTES = Integer.BYTES + Varint.MAX_BYTES;
    private static final int FULL_ENTRY_BYTES = 1 << 16;

    /** Each entry is copied out at its exact size, since it may wait in the heap for a while. */
    private static final ThreadLocal<ByteWriter> ROWS = ThreadLocal.withInitial(ByteWriter::new);

    private final @Nullable MinuteFile file;
    private @Nullable ByteWriter rows;
    private long last = Entry.NONE;

    Trail(@Nullable MinuteFile file) {
        this.file = file;
    }

    /** One that records nothing. */
    public static Trail none() {
        return new Trail(null);
    }

    public boolean isRecording() {
        return file != null && file.isOpen();
    }

    /** The same thread must call {@link #endRows} before it turns to another trail. */
    public void addRows(int[] ordinals, long[] deltas, int count) {
        if (!isRecording()) {
            return;
        }
        if (rows == null) {
            rows = ROWS.get();
            rows.clear();
        }
        int at = rows.reserve(count * MOST_ROW_BYTES);
        rows.truncate(putRows(ordinals, deltas, count, rows.array(), at));
        if (rows.size() >= FULL_ENTRY_BYTES) {
            endRows();
        }
    }

    public void endRows() {
        if (rows != null) {
            add(Kind.RUN, rows.array(), rows.size());
            rows = null;
        }
    }

    /** Those of the keys that follow the last ones. */
    public void addIds(ByteWriter ids) {
        add(Kind.KEYS, ids.array(), ids.size());
    }

    void add(Section section) {
        byte[] content = section.bytes();
        add(section.kind(), content, content.length);
    }

    boolean isIn(MinuteFile other) {
        return other.equals(file);
    }

    long lastOffset() {
        return last;
    }

    private void add(Kind kind, byte[] content, int length) {
        if (file != null) {
            last = file.add(Entry.finish(Entry.begin(kind, length).writeRaw(content, 0, length), last));
        }
    }

    private static int putRows(int[] ordinals, long[] deltas, int count, byte[] bytes, int from) {
        int at = from;
        for (int i = 0; i < count; i++) {
            LittleEndian.putInt(bytes, at, ordinals[i]);
            at = Varint.write(bytes, at + Integer.BYTES, deltas[i]);
        }
        return at;
    }
}
