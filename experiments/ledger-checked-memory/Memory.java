package hushcount.server.ledger.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import hushcount.wire.ByteWriter;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/** One off-heap address space that only grows, and is freed as a whole. Address 0 is never handed out. */
final class Memory implements AutoCloseable {
    static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);

    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfChar CHAR = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final int SLAB_BITS = 20;
    private static final int SLAB_BYTES = 1 << SLAB_BITS;
    private static final int LINE_BYTES = 64;
    private static final int ALIGNMENT = 32;

    private final Arena arena = Arena.ofShared();
    private MemorySegment[] slabs = new MemorySegment[8];
    private int slabCount;
    private long top = ALIGNMENT;

    /** Returns the address of that many zero bytes, a megabyte at most. */
    long allocate(int bytes) {
        if (offset(top) + bytes > SLAB_BYTES) {
            top += SLAB_BYTES - offset(top);
        }
        if (top >>> SLAB_BITS == slabCount) {
            if (slabCount == slabs.length) {
                slabs = Arrays.copyOf(slabs, 2 * slabCount);
            }
            slabs[slabCount++] = arena.allocate(SLAB_BYTES, LINE_BYTES);
        }
        long address = top;
        top += Math.ceilDiv(bytes, ALIGNMENT) * (long) ALIGNMENT;
        return address;
    }

    long bytes() {
        return (long) slabCount * SLAB_BYTES;
    }

    /** The segment that holds an address, at {@link #offset}. An allocation lies within one. */
    MemorySegment slab(long address) {
        return slabs[(int) (address >>> SLAB_BITS)];
    }

    static long offset(long address) {
        return address & (SLAB_BYTES - 1);
    }

    int getByte(long address) {
        return slab(address).get(JAVA_BYTE, offset(address));
    }

    void putByte(long address, int value) {
        slab(address).set(JAVA_BYTE, offset(address), (byte) value);
    }

    int getChar(long address) {
        return slab(address).get(CHAR, offset(address));
    }

    void putChar(long address, int value) {
        slab(address).set(CHAR, offset(address), (char) value);
    }

    int getInt(long address) {
        return slab(address).get(INT, offset(address));
    }

    void putInt(long address, int value) {
        slab(address).set(INT, offset(address), value);
    }

    long getLong(long address) {
        return slab(address).get(LONG, offset(address));
    }

    void putLong(long address, long value) {
        slab(address).set(LONG, offset(address), value);
    }

    /** Reads an address that is stored in four bytes. It is a multiple of 4 and under 16 GiB. */
    long getAddress(long cell) {
        return Integer.toUnsignedLong(getInt(cell)) << 2;
    }

    void putAddress(long cell, long address) {
        putInt(cell, (int) (address >>> 2));
    }

    void copy(long from, long to, int bytes) {
        MemorySegment.copy(slab(from), offset(from), slab(to), offset(to), bytes);
    }

    void copyTo(ByteWriter out, long from, int bytes) {
        int at = out.reserve(bytes);
        MemorySegment.copy(slab(from), JAVA_BYTE, offset(from), out.array(), at, bytes);
    }

    @Override
    public void close() {
        arena.close();
    }
}
