package hushcount.server.ledger.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import hushcount.server.store.GrowingMemory;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * Off-heap pages, which are freed as a whole. An address is a native one, with its slab's number in the top 16 bits so
 * that it can be shortened to a reference of four bytes. Reference 0 leads to a page of zeros.
 *
 * <p>Accesses are not checked, as that cost a third of the ledger's time. Addresses come from {@link #takePage} alone,
 * never from input, and none may be used after {@link #close}.
 */
final class Memory implements AutoCloseable {
    static final int LINE_BYTES = 64;
    static final int UNIT_BYTES = 32;
    static final int PAGE_BYTES = 1 << 15;

    @SuppressWarnings("restricted")
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfChar CHAR = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(LITTLE_ENDIAN);

    private static final int NATIVE_BITS = 48;
    private static final long NATIVE_MASK = (1L << NATIVE_BITS) - 1;
    private static final int SLAB_BYTES = 1 << 20;
    private static final int UNIT_BITS = Integer.numberOfTrailingZeros(UNIT_BYTES);
    private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(SLAB_BYTES) - UNIT_BITS;

    private final GrowingMemory source = new GrowingMemory(SLAB_BYTES);
    private long[] slabs = new long[8];
    private int slabCount;
    private int used = SLAB_BYTES;
    private long firstFreePage;

    Memory() {
        takePage();
    }

    /** Returns the address of a page with arbitrary content. */
    long takePage() {
        if (firstFreePage != 0) {
            long page = firstFreePage;
            firstFreePage = getLong(page);
            return page;
        }
        if (used == SLAB_BYTES) {
            if (slabCount == slabs.length) {
                slabs = Arrays.copyOf(slabs, 2 * slabCount);
            }
            slabs[slabCount] = source.take().address() | (long) slabCount << NATIVE_BITS;
            slabCount++;
            used = 0;
        }
        used += PAGE_BYTES;
        return slabs[slabCount - 1] + used - PAGE_BYTES;
    }

    void giveBack(long page) {
        putLong(page, firstFreePage);
        firstFreePage = page;
    }

    long bytes() {
        return source.bytes();
    }

    /** The short form of an address that is a whole number of units into its page. */
    int referenceTo(long address) {
        int slab = (int) (address >>> NATIVE_BITS);
        return slab << OFFSET_BITS | (int) (address - slabs[slab]) >>> UNIT_BITS;
    }

    long addressOf(int reference) {
        return slabs[reference >>> OFFSET_BITS] + (reference << UNIT_BITS & SLAB_BYTES - 1);
    }

    static int getByte(long address) {
        return ALL.get(JAVA_BYTE, address & NATIVE_MASK) & 0xff;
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

    static void copyFrom(ByteReader in, long to, int bytes) {
        MemorySegment.copy(in.array(), in.skip(bytes), ALL, JAVA_BYTE, to & NATIVE_MASK, bytes);
    }

    static void clearPage(long page) {
        ALL.asSlice(page & NATIVE_MASK, PAGE_BYTES).fill((byte) 0);
    }

    @Override
    public void close() {
        source.close();
    }
}
