package hushcount.server.ledger.legacy.table;

import hushcount.server.store.RawMemory;

/**
 * One cache line of a {@link FingerprintTable}. A set of its places is one bit for each, as {@link #live} gives them.
 *
 * <pre>
 * line:  six words (8 each), their labels (21 bits each, three in 8 bytes)
 * label: from the low bits, a tag (9), the minute plus one or 0 (11), a bit that is always 0
 * </pre>
 */
final class FingerprintLine {
    static final int PLACES = 6;
    static final int TAG_BITS = 9;

    private static final int LABELS = PLACES * Long.BYTES;
    private static final int LABEL_BITS = 21;
    private static final long LABEL_MASK = (1 << LABEL_BITS) - 1;
    private static final long EACH_LABEL = 1 | 1L << LABEL_BITS | 1L << (2 * LABEL_BITS);
    private static final long TOP_BITS = EACH_LABEL << (LABEL_BITS - 1);

    static final long ALL_PLACES = TOP_BITS | TOP_BITS >>> 1;

    private FingerprintLine() {}

    /** The places whose minute is this one or later. Even places have their labels in the second half. */
    static long live(long line, int firstMinute) {
        long least = ((firstMinute + 1L) << TAG_BITS) * EACH_LABEL;
        return (((RawMemory.getLong(line, LABELS) | TOP_BITS) - least) & TOP_BITS)
                | (((RawMemory.getLong(line, LABELS + Long.BYTES) | TOP_BITS) - least) & TOP_BITS) >>> 1;
    }

    /** The lowest of a set of places. */
    static int first(long places) {
        int bit = Long.numberOfTrailingZeros(places);
        int third = (bit * 3) >>> 6;
        return 2 * third + bit - LABEL_BITS * third - (LABEL_BITS - 2);
    }

    static long word(long line, int place) {
        return RawMemory.getLong(line, Long.BYTES * place);
    }

    static int tag(long line, int place) {
        return label(line, place) & ((1 << TAG_BITS) - 1);
    }

    /** -1 for a place that was never used. */
    static int minute(long line, int place) {
        return (label(line, place) >>> TAG_BITS) - 1;
    }

    static void write(long line, int place, long word, int tag, int minute) {
        long others = RawMemory.getLong(line, labelsOf(place)) & ~(LABEL_MASK << shiftOf(place));
        RawMemory.putLong(line, Long.BYTES * place, word);
        RawMemory.putLong(line, labelsOf(place), others | ((minute + 1L) << TAG_BITS | tag) << shiftOf(place));
    }

    private static int label(long line, int place) {
        return (int) (RawMemory.getLong(line, labelsOf(place)) >>> shiftOf(place) & LABEL_MASK);
    }

    private static int labelsOf(int place) {
        return LABELS + Long.BYTES * (~place & 1);
    }

    private static int shiftOf(int place) {
        return LABEL_BITS * (place >>> 1);
    }
}
