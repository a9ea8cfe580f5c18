package hushcount.server.counter.tally;

import static hushcount.server.store.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import hushcount.server.counter.file.Pages;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * A cache line of {@link Slots}, known by its address plus its page's depth. Its twelve slots fill in order.
 *
 * <pre>
 * line  = 12 marks (bytes), the slots used (byte), 3 spare bytes, 12 words (ints)
 * place = the page (depth bits), the first line to search (9 bits), the rest
 * </pre>
 *
 * A slot keeps only the bits of its place that its position does not tell. The lowest eight are its mark, so a line shows
 * without a branch which slot may have a place. The others lie in its word, above the ordinal plus one. Each split tells
 * one more bit, which goes to the ordinal, and that is just what twice the keys need.
 */
final class SlotLine {
    static final int SLOTS = 12;
    static final int PLACE_BITS = 33;
    static final int ORDINAL_BITS = Integer.SIZE - 1;

    private static final int BYTES = 64;
    static final int PER_PAGE = Pages.BYTES / BYTES;
    private static final int LINE_BITS = Integer.numberOfTrailingZeros(PER_PAGE);

    /** A slot keeps this many low bits of its first line's number, so it may lie up to seven lines further on. */
    private static final int REACH_BITS = 3;

    static final int REACH = 1 << REACH_BITS;

    /** At a depth of 0, as is the next. */
    private static final int REST_BITS = PLACE_BITS - LINE_BITS;

    private static final int FEWEST_ORDINAL_BITS = Integer.SIZE + Byte.SIZE - REACH_BITS - REST_BITS;
    static final int MOST_DEPTH = ORDINAL_BITS - FEWEST_ORDINAL_BITS;

    private static final int USED = SLOTS;
    private static final int WORDS = 16;
    private static final long IN_PAGE = Pages.BYTES - 1;
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final ValueLayout.OfLong MARKS = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private SlotLine() {}

    /** The first line to search, in a page that is known as a line is. */
    static long home(long page, long place) {
        return page + ((place >>> (REST_BITS - depth(page))) & (PER_PAGE - 1)) * BYTES;
    }

    static long next(long line) {
        return (line & ~IN_PAGE) | ((line + BYTES) & IN_PAGE);
    }

    static int used(long line) {
        return ALL.get(JAVA_BYTE, start(line) + USED);
    }

    /** The first slot with the place's mark, which may be a free one, or else {@link #SLOTS}. */
    static int firstMarked(long line, long place) {
        long wanted = (place & 0xff) * LOW_BITS;
        int low = firstZeroByte(ALL.get(MARKS, start(line)) ^ wanted);
        int high = firstZeroByte((ALL.get(MARKS, start(line) + Long.BYTES) ^ wanted) & 0xffff_ffffL);
        return low + (high & -(low >>> 3));
    }

    /** Negative unless the slot has this place. */
    static int ordinal(long line, int slot, long place) {
        return mark(line, slot) == (place & 0xff) ? ordinalIn(word(line, slot), line, place) : -1;
    }

    /** The same for the {@link #firstMarked} slot, without a branch. */
    static int firstOrdinal(long line, long place) {
        int slot = firstMarked(line, place);
        int unmarked = (SLOTS - 1 - slot) >> (Integer.SIZE - 1);
        return ordinalIn(word(line, slot + unmarked), line, place) | unmarked;
    }

    /** Returns false if the line is full, or its page has too few bits for the ordinal. */
    static boolean tryAdd(long line, long place, int ordinal) {
        int slot = used(line);
        if (slot == SLOTS || (ordinal + 1) >>> ordinalBits(line) != 0) {
            return false;
        }
        ALL.set(
                JAVA_INT_UNALIGNED,
                start(line) + WORDS + (long) slot * Integer.BYTES,
                upperPart(line, place) | (ordinal + 1));
        ALL.set(JAVA_BYTE, start(line) + slot, (byte) place);
        ALL.set(JAVA_BYTE, start(line) + USED, (byte) (slot + 1));
        return true;
    }

    /** Gives each slot of a page as its place, less the page's bits, above {@link #ORDINAL_BITS} of ordinal. Returns their number. */
    static int readPage(long page, long[] slots) {
        int restBits = REST_BITS - depth(page);
        int ordinalBits = ordinalBits(page);
        int count = 0;
        for (int number = 0; number < PER_PAGE; number++) {
            long line = page + (long) number * BYTES;
            for (int slot = 0, used = used(line); slot < used; slot++) {
                int word = word(line, slot);
                long kept = (long) (word >>> ordinalBits) << Byte.SIZE | mark(line, slot);
                long home = (number - ((number - (kept >>> restBits)) & (REACH - 1))) & (PER_PAGE - 1);
                slots[count++] = (home << restBits | kept) << ORDINAL_BITS | ((word & ((1 << ordinalBits) - 1)) - 1);
            }
        }
        return count;
    }

    private static int ordinalIn(int word, long line, long place) {
        int rest = word ^ upperPart(line, place);
        return (rest - 1) | (-(rest >>> ordinalBits(line)) >> (Integer.SIZE - 1));
    }

    /** It is 8 if there is none. */
    private static int firstZeroByte(long bytes) {
        return Long.numberOfTrailingZeros((bytes - LOW_BITS) & ~bytes & (LOW_BITS << 7)) >>> 3;
    }

    private static int mark(long line, int slot) {
        return Byte.toUnsignedInt(ALL.get(JAVA_BYTE, start(line) + slot));
    }

    private static int word(long line, int slot) {
        return ALL.get(JAVA_INT_UNALIGNED, start(line) + WORDS + (long) slot * Integer.BYTES);
    }

    private static int upperPart(long line, long place) {
        return (int) (place >>> Byte.SIZE) << ordinalBits(line);
    }

    private static int ordinalBits(long line) {
        return FEWEST_ORDINAL_BITS + depth(line);
    }

    private static int depth(long line) {
        return (int) line & (BYTES - 1);
    }

    private static long start(long line) {
        return line & -BYTES;
    }
}
