package hushcount.server.shuffle.outbox;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.ShortBytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One minute's counted keys that are not in a chunk yet, as finished rows in the order in which they came. Most keys come
 * once, so only a small cache of recent rows is searched, and a key may get several rows. What the cache holds follows
 * from the list of rows alone, so a restored copy goes on to make the same ones.
 */
public final class RowSums {
    /** A chunk holds about this much. */
    public static final int CHUNK_BYTES = 1 << 20;

    /** The most that a varint of one byte holds, so that adding to a row never moves it. */
    private static final int MOST_IN_ROW = 127;

    private static final int FEWEST_SLOTS = 1 << 5;
    private static final int MOST_SLOTS = 1 << 12;
    private static final int OFFSET_BITS = 25;
    private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
    private static final int PREFETCHED_BYTES = 28;
    /** For a row's two numbers, and for a prefetch past its end. */
    private static final int SPARE_BYTES = PREFETCHED_BYTES + 1;

    private byte[] rows = {};
    private int size;
    private long[] hashes = new long[FEWEST_SLOTS];
    /** Where each row starts, and the last ends. */
    private int[] starts = new int[FEWEST_SLOTS + 1];
    /** For the last row whose hash led here: some other bits of that hash, above the row's offset plus one. */
    private int[] slots = new int[FEWEST_SLOTS];

    private int count;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT from dropping the loads.
    private int fetched;

    /** The memory that the rows take. Callers keep it under 32 MiB. */
    public int bytes() {
        return size + count * (Long.BYTES + Integer.BYTES);
    }

    /** Counts one event on a key. */
    public void add(long hash, byte[] key, int offset, int length) {
        int row = likelyRow(hash);
        if (row >>> OFFSET_BITS != 0 || !addToRow(row, key, offset, length)) {
            append(hash, key, offset, length, 1);
        }
    }

    /** Brings the rows that the listed keys will probably find into the cache, all at once. */
    public void prefetch(long[] keyHashes, int[] listed, int listedCount) {
        int loaded = 0;
        for (int at = 0; at < listedCount && count > 0; at++) {
            int row = likelyRow(keyHashes[listed[at]]);
            row &= ((row >>> OFFSET_BITS) - 1) >> (Integer.SIZE - 1);
            loaded += rows[row] + rows[row + PREFETCHED_BYTES];
        }
        fetched += loaded;
    }

    /** The offset of a row that may have the key, or else a number with higher bits. */
    private int likelyRow(long hash) {
        int found = slots[(int) hash & (slots.length - 1)] ^ check(hash);
        return (found - 1) | (found & ~OFFSET_MASK);
    }

    private boolean addToRow(int row, byte[] key, int offset, int length) {
        int keyAt = row + 1;
        int rowLength = rows[row];
        if (rowLength < 0) {
            ByteReader in = new ByteReader(rows, row, size - row);
            rowLength = in.readVarint();
            keyAt = in.position();
        }
        if (rowLength != length
                || rows[keyAt + length] == MOST_IN_ROW
                || !ShortBytes.equal(rows, keyAt, key, offset, length)) {
            return false;
        }
        rows[keyAt + length]++;
        return true;
    }

    private void append(long hash, byte[] key, int offset, int length, int sum) {
        if (count == hashes.length || rows.length - size < length + SPARE_BYTES) {
            grow(length);
        }
        size = Slice.putRow(rows, size, key, offset, length, sum);
        starts[count + 1] = size;
        hashes[count] = hash;
        remember(count++);
        if (slots.length < MOST_SLOTS && count > slots.length / 8) {
            growSlots();
        }
    }

    private void grow(int keyLength) {
        if (count == hashes.length) {
            hashes = Arrays.copyOf(hashes, 2 * count);
            starts = Arrays.copyOf(starts, 2 * count + 1);
        }
        if (rows.length - size < keyLength + SPARE_BYTES) {
            rows = Arrays.copyOf(rows, 2 * size + keyLength + SPARE_BYTES);
        }
    }

    private void growSlots() {
        slots = new int[Math.min(8 * slots.length, MOST_SLOTS)];
        for (int row = 0; row < count; row++) {
            remember(row);
        }
    }

    private void remember(int row) {
        slots[(int) hashes[row] & (slots.length - 1)] = check(hashes[row]) | (starts[row] + 1);
    }

    private static int check(long hash) {
        return (int) hash & ~OFFSET_MASK;
    }

    /**
     * Empties the sums into chunks that follow a cursor.
     *
     * @param counterShards of the rows' day
     * @param sealedMinute what the last chunk seals; the cursor's own if it is no seal
     * @param child the shard that the seal splits off, or 0
     */
    public List<Chunk> cut(Cursor from, int counterShards, int sealedMinute, int child) {
        List<Chunk> chunks = new ArrayList<>();
        Cursor at = from;
        int row = 0;
        do {
            Chunk.Builder builder = new Chunk.Builder(counterShards);
            int first = row;
            for (; row < count && starts[row] - starts[first] < CHUNK_BYTES; row++) {
                builder.measure(hashes[row], starts[row + 1] - starts[row]);
            }
            builder.allocate();
            for (int again = first; again < row; again++) {
                builder.put(hashes[again], rows, starts[again], starts[again + 1] - starts[again], sum(again));
            }
            boolean last = row == count;
            chunks.add(builder.build(at, last ? sealedMinute : at.sealedMinute(), last ? child : 0));
            at = chunks.getLast().header().next();
        } while (row < count);
        size = 0;
        slots = new int[FEWEST_SLOTS];
        count = 0;
        return chunks;
    }

    private int sum(int row) {
        return rows[starts[row + 1] - 1];
    }

    public void writeTo(ByteWriter out) {
        out.writeVarint(count);
        for (int row = 0; row < count; row++) {
            out.writeLong(hashes[row]).writeRaw(rows, starts[row], starts[row + 1] - starts[row]);
        }
    }

    public static RowSums readFrom(ByteReader in) {
        RowSums sums = new RowSums();
        for (int left = in.readCount(); left > 0; left--) {
            long hash = in.readLong();
            int length = in.readVarint();
            sums.append(hash, in.array(), in.skip(length), length, in.readByte());
        }
        return sums;
    }
}
