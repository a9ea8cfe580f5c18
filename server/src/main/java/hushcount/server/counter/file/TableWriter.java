package hushcount.server.counter.file;

import hushcount.wire.ByteWriter;
import hushcount.wire.Crc;
import hushcount.wire.LittleEndian;
import hushcount.wire.Varint;
import java.util.Arrays;

/**
 * Writes a table from rising, non-negative ids to byte strings.
 *
 * <pre>
 * table = block+ index, the number of blocks (int)
 * block = CRC32C of the rest, first id covered (int), last id covered (int), entry*
 * entry = id less the previous one, or less the first covered (varint), value's length (varint), value
 * index = for each block and for the end of the last: first id covered (31 bits), offset (33 bits)
 * </pre>
 *
 * The blocks' ranges tile the ids, so one verified block proves that an id is present or absent, and the index needs no
 * checksum of its own.
 */
final class TableWriter {
    static final int OFFSET_BITS = 33;
    static final int BLOCK_HEADER_BYTES = 3 * Integer.BYTES;
    static final int BLOCK_BYTES = 256;

    private static final int SHORT_BYTES = 2 * Long.BYTES;

    private final Sink sink;
    private final ByteWriter index = new ByteWriter();
    private byte[] block = new byte[2 * BLOCK_BYTES];
    private int size = BLOCK_HEADER_BYTES;
    private long offset;
    private int blocks;
    private int firstId;
    private int previousId;

    TableWriter(Sink sink) {
        this.sink = sink;
    }

    void add(int id, byte[] value, int from, int length) {
        int at = Varint.write(block, beginEntry(id), length);
        size = at + length;
        if (length <= SHORT_BYTES && from + SHORT_BYTES <= value.length) {
            // The block has room to spare, and a copy of fixed length is two moves.
            LittleEndian.putLong(block, at, LittleEndian.getLong(value, from));
            LittleEndian.putLong(block, at + Long.BYTES, LittleEndian.getLong(value, from + Long.BYTES));
            return;
        }
        if (size > block.length) {
            block = Arrays.copyOf(block, 2 * size);
        }
        System.arraycopy(value, from, block, at, length);
    }

    /** Writes a varint, and perhaps a byte of nonsense after it. Returns its end. */
    static int putNumber(byte[] bytes, int at, long number) {
        if (number >= 1 << 14) {
            return Varint.write(bytes, at, number);
        }
        // Whether it takes a second byte is hard to predict, so it is not a branch.
        int more = (0x7f - (int) number) >>> 31;
        bytes[at] = (byte) ((number & 0x7f) | more << 7);
        bytes[at + 1] = (byte) (number >>> 7);
        return at + 1 + more;
    }

    /** Adds values that are one varint each. */
    void addAll(int[] ids, long[] values, int count) {
        for (int i = 0; i < count; ) {
            if (size >= BLOCK_BYTES) {
                nextBlock(ids[i]);
            }
            i = fillBlock(ids, values, i, count);
        }
    }

    void finish() {
        endBlock(Integer.MAX_VALUE);
        if (offset >>> OFFSET_BITS != 0) {
            throw new IllegalStateException("a table of one shard's day is larger than 8 GiB");
        }
        index.writeLong(offset).writeInt(blocks);
        sink.write(index.array(), index.size());
    }

    /** Returns where the value's length goes. */
    private int beginEntry(int id) {
        if (size >= BLOCK_BYTES) {
            nextBlock(id);
        }
        int at = Varint.write(block, size, id - previousId);
        previousId = id;
        return at;
    }

    /** Returns how far it came. This is most of the work at a minute's end. */
    private int fillBlock(int[] ids, long[] values, int from, int to) {
        byte[] bytes = block;
        int at = size;
        int previous = previousId;
        int i = from;
        for (; i < to && at < BLOCK_BYTES; i++) {
            int step = ids[i] - previous;
            long value = values[i];
            previous = ids[i];
            if (step < 1 << 7 && value < 1 << 14) {
                // Whether the value takes a second byte is hard to predict, so it is not a branch.
                int more = (0x7f - (int) value) >>> 31;
                int varint = ((int) value & 0x7f) | more << 7 | ((int) value >>> 7) << 8;
                LittleEndian.putInt(bytes, at, step | (1 + more) << 8 | varint << 16);
                at += 3 + more;
            } else {
                int lengthAt = Varint.write(bytes, at, step);
                at = Varint.write(bytes, lengthAt + 1, value);
                bytes[lengthAt] = (byte) (at - lengthAt - 1);
            }
        }
        size = at;
        previousId = previous;
        return i;
    }

    private void nextBlock(int id) {
        endBlock(id - 1);
        firstId = id;
        previousId = id;
    }

    private void endBlock(int lastId) {
        LittleEndian.putInt(block, Integer.BYTES, firstId);
        LittleEndian.putInt(block, 2 * Integer.BYTES, lastId);
        LittleEndian.putInt(block, 0, Crc.of(block, Integer.BYTES, size - Integer.BYTES));
        sink.write(block, size);
        index.writeLong((long) firstId << OFFSET_BITS | offset);
        offset += size;
        blocks++;
        size = BLOCK_HEADER_BYTES;
    }
}
