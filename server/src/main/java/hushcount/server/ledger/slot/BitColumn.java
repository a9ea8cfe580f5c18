package hushcount.server.ledger.slot;

import hushcount.wire.LittleEndian;

/**
 * Stores words that are much alike. It finds two ranges of bits outside which they all agree, and writes only those of each word.
 * Any set of bits would do with {@link Long#compress}, but that is slow on many processors.
 *
 * <pre>column: the first word (8), a mask of the two ranges (8), those bits of each word, padded to a whole byte</pre>
 *
 * Both methods go by whole words, so the array must have eight more bytes after the column. Writing overwrites them.
 */
final class BitColumn {
    static final int HEAD_BYTES = 2 * Long.BYTES;

    /** More bits would not fit one word when they start in the middle of a byte. Such words are stored whole. */
    private static final int MOST_UNALIGNED_BITS = Long.SIZE - Byte.SIZE;

    /** Each range's mask, and the shift that brings the two side by side at the low end. Either may be empty. */
    private record Ranges(long low, int lowShift, long high, int highShift) {
        static Ranges of(long mask) {
            long high = withoutLowestRange(mask);
            long low = mask ^ high;
            return new Ranges(
                    low, Long.numberOfTrailingZeros(low), high, Long.numberOfTrailingZeros(high) - Long.bitCount(low));
        }
    }

    private BitColumn() {}

    /** Returns where the column ends. There must be at least one word. */
    static int write(long[] words, int count, byte[] target, int start) {
        long first = words[0];
        long varying = 0;
        for (int number = 0; number < count; number++) {
            varying |= words[number] ^ first;
        }
        long mask = twoRangesOver(varying);
        LittleEndian.putLong(target, start, first);
        LittleEndian.putLong(target, start + Long.BYTES, mask);
        Ranges ranges = Ranges.of(mask);
        int width = Long.bitCount(mask);
        long carried = width == Long.SIZE ? 0 : -1;
        long waiting = 0;
        int waitingBits = 0;
        int at = start + HEAD_BYTES;
        for (int number = 0; number < count; number++) {
            long word = words[number];
            waiting |= ((word & ranges.low) >>> ranges.lowShift | (word & ranges.high) >>> ranges.highShift)
                    << waitingBits;
            waitingBits += width;
            LittleEndian.putLong(target, at, waiting);
            at += waitingBits >>> 3;
            waiting = (waiting >>> (waitingBits & -Byte.SIZE)) & carried;
            waitingBits &= Byte.SIZE - 1;
        }
        return at + Math.ceilDiv(waitingBits, Byte.SIZE);
    }

    /** Returns where the column ends. */
    static int read(byte[] source, int start, long[] words, int count) {
        long mask = LittleEndian.getLong(source, start + Long.BYTES);
        long common = LittleEndian.getLong(source, start) & ~mask;
        Ranges ranges = Ranges.of(mask);
        int width = Long.bitCount(mask);
        int first = start + HEAD_BYTES;
        for (int number = 0, bit = 0; number < count; number++, bit += width) {
            long bits = LittleEndian.getLong(source, first + (bit >>> 3)) >>> (bit & (Byte.SIZE - 1));
            words[number] = common | (bits << ranges.lowShift & ranges.low) | (bits << ranges.highShift & ranges.high);
        }
        return first + Math.ceilDiv(count * width, Byte.SIZE);
    }

    /** All from the lowest bit that is set to the highest, but for the widest gap. */
    private static long twoRangesOver(long bits) {
        long span = (Long.highestOneBit(bits) << 1) - Long.lowestOneBit(bits);
        long widest = 0;
        for (long gaps = span & ~bits; gaps != 0; gaps = withoutLowestRange(gaps)) {
            long gap = gaps ^ withoutLowestRange(gaps);
            widest = Long.bitCount(gap) > Long.bitCount(widest) ? gap : widest;
        }
        return Long.bitCount(span ^ widest) > MOST_UNALIGNED_BITS ? -1 : span ^ widest;
    }

    private static long withoutLowestRange(long bits) {
        return (bits + Long.lowestOneBit(bits)) & bits;
    }
}
