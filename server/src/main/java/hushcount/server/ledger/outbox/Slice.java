package hushcount.server.ledger.outbox;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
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
        System.arraycopy(key, offset, target, keyAt, length);
        return Varint.write(target, keyAt + length, delta);
    }

    public int counterShard() {
        return counterShard;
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
