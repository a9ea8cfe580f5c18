package hushcount.server.shuffle.outbox;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.ShortBytes;
import hushcount.wire.Varint;

/**
 * Steps once through one chunk's rows for one counter shard. A row is a key, as its length and then its {@code
 * KeyCodec} bytes, and the number of events to add to it; both numbers are varints.
 */
public final class Slice {
    private final int counterShard;
    private final ByteReader rows;
    private int keyOffset;
    private int keyLength;
    private long delta;

    public Slice(int counterShard, byte[] bytes, int offset, int length) {
        this.counterShard = counterShard;
        this.rows = new ByteReader(bytes, offset, length);
    }

    public static void writeRow(ByteWriter out, byte[] key, int offset, int length, long delta) {
        int at = out.reserve(rowBytes(length, delta));
        putRow(out.array(), at, key, offset, length, delta);
    }

    static int rowBytes(int keyLength, long delta) {
        return Varint.size(keyLength) + keyLength + Varint.size(delta);
    }

    /** Returns the offset just past the row. */
    static int putRow(byte[] target, int at, byte[] key, int offset, int length, long delta) {
        int keyAt = Varint.write(target, at, length);
        ShortBytes.copy(key, offset, target, keyAt, length);
        return Varint.write(target, keyAt + length, delta);
    }

    public int counterShard() {
        return counterShard;
    }

    /** Of the rows that are not read yet. See {@link SliceSums}. */
    public long sum() {
        return SliceSums.ofSlice(counterShard, new SliceBytes(rows.array(), rows.position(), rows.remaining()));
    }

    public int bytes() {
        return rows.remaining();
    }

    /** Of the first row that is not read yet. */
    int position() {
        return rows.position();
    }

    public boolean hasRows() {
        return rows.hasRemaining();
    }

    /** Reads the next rows into columns, from a place on and as far as they go. Returns the place after the last. */
    public int read(int[] keyOffsets, int[] keyLengths, long[] deltas, int from) {
        int row = readShort(keyOffsets, keyLengths, deltas, readAlike(keyOffsets, keyLengths, deltas, from));
        while (row < deltas.length && next()) {
            keyOffsets[row] = keyOffset;
            keyLengths[row] = keyLength;
            deltas[row] = delta;
            row = readShort(keyOffsets, keyLengths, deltas, row + 1);
        }
        return row;
    }

    /** Reads short rows that are as long as the first. No row's place waits for the one before, so their reads overlap. */
    private int readAlike(int[] keyOffsets, int[] keyLengths, long[] deltas, int from) {
        byte[] bytes = rows.array();
        int at = rows.position();
        int length = hasRows() ? bytes[at] : -1;
        int end = length < 0 ? from : Math.min(deltas.length, from + rows.remaining() / (length + 2));
        int row = from;
        for (; row < end; row++, at += length + 2) {
            int events = bytes[at + 1 + length];
            if (bytes[at] != length || events < 0) {
                break;
            }
            keyOffsets[row] = at + 1;
            keyLengths[row] = length;
            deltas[row] = events;
        }
        rows.skip(at - rows.position());
        return row;
    }

    /** Stops before a row with a number of more than one byte. */
    private int readShort(int[] keyOffsets, int[] keyLengths, long[] deltas, int from) {
        byte[] bytes = rows.array();
        int at = rows.position();
        int end = at + rows.remaining();
        int row = from;
        for (; row < deltas.length && at < end; row++) {
            int length = bytes[at];
            int events = bytes[at + 1 + (length & 0x7f)];
            if ((length | events) < 0) {
                break;
            }
            keyOffsets[row] = at + 1;
            keyLengths[row] = length;
            deltas[row] = events;
            at += length + 2;
        }
        rows.skip(at - rows.position());
        return row;
    }

    /** Moves to the next row, at first to the first. */
    public boolean next() {
        if (!rows.hasRemaining()) {
            return false;
        }
        keyLength = rows.readVarint();
        keyOffset = rows.skip(keyLength);
        delta = rows.readVarlong();
        return true;
    }

    public byte[] array() {
        return rows.array();
    }

    public int keyOffset() {
        return keyOffset;
    }

    public int keyLength() {
        return keyLength;
    }

    public long delta() {
        return delta;
    }
}
