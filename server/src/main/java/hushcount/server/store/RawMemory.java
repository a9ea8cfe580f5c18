package hushcount.server.store;

import static hushcount.server.store.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Little-endian loads and stores by bare address, for the ledgers' tables. They are not checked, which would take a third of
 * a ledger's time. So an address must come from the table that owns the memory, and never from input.
 *
 * <p>Some methods also take an offset below 256. Several accesses to one address then share the work of forming it.
 */
public final class RawMemory {
    public static final int LINE_BYTES = 64;

    private static final long ADDRESS_MASK = (1L << 48) - 1;
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfChar CHAR = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(LITTLE_ENDIAN);

    private RawMemory() {}

    /** With its sign. */
    public static int getByte(long address) {
        return ALL.get(JAVA_BYTE, at(address, 0));
    }

    public static void putByte(long address, int value) {
        ALL.set(JAVA_BYTE, at(address, 0), (byte) value);
    }

    public static int getChar(long address) {
        return getChar(address, 0);
    }

    public static int getChar(long address, int offset) {
        return ALL.get(CHAR, at(address, offset));
    }

    public static void putChar(long address, int value) {
        putChar(address, 0, value);
    }

    public static void putChar(long address, int offset, int value) {
        ALL.set(CHAR, at(address, offset), (char) value);
    }

    public static int getInt(long address) {
        return getInt(address, 0);
    }

    public static int getInt(long address, int offset) {
        return ALL.get(INT, at(address, offset));
    }

    public static void putInt(long address, int value) {
        putInt(address, 0, value);
    }

    public static void putInt(long address, int offset, int value) {
        ALL.set(INT, at(address, offset), value);
    }

    public static long getLong(long address) {
        return getLong(address, 0);
    }

    public static long getLong(long address, int offset) {
        return ALL.get(LONG, at(address, offset));
    }

    public static void putLong(long address, long value) {
        putLong(address, 0, value);
    }

    public static void putLong(long address, int offset, long value) {
        ALL.set(LONG, at(address, offset), value);
    }

    /** The masks change nothing, but show the JIT that the segment's own check cannot fail. */
    private static long at(long address, int offset) {
        return (address & ADDRESS_MASK) + (offset & 0xff);
    }

    /** The two ranges may overlap. */
    public static void copy(long from, long to, long bytes) {
        MemorySegment.copy(ALL, from, ALL, to, bytes);
    }

    public static void copyTo(ByteWriter out, long from, int bytes) {
        int at = out.reserve(bytes);
        copyTo(out.array(), at, from, bytes);
    }

    public static void copyFrom(ByteReader in, long to, int bytes) {
        copyFrom(in.array(), in.skip(bytes), to, bytes);
    }

    public static void copyTo(byte[] out, int at, long from, int bytes) {
        MemorySegment.copy(ALL, JAVA_BYTE, from, out, at, bytes);
    }

    public static void copyFrom(byte[] in, int at, long to, int bytes) {
        MemorySegment.copy(in, at, ALL, JAVA_BYTE, to, bytes);
    }

    public static boolean areEqual(long first, long second, long bytes) {
        return MemorySegment.mismatch(ALL, first, first + bytes, ALL, second, second + bytes) < 0;
    }

    public static void clear(long address, long bytes) {
        ALL.asSlice(address, bytes).fill((byte) 0);
    }

    /** Rounds up to a multiple of a power of two. */
    public static long roundUp(long bytes, int unit) {
        return (bytes + unit - 1) & -unit;
    }
}
