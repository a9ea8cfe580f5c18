package hushcount.server.counter.file;

import static hushcount.server.counter.file.TableWriter.BLOCK_HEADER_BYTES;
import static hushcount.server.counter.file.TableWriter.OFFSET_BITS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Crc;
import hushcount.wire.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** Reads what {@link TableWriter} wrote, and verifies each block that it touches. Use either seek or next. */
final class TableCursor {
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final long OFFSET_MASK = (1L << OFFSET_BITS) - 1;
    private static final int READ_AHEAD_BYTES = 1 << 17;
    private static final int MOST_BLOCK_BYTES = 1 << 20;

    private final Section section;
    private final MemorySegment table;
    private final int blocks;
    private final long indexStart;

    private byte[] block = new byte[512];
    private int blockEnd;
    private long readAheadTo;
    private int blockNumber = -1;
    private int lastCovered = -1;
    private int lastSought;
    private int id;
    private int valueStart;
    private int valueEnd;

    /** The next byte of the block to read. */
    private int at;

    TableCursor(Section section) {
        this.section = section;
        table = section.content();
        blocks = table.get(INT, table.byteSize() - Integer.BYTES);
        indexStart = table.byteSize() - Integer.BYTES - (blocks + 1L) * Long.BYTES;
        require(blocks > 0 && indexStart > 0);
    }

    /** Moves to the id, if the table has it. Rising ids read each block once. */
    boolean seek(int sought) {
        if (sought > lastCovered || sought < lastSought) {
            require(load(blockCovering(sought)) <= sought && sought <= lastCovered);
        }
        lastSought = sought;
        while ((valueStart == 0 || id < sought) && valueEnd < blockEnd) {
            step();
        }
        return valueStart > 0 && id == sought;
    }

    boolean next() {
        while (valueEnd == blockEnd) {
            if (lastCovered == Integer.MAX_VALUE) {
                return false;
            }
            readAhead();
            int expected = lastCovered + 1;
            require(blockNumber + 1 < blocks && load(blockNumber + 1) == expected);
        }
        step();
        return true;
    }

    long indexStart() {
        return indexStart;
    }

    /** Of the block that was read last. */
    long blockStart() {
        return indexEntry(blockNumber) & OFFSET_MASK;
    }

    int id() {
        return id;
    }

    ByteReader value() {
        return new ByteReader(block, valueStart, valueEnd - valueStart);
    }

    /** Writes the value after its length. */
    void writeValueTo(ByteWriter out) {
        out.writeBytes(block, valueStart, valueEnd - valueStart);
    }

    /** Goes to the start of a value that is a row of varints. */
    void rewindValue() {
        at = valueStart;
    }

    boolean hasNumber() {
        return at < valueEnd;
    }

    /** The block is verified, so this checks nothing. */
    long nextNumber() {
        int last = block[at++];
        long number = last & 0x7f;
        for (int shift = 7; last < 0; shift += 7) {
            last = block[at++];
            number |= (long) (last & 0x7f) << shift;
        }
        return number;
    }

    private void step() {
        at = valueEnd;
        id += (int) nextNumber();
        int length = (int) nextNumber();
        valueStart = at;
        valueEnd = at + length;
    }

    private void readAhead() {
        if ((indexEntry(blockNumber + 1) & OFFSET_MASK) >= readAheadTo) {
            section.readAhead(readAheadTo, 2L * READ_AHEAD_BYTES);
            section.readAhead(indexStart + (blockNumber + 1L) * Long.BYTES, READ_AHEAD_BYTES / 16);
            readAheadTo += READ_AHEAD_BYTES;
        }
    }

    private int blockCovering(int sought) {
        int low = 0;
        int high = blocks - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (indexEntry(middle) >>> OFFSET_BITS <= sought) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Returns the first id that the block covers. */
    private int load(int number) {
        long start = indexEntry(number) & OFFSET_MASK;
        long end = indexEntry(number + 1) & OFFSET_MASK;
        require(end <= indexStart && end - start >= BLOCK_HEADER_BYTES && end - start <= MOST_BLOCK_BYTES);
        int length = (int) (end - start);
        if (length > block.length) {
            block = new byte[2 * length];
        }
        MemorySegment.copy(table, ValueLayout.JAVA_BYTE, start, block, 0, length);
        require(LittleEndian.getInt(block, 0) == Crc.of(block, Integer.BYTES, length - Integer.BYTES));
        blockNumber = number;
        blockEnd = length;
        id = LittleEndian.getInt(block, Integer.BYTES);
        lastCovered = LittleEndian.getInt(block, 2 * Integer.BYTES);
        valueStart = 0;
        valueEnd = BLOCK_HEADER_BYTES;
        return id;
    }

    private long indexEntry(int number) {
        return table.get(LONG, indexStart + (long) number * Long.BYTES);
    }

    private static void require(boolean intact) {
        if (!intact) {
            throw new DamageException("a block of counts or keys is damaged");
        }
    }
}
