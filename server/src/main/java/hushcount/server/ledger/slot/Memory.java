package hushcount.server.ledger.slot;

import static hushcount.server.store.NativeMemory.ALL;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Little-endian loads and stores by bare address, without checks. Every address comes from a {@link Region}, and holds
 * only until that region grows or closes.
 */
final class Memory {
    static final int LINE_BYTES = 64;

    /** The mask changes no address, but shows the JIT that the segment's own bounds check cannot fail. */
    private static final long ADDRESS_MASK = (1L << 48) - 1;

    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfChar CHAR = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(LITTLE_ENDIAN);

    private Memory() {}

    static int getByte(long address) {
        return ALL.get(ValueLayout.JAVA_BYTE, address & ADDRESS_MASK);
    }

    static void putByte(long address, int value) {
        ALL.set(ValueLayout.JAVA_BYTE, address & ADDRESS_MASK, (byte) value);
    }

    static int getChar(long address) {
        return ALL.get(CHAR, address & ADDRESS_MASK);
    }

    static void putChar(long address, int value) {
        ALL.set(CHAR, address & ADDRESS_MASK, (char) value);
    }

    static int getInt(long address) {
        return ALL.get(INT, address & ADDRESS_MASK);
    }

    static void putInt(long address, int value) {
        ALL.set(INT, address & ADDRESS_MASK, value);
    }

    static long getLong(long address) {
        return ALL.get(LONG, address & ADDRESS_MASK);
    }

    static void putLong(long address, long value) {
        ALL.set(LONG, address & ADDRESS_MASK, value);
    }

    /** The two ranges may overlap. */
    static void copy(long from, long to, long bytes) {
        MemorySegment.copy(ALL, from, ALL, to, bytes);
    }

    static boolean areEqual(long first, long second, long bytes) {
        return MemorySegment.mismatch(ALL, first, first + bytes, ALL, second, second + bytes) < 0;
    }

    static void clear(long address, long bytes) {
        ALL.asSlice(address, bytes).fill((byte) 0);
    }

    /** Rounds up to a multiple of a power of two. */
    static long roundUp(long bytes, int unit) {
        return (bytes + unit - 1) & -unit;
    }
}
