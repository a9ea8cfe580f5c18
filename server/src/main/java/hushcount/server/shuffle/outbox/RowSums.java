package hushcount.server.shuffle.outbox;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Varint;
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

    private final ByteWriter rows = new ByteWriter();
    private long[] hashes = new long[FEWEST_SLOTS];
    /** Where each row starts, and the last ends. */
    private int[] starts = new int[FEWEST_SLOTS + 1];
    /** For the last row whose hash led here: some other bits of that hash, above the row's offset plus one. */
    private int[] slots = new int[FEWEST_SLOTS];

    private int count;

    /** The memory that the rows take. Callers keep it under 32 MiB. */
    public int bytes() {
        return rows.size() + count * (Long.BYTES + Integer.BYTES);
    }

    /** Counts one event on a key. */
    public void add(long hash, byte[] key, int offset, int length) {
        int found = slots[(int) hash & (slots.length - 1)] ^ check(hash);
        if (found >>> OFFSET_BITS != 0 || found == 0 || !addToRow(found - 1, key, offset, length)) {
            append(hash, key, offset, length, 1);
        }
    }

    private boolean addToRow(int row, byte[] key, int offset, int length) {
        byte[] bytes = rows.array();
        ByteReader in = new ByteReader(bytes, row, rows.size() - row);
        int rowLength = in.readVarint();
        int sum = in.position() + rowLength;
        if (bytes[sum] == MOST_IN_ROW || !Arrays.equals(bytes, in.position(), sum, key, offset, offset + length)) {
            return false;
        }
        bytes[sum]++;
        return true;
    }

    private void append(long hash, byte[] key, int offset, int length, int sum) {
        if (count == hashes.length) {
            hashes = Arrays.copyOf(hashes, 2 * count);
            starts = Arrays.copyOf(starts, 2 * count + 1);
        }
        int at = rows.reserve(Varint.size(length) + length + 1);
        starts[count + 1] = Slice.putRow(rows.array(), at, key, offset, length, sum);
        hashes[count] = hash;
        remember(count++);
        if (slots.length < MOST_SLOTS && count > slots.length / 8) {
            slots = new int[Math.min(8 * slots.length, MOST_SLOTS)];
            for (int row = 0; row < count; row++) {
                remember(row);
            }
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
                builder.put(hashes[again], rows.array(), starts[again], starts[again + 1] - starts[again], sum(again));
            }
            boolean last = row == count;
            chunks.add(builder.build(at, last ? sealedMinute : at.sealedMinute(), last ? child : 0));
            at = chunks.getLast().header().next();
        } while (row < count);
        rows.clear();
        slots = new int[FEWEST_SLOTS];
        count = 0;
        return chunks;
    }

    private int sum(int row) {
        return rows.array()[starts[row + 1] - 1];
    }

    public void writeTo(ByteWriter out) {
        out.writeVarint(count);
        for (int row = 0; row < count; row++) {
            out.writeLong(hashes[row]).writeRaw(rows.array(), starts[row], starts[row + 1] - starts[row]);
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
