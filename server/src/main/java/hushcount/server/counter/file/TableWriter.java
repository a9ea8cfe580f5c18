package hushcount.server.counter.file;

import hushcount.wire.ByteWriter;
import hushcount.wire.LittleEndian;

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
    private final ByteWriter block = new ByteWriter(2 * BLOCK_BYTES);
    private final ByteWriter index = new ByteWriter();
    private long offset;
    private int blocks;
    private int firstId;
    private int previousId;

    TableWriter(Sink sink) {
        this.sink = sink;
        block.reserve(BLOCK_HEADER_BYTES);
    }

    void add(int id, ByteWriter value) {
        if (block.size() >= BLOCK_BYTES) {
            endBlock(id - 1);
            firstId = id;
            previousId = id;
        }
        block.writeVarint(id - previousId).writeBytes(value.array(), 0, value.size());
        previousId = id;
    }

    void finish() {
        endBlock(Integer.MAX_VALUE);
        if (offset >>> OFFSET_BITS != 0) {
            throw new IllegalStateException("a table of one shard's day is larger than 8 GiB");
        }
        index.writeLong(offset).writeInt(blocks);
        sink.write(index.array(), index.size());
    }

    private void endBlock(int lastId) {
        byte[] bytes = block.array();
        LittleEndian.putInt(bytes, Integer.BYTES, firstId);
        LittleEndian.putInt(bytes, 2 * Integer.BYTES, lastId);
        LittleEndian.putInt(bytes, 0, Section.checksum(bytes, Integer.BYTES, block.size() - Integer.BYTES));
        sink.write(bytes, block.size());
        index.writeLong((long) firstId << OFFSET_BITS | offset);
        offset += block.size();
        blocks++;
        block.truncate(BLOCK_HEADER_BYTES);
    }
}
