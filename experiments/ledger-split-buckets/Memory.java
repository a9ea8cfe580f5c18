package hushcount.server.ledger.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import hushcount.server.store.GrowingMemory;
import hushcount.wire.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * Off-heap memory that only grows, and is freed as a whole. An address is a native one, with its slab's number in the
 * top 16 bits so that it can be stored in four bytes. A zeroed cell points to a line of zeros.
 *
 * <p>Accesses are not checked, as that cost a third of the ledger's time. Addresses come from {@link #allocate} alone,
 * never from input, and none may be used after {@link #close}.
 */
final class Memory implements AutoCloseable {
    static final int LINE_BYTES = 64;

    @SuppressWarnings("restricted")
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfChar CHAR = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(LITTLE_ENDIAN);

    private static final int NATIVE_BITS = 48;
    private static final long NATIVE_MASK = (1L << NATIVE_BITS) - 1;
    private static final int SLAB_BYTES = 1 << 20;
    // A cell holds a slab's number above an offset in units of four bytes, which reaches 16 GiB.
    private static final int OFFSET_BITS = 18;
    private static final int ALIGNMENT = 32;

    private final GrowingMemory source = new GrowingMemory(SLAB_BYTES);
    private long[] slabs = new long[8];
    private int slabCount;
    private int used = SLAB_BYTES;

    Memory() {
        allocate(LINE_BYTES);
    }

    /** Returns the address of that many zero bytes, a megabyte at most. */
    long allocate(int bytes) {
        if (bytes > SLAB_BYTES) {
            throw new IllegalArgumentException(bytes + " bytes do not fit in a slab");
        }
        if (used + bytes > SLAB_BYTES) {
            if (slabCount == slabs.length) {
                slabs = Arrays.copyOf(slabs, 2 * slabCount);
            }
            slabs[slabCount] = source.take().address() | (long) slabCount << NATIVE_BITS;
            slabCount++;
            used = 0;
        }
        long address = slabs[slabCount - 1] + used;
        used += Math.ceilDiv(bytes, ALIGNMENT) * ALIGNMENT;
        return address;
    }

    long bytes() {
        return source.bytes();
    }

    /** Reads an address from the four bytes of a cell. */
    long getAddress(long cell) {
        int stored = getInt(cell);
        return slabs[stored >>> OFFSET_BITS] + (stored << 2 & SLAB_BYTES - 1);
    }

    /** The address is a multiple of 4. */
    void putAddress(long cell, long address) {
        int slab = (int) (address >>> NATIVE_BITS);
        putInt(cell, slab << OFFSET_BITS | (int) (address - slabs[slab]) >>> 2);
    }

    static int getByte(long address) {
        return ALL.get(JAVA_BYTE, address & NATIVE_MASK);
    }

    static void putByte(long address, int value) {
        ALL.set(JAVA_BYTE, address & NATIVE_MASK, (byte) value);
    }

    static int getChar(long address) {
        return ALL.get(CHAR, address & NATIVE_MASK);
    }

    static void putChar(long address, int value) {
        ALL.set(CHAR, address & NATIVE_MASK, (char) value);
    }

    static int getInt(long address) {
        return ALL.get(INT, address & NATIVE_MASK);
    }

    static void putInt(long address, int value) {
        ALL.set(INT, address & NATIVE_MASK, value);
    }

    static long getLong(long address) {
        return ALL.get(LONG, address & NATIVE_MASK);
    }

    static void putLong(long address, long value) {
        ALL.set(LONG, address & NATIVE_MASK, value);
    }

    static void copy(long from, long to, int bytes) {
        MemorySegment.copy(ALL, from & NATIVE_MASK, ALL, to & NATIVE_MASK, bytes);
    }

    static void copyTo(ByteWriter out, long from, int bytes) {
        int at = out.reserve(bytes);
        MemorySegment.copy(ALL, JAVA_BYTE, from & NATIVE_MASK, out.array(), at, bytes);
    }

    @Override
    public void close() {
        source.close();
    }
}
