package hushcount.server.ledger.table;

import static hushcount.server.store.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import hushcount.server.store.GrowingMemory;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/**
 * Off-heap pages, which are freed as a whole. An address is a native one, with its slab's number in the top 16 bits so
 * that it can be shortened to a reference of four bytes. Reference 0 leads to a page of zeros.
 *
 * <p>Accesses are not checked, which would take a third of the ledger's time. Addresses come from {@link #takePage} alone,
 * never from input, and none may be used after {@link #close}.
 */
final class Memory implements AutoCloseable {
    static final int LINE_BYTES = 64;
    static final int UNIT_BITS = 5;
    static final int UNIT_BYTES = 1 << UNIT_BITS;
    static final int PAGE_BYTES = 1 << 15;

    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfChar CHAR = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(LITTLE_ENDIAN);

    private static final int NATIVE_BITS = 48;
    private static final long NATIVE_MASK = (1L << NATIVE_BITS) - 1;
    private static final int SLAB_BYTES = 1 << 20;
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
            firstFreePage = getLong(page, 0);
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
        putLong(page, 0, firstFreePage);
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

    static int getByte(long address, int offset) {
        return ALL.get(JAVA_BYTE, (address & NATIVE_MASK) + offset) & 0xff;
    }

    static int getChar(long address, int offset) {
        return ALL.get(CHAR, (address & NATIVE_MASK) + offset);
    }

    static void putChar(long address, int offset, int value) {
        ALL.set(CHAR, (address & NATIVE_MASK) + offset, (char) value);
    }

    static int getInt(long address, int offset) {
        return ALL.get(INT, (address & NATIVE_MASK) + offset);
    }

    static void putInt(long address, int offset, int value) {
        ALL.set(INT, (address & NATIVE_MASK) + offset, value);
    }

    static long getLong(long address, int offset) {
        return ALL.get(LONG, (address & NATIVE_MASK) + offset);
    }

    static void putLong(long address, int offset, long value) {
        ALL.set(LONG, (address & NATIVE_MASK) + offset, value);
    }

    static void copy(long from, long to, int bytes) {
        MemorySegment.copy(ALL, from & NATIVE_MASK, ALL, to & NATIVE_MASK, bytes);
    }

    static void copyUnit(long from, long to) {
        putLong(to, 0, getLong(from, 0));
        putLong(to, 8, getLong(from, 8));
        putLong(to, 16, getLong(from, 16));
        putLong(to, 24, getLong(from, 24));
    }

    /** Loads the lines from one address up to another, for the effect on the cache. */
    static int touch(long from, long to) {
        int sum = 0;
        int bytes = (int) (to - from) + (int) (from & LINE_BYTES - 1);
        for (int offset = 0; offset < bytes; offset += LINE_BYTES) {
            sum += getByte((from & -LINE_BYTES) + offset, 0);
        }
        return sum;
    }

    /** A short run goes by words, since the JDK's copy would wait for the cache line after the last byte. */
    static void copyTo(ByteWriter out, long from, int bytes) {
        int at = out.reserve(bytes);
        byte[] target = out.array();
        if (bytes < Long.BYTES || bytes > 2 * LINE_BYTES) {
            MemorySegment.copy(ALL, JAVA_BYTE, from & NATIVE_MASK, target, at, bytes);
            return;
        }
        for (int done = 0; done < bytes; done += UNIT_BYTES) {
            copyWord(from, target, at, Math.min(done, bytes - 8));
            copyWord(from, target, at, Math.min(done + 8, bytes - 8));
            copyWord(from, target, at, Math.min(done + 16, bytes - 8));
            copyWord(from, target, at, Math.min(done + 24, bytes - 8));
        }
    }

    private static void copyWord(long from, byte[] target, int at, int offset) {
        LittleEndian.putLong(target, at + offset, getLong(from, offset));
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
