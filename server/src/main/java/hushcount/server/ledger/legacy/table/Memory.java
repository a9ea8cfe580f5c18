package hushcount.server.ledger.legacy.table;

import static hushcount.server.store.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Loads and stores by bare address. They are not checked, which would take a third of the ledger's time. Addresses come
 * from a {@link Region} alone, never from input, and hold only until its table is tidied.
 */
final class Memory {
    static final int LINE_BYTES = 64;

    private static final long ADDRESS_MASK = (1L << 48) - 1;
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfChar CHAR = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(LITTLE_ENDIAN);

    private Memory() {}

    static int getByte(long address, int offset) {
        return ALL.get(JAVA_BYTE, at(address, offset)) & 0xff;
    }

    static int getChar(long address, int offset) {
        return ALL.get(CHAR, at(address, offset));
    }

    static void putChar(long address, int offset, int value) {
        ALL.set(CHAR, at(address, offset), (char) value);
    }

    static int getInt(long address, int offset) {
        return ALL.get(INT, at(address, offset));
    }

    static void putInt(long address, int offset, int value) {
        ALL.set(INT, at(address, offset), value);
    }

    static long getLong(long address, int offset) {
        return ALL.get(LONG, at(address, offset));
    }

    static void putLong(long address, int offset, long value) {
        ALL.set(LONG, at(address, offset), value);
    }

    /** The masks change nothing, but show the JIT that the segment's own check cannot fail. */
    private static long at(long address, int offset) {
        return (address & ADDRESS_MASK) + (offset & 0xff);
    }

    static void copy(long from, long to, int bytes) {
        MemorySegment.copy(ALL, from, ALL, to, bytes);
    }

    static void copyTo(ByteWriter out, long from, int bytes) {
        int at = out.reserve(bytes);
        copyTo(out.array(), at, from, bytes);
    }

    static void copyFrom(ByteReader in, long to, int bytes) {
        copyFrom(in.array(), in.skip(bytes), to, bytes);
    }

    static void copyTo(byte[] out, int at, long from, int bytes) {
        MemorySegment.copy(ALL, JAVA_BYTE, from, out, at, bytes);
    }

    static void copyFrom(byte[] in, int at, long to, int bytes) {
        MemorySegment.copy(in, at, ALL, JAVA_BYTE, to, bytes);
    }

    static void clear(long address, int bytes) {
        ALL.asSlice(address, bytes).fill((byte) 0);
    }
}
