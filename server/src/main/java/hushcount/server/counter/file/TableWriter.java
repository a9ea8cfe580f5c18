package hushcount.server.counter.file;

import hushcount.wire.ByteWriter;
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
    private static final int BLOCK_BYTES = 256;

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
        if (size > block.length) {
            block = Arrays.copyOf(block, 2 * size);
        }
        System.arraycopy(value, from, block, at, length);
    }

    /** Adds a value that is one varint. */
    void add(int id, long value) {
        int at = beginEntry(id);
        size = Varint.write(block, at + 1, value);
        block[at] = (byte) (size - at - 1);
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
            endBlock(id - 1);
            firstId = id;
            previousId = id;
        }
        int at = Varint.write(block, size, id - previousId);
        previousId = id;
        return at;
    }

    private void endBlock(int lastId) {
        LittleEndian.putInt(block, Integer.BYTES, firstId);
        LittleEndian.putInt(block, 2 * Integer.BYTES, lastId);
        LittleEndian.putInt(block, 0, Section.checksum(block, Integer.BYTES, size - Integer.BYTES));
        sink.write(block, size);
        index.writeLong((long) firstId << OFFSET_BITS | offset);
        offset += size;
        blocks++;
        size = BLOCK_HEADER_BYTES;
    }
}
