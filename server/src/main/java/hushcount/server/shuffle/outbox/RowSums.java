package hushcount.server.shuffle.outbox;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.LittleEndian;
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

    /** The arrays double as they grow, so they take up to this many times {@link #bytes}. */
    public static final int HEAP_PER_BYTE = 2;

    /** The most that a varint of one byte holds, so that adding to a row never moves it. */
    private static final int MOST_IN_ROW = 127;

    private static final int FEWEST_SLOTS = 1 << 5;
    private static final int MOST_SLOTS = 1 << 12;
    private static final int OFFSET_BITS = 25;
    private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;
    /** For a row's two numbers, and so that a word can be read at any row. */
    private static final int SPARE_BYTES = 8;

    /** With its two numbers, the row of such a key fits one word. Tallies' keys are that short, and nearly always find their row. */
    private static final int TINY_KEY_BYTES = Long.BYTES - 2;

    /** Keys up to this length are copied as four words, whatever follows them. */
    private static final int USUAL_KEY_BYTES = 4 * Long.BYTES;

    private static final int INDEX_BYTES = Long.BYTES + Integer.BYTES;

    private byte[] rows = {};
    private int size;
    private long[] hashes = new long[FEWEST_SLOTS];
    /** Where each row starts, and the last ends. */
    private int[] starts = new int[FEWEST_SLOTS + 1];
    /** For the last row whose hash led here: some other bits of that hash, above the row's offset plus one. */
    private int[] slots = new int[FEWEST_SLOTS];

    private int count;

    /** The memory that the rows take. Callers keep it under 32 MiB. */
    public int bytes() {
        return size + count * INDEX_BYTES;
    }

    /** Counts one event on a key. */
    public void add(long hash, byte[] key, int offset, int length) {
        int row = likelyRow(hash);
        if (row >>> OFFSET_BITS != 0 || !addToRow(row, key, offset, length)) {
            append(hash, key, offset, length, 1);
        }
    }

    /**
     * The same for the listed ones of some keys, from a place in the list on. It stops early once the rows fill a chunk, and
     * returns the place after the last.
     */
    public int addAll(long[] keyHashes, byte[] keys, int[] offsets, int[] lengths, int[] listed, int from, int to) {
        int at = from;
        do {
            int key = listed[at++];
            add(keyHashes[key], keys, offsets[key], lengths[key]);
            if (slots.length == MOST_SLOTS) {
                at = addUsual(keyHashes, keys, offsets, lengths, listed, at, Math.min(to, at + roomForUsualRows()));
            }
        } while (at < to && bytes() < CHUNK_BYTES);
        return at;
    }

    /** So many fit the arrays, and leave the chunk short of full. */
    private int roomForUsualRows() {
        int rowBytes = USUAL_KEY_BYTES + 2;
        return Math.min(
                Math.min(hashes.length - count, (rows.length - size) / rowBytes),
                Math.max(0, CHUNK_BYTES - 1 - bytes()) / (rowBytes + INDEX_BYTES));
    }

    /** Does what {@link #add} would, up to the first long key. The caller has made room, so it checks and grows nothing. */
    private int addUsual(long[] keyHashes, byte[] keys, int[] offsets, int[] lengths, int[] listed, int from, int to) {
        for (int at = from; at < to; at++) {
            long hash = keyHashes[listed[at]];
            int offset = offsets[listed[at]];
            int length = lengths[listed[at]];
            if (length > USUAL_KEY_BYTES || offset > keys.length - USUAL_KEY_BYTES) {
                return at;
            }
            int row = likelyRow(hash);
            if (row >>> OFFSET_BITS == 0
                    && (length <= TINY_KEY_BYTES
                            ? addToTinyRow(row, LittleEndian.getLong(keys, offset), length)
                            : addToRow(row, keys, offset, length))) {
                continue;
            }
            rows[size] = (byte) length;
            ShortBytes.copy(keys, offset, rows, size + 1, USUAL_KEY_BYTES);
            rows[size + 1 + length] = 1;
            index(hash, size + length + 2);
        }
        return to;
    }

    /** The key is in the word's low bytes. */
    private boolean addToTinyRow(int row, long key, int length) {
        long found = LittleEndian.getLong(rows, row);
        int sumShift = (length + 1) * Byte.SIZE;
        long differences = (found ^ (key << Byte.SIZE | length)) << (Long.SIZE - sumShift);
        if (differences != 0 || (byte) (found >>> sumShift) == MOST_IN_ROW) {
            return false;
        }
        LittleEndian.putLong(rows, row, found + (1L << sumShift));
        return true;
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
        index(hash, Slice.putRow(rows, size, key, offset, length, sum));
        if (slots.length < MOST_SLOTS && count > slots.length / 8) {
            growSlots();
        }
    }

    /** Takes in the row that was written after the last. */
    private void index(long hash, int end) {
        size = end;
        starts[count + 1] = end;
        hashes[count] = hash;
        remember(count++);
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
        if (bytes() > 2 * CHUNK_BYTES) {
            // Only rows that waited for their minute come to so many, and the next cuts will not need the room.
            rows = new byte[0];
            hashes = new long[FEWEST_SLOTS];
            starts = new int[FEWEST_SLOTS + 1];
        }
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
