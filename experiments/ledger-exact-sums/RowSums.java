package hushcount.server.ledger.outbox;

import hushcount.server.config.Genesis;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.LittleEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One minute's counted keys that are not in a chunk yet, summed, in the order in which they first came. */
public final class RowSums {
    /** A chunk holds about this much. */
    public static final int CHUNK_BYTES = 1 << 20;

    // A row: the key's hash, its sum, its length, and the key.
    private static final int SUM = 8;
    private static final int LENGTH = 16;
    private static final int KEY = 20;

    private static final long HASH_HALF = -1L << Integer.SIZE;

    private final ByteWriter rows = new ByteWriter();
    /** Half of a row's hash above its offset plus one. */
    private long[] slots = new long[16];

    private int count;

    public int bytes() {
        return rows.size();
    }

    /** Loads what adding keys with these hashes will need, and returns a number that only shows that it did. */
    public long touch(long[] hashes, int from, int to) {
        long sum = 0;
        for (int index = from; index < to; index++) {
            sum += slots[(int) hashes[index] & slots.length - 1];
        }
        byte[] bytes = rows.array();
        for (int index = from; index < to; index++) {
            long slot = slots[(int) hashes[index] & slots.length - 1];
            int row = (slot & HASH_HALF) == hashes[index] << Integer.SIZE ? (int) slot : 0;
            sum += (long) bytes[row] + bytes[Math.min(row + 2 * KEY, bytes.length - 1)];
        }
        return sum;
    }

    public void add(long hash, byte[] key, int offset, int length, long delta) {
        long half = hash << Integer.SIZE;
        byte[] bytes = rows.array();
        int slot = (int) hash & slots.length - 1;
        for (; slots[slot] != 0; slot = slot + 1 & slots.length - 1) {
            int row = (int) slots[slot] - 1;
            if ((slots[slot] & HASH_HALF) == half
                    && Arrays.equals(bytes, row + KEY, end(row), key, offset, offset + length)) {
                LittleEndian.putLong(bytes, row + SUM, sum(row) + delta);
                return;
            }
        }
        slots[slot] = half | rows.size() + 1;
        rows.writeLong(hash).writeLong(delta).writeInt(length).writeRaw(key, offset, length);
        if (++count > slots.length / 2) {
            grow();
        }
    }

    /**
     * Empties the sums into chunks that follow a cursor.
     *
     * @param sealedMinute what the last chunk seals; the cursor's own if it is no seal
     * @param child the shard that the seal splits off, or 0
     */
    public List<Chunk> cut(Cursor from, Genesis genesis, int sealedMinute, int child) {
        List<Chunk> chunks = new ArrayList<>();
        Cursor at = from;
        int row = 0;
        do {
            Chunk.Builder builder = new Chunk.Builder(genesis);
            int first = row;
            for (; row < rows.size() && row - first < CHUNK_BYTES; row = end(row)) {
                builder.measure(hash(row), length(row), sum(row));
            }
            builder.allocate();
            for (int again = first; again < row; again = end(again)) {
                builder.put(hash(again), rows.array(), again + KEY, length(again), sum(again));
            }
            boolean last = row == rows.size();
            chunks.add(builder.build(at, last ? sealedMinute : at.sealedMinute(), last ? child : 0));
            at = chunks.getLast().header().next();
        } while (row < rows.size());
        rows.clear();
        Arrays.fill(slots, 0);
        count = 0;
        return chunks;
    }

    public void writeTo(ByteWriter out) {
        out.writeBytes(rows.array(), 0, rows.size());
    }

    public static RowSums readFrom(ByteReader in) {
        RowSums sums = new RowSums();
        ByteReader rows = new ByteReader(in.readBytes());
        while (rows.hasRemaining()) {
            long hash = rows.readLong();
            long sum = rows.readLong();
            int length = rows.readInt();
            sums.add(hash, rows.array(), rows.skip(length), length, sum);
        }
        return sums;
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        for (long entry : old) {
            if (entry != 0) {
                int slot = (int) (entry >>> Integer.SIZE) & slots.length - 1;
                while (slots[slot] != 0) {
                    slot = slot + 1 & slots.length - 1;
                }
                slots[slot] = entry;
            }
        }
    }

    private long hash(int row) {
        return LittleEndian.getLong(rows.array(), row);
    }

    private long sum(int row) {
        return LittleEndian.getLong(rows.array(), row + SUM);
    }

    private int length(int row) {
        return LittleEndian.getInt(rows.array(), row + LENGTH);
    }

    private int end(int row) {
        return row + KEY + length(row);
    }
}
