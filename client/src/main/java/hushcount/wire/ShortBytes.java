package hushcount.wire;

import static hushcount.wire.LittleEndian.getLong;
import static hushcount.wire.LittleEndian.putLong;

import java.util.Arrays;

/** Copies and compares byte ranges that are mostly 16 to 32 long, as four words that may overlap. The JDK calls a routine. */
public final class ShortBytes {
    private static final int HALF = 2 * Long.BYTES;

    private ShortBytes() {}

    public static void copy(byte[] source, int from, byte[] target, int to, int length) {
        if (length < HALF || length > 2 * HALF) {
            System.arraycopy(source, from, target, to, length);
            return;
        }
        int last = length - HALF;
        putLong(target, to, getLong(source, from));
        putLong(target, to + Long.BYTES, getLong(source, from + Long.BYTES));
        putLong(target, to + last, getLong(source, from + last));
        putLong(target, to + last + Long.BYTES, getLong(source, from + last + Long.BYTES));
    }

    public static boolean equal(byte[] one, int inOne, byte[] other, int inOther, int length) {
        if (length < HALF || length > 2 * HALF) {
            return Arrays.equals(one, inOne, inOne + length, other, inOther, inOther + length);
        }
        int last = length - HALF;
        return (differences(one, inOne, other, inOther) | differences(one, inOne + last, other, inOther + last)) == 0;
    }

    private static long differences(byte[] one, int inOne, byte[] other, int inOther) {
        return (getLong(one, inOne) ^ getLong(other, inOther))
                | (getLong(one, inOne + Long.BYTES) ^ getLong(other, inOther + Long.BYTES));
    }
}
