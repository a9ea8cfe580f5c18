package hushcount.wire;

import static hushcount.wire.LittleEndian.getLong;
import static hushcount.wire.LittleEndian.putLong;

import java.util.Arrays;

/** Copies and compares byte ranges that are mostly 8 to 32 long, as four words that may overlap. The JDK calls a routine. */
public final class ShortBytes {
    private static final int HALF = 2 * Long.BYTES;

    private ShortBytes() {}

    public static void copy(byte[] source, int from, byte[] target, int to, int length) {
        if (length < Long.BYTES || length > 2 * HALF) {
            System.arraycopy(source, from, target, to, length);
            return;
        }
        int last = length - Long.BYTES;
        int second = Math.min(Long.BYTES, last);
        int third = Math.min(HALF, last);
        putLong(target, to, getLong(source, from));
        putLong(target, to + second, getLong(source, from + second));
        putLong(target, to + third, getLong(source, from + third));
        putLong(target, to + last, getLong(source, from + last));
    }

    public static boolean equal(byte[] one, int inOne, byte[] other, int inOther, int length) {
        if (length < Long.BYTES || length > 2 * HALF) {
            return Arrays.equals(one, inOne, inOne + length, other, inOther, inOther + length);
        }
        int last = length - Long.BYTES;
        return (differences(one, inOne, other, inOther, 0)
                        | differences(one, inOne, other, inOther, Math.min(Long.BYTES, last))
                        | differences(one, inOne, other, inOther, Math.min(HALF, last))
                        | differences(one, inOne, other, inOther, last))
                == 0;
    }

    private static long differences(byte[] one, int inOne, byte[] other, int inOther, int skipped) {
        return getLong(one, inOne + skipped) ^ getLong(other, inOther + skipped);
    }
}
