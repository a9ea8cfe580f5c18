package hushcount.server.ledger.slot;

import hushcount.privacy.Tree;
import hushcount.privacy.admission.PlayHistory;
import hushcount.server.store.RawMemory;

/**
 * A heavy listener's plays in about two bytes a key. {@link CompactListWriter} makes it. The first bits of a short fingerprint
 * pick a <i>bucket</i>, whose words lie together in no order.
 *
 * <pre>
 * list:      words (2 each), directory, padding
 * word:      the last 12 bits of a short fingerprint, above a code (4 bits)
 * directory: for each bucket and for the end, how many words later it starts than if all buckets were equally long
 * </pre>
 *
 * The directory's entries have one byte, or four if any needs more. A list's <i>shape</i> is its count of words, above a bit that
 * is set if they have four.
 *
 * <p>The minutes up to the list's reference minute, which its {@link Head} holds, fall into <i>spans</i>, one for each bit that is set in it, and the reference is the
 * last span by itself. For the reference 600 they are 0-511, 512-575, 576-591, 592-599 and 600. A play's span is all that
 * later charges depend on (see {@link PlayHistory#coarsened}).
 *
 * <p>Codes 0 to 10 are one play in that span. Codes 11 to 15 are two plays in one of the first five spans, as a play and
 * its skip are. A key with more plays has more words. In a list that {@linkplain Precision#keepsMinutes keeps no minutes}, a code is
 * a number of plays instead.
 */
final class CompactList {
    /** In place of a reference minute, for a list that keeps no minutes. */
    static final int NO_MINUTES = -1;

    static final int BITS_IN_WORD = 12;
    static final int CODE_BITS = 4;
    static final int CODE_MASK = (1 << CODE_BITS) - 1;
    static final int FIRST_PAIR_CODE = 11;
    static final int WORDS_IN_LONG = 4;
    /** Times a value, it gives that value in each of a long's words. */
    static final long EACH_WORD = 0x0001_0001_0001_0001L;

    /** A search compares so many words at once. It may thus read past the list's end, where a region has other parts. */
    private static final int COMPARED_WORDS = 3 * WORDS_IN_LONG;

    private static final long WORD_BITS_MASK = EACH_WORD * ((1 << BITS_IN_WORD) - 1);

    /** By code, in a list that keeps no minutes. */
    private static final int[] COUNTS = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 24, 48, 96, 192};

    private CompactList() {}

    static int countOf(int code) {
        return COUNTS[code];
    }

    static int shape(int words, boolean hasWideDirectory) {
        return words << 1 | (hasWideDirectory ? 1 : 0);
    }

    static int words(int shape) {
        return shape >>> 1;
    }

    /** @param bits of a short fingerprint, here and below */
    static int buckets(int bits) {
        return 1 << (bits - BITS_IN_WORD);
    }

    static long bytes(int shape, int bits) {
        return RawMemory.roundUp(entry(0, shape, buckets(bits) + 1), Long.BYTES);
    }

    static long word(long list, int place) {
        return list + (long) Character.BYTES * place;
    }

    /** The address of a bucket's entry in the directory. */
    static long entry(long list, int shape, int bucket) {
        return word(list, words(shape)) + ((long) bucket << (2 * (shape & 1)));
    }

    static int bucketOf(long play, int bits) {
        return (int) Play.fingerprint(play, bits - BITS_IN_WORD);
    }

    static int evenStart(int words, int bits, int bucket) {
        return (int) (((long) words * bucket) >>> (bits - BITS_IN_WORD));
    }

    /** The place of a bucket's first word. */
    static int start(long list, int shape, int bits, int bucket) {
        long entry = entry(list, shape, bucket);
        return evenStart(words(shape), bits, bucket)
                + ((shape & 1) == 0 ? RawMemory.getByte(entry) : RawMemory.getInt(entry));
    }

    /** Lists the words that a search will read, once the directory has been fetched. */
    static void listWords(long list, int shape, int bits, long play, Lines lines) {
        int start = start(list, shape, bits, bucketOf(play, bits));
        lines.add(word(list, start), word(list, start + COMPARED_WORDS - 1));
    }

    /** Adds the plays that have the key's short fingerprint, each at the last minute of its span. */
    static void collect(long list, int shape, int reference, long play, int bits, PlayHistory history) {
        int bucket = bucketOf(play, bits);
        int from = start(list, shape, bits, bucket);
        int to = start(list, shape, bits, bucket + 1);
        collectBetween(word(list, from), word(list, to), (int) Play.fingerprint(play, bits), reference, history);
    }

    /** The same for one bucket's words, which lie between two addresses. */
    static void collectBetween(long from, long to, int fingerprint, int reference, PlayHistory history) {
        long wanted = EACH_WORD * (fingerprint & ((1 << BITS_IN_WORD) - 1));
        long at = from;
        do {
            long matches = matches(at, wanted)
                    | matches(at + Long.BYTES, wanted) << 1
                    | matches(at + 2 * Long.BYTES, wanted) << 2;
            for (; matches != 0; matches &= matches - 1) {
                // The bit's byte is that of its word within a long, and its place in the byte says which long.
                int bit = Long.numberOfTrailingZeros(matches);
                long word = at + (long) Long.BYTES * (bit & 3) + (bit >>> 3);
                if (word < to) {
                    addPlays(RawMemory.getChar(word) & CODE_MASK, reference, history);
                }
            }
            at += Character.BYTES * COMPARED_WORDS;
        } while (at < to);
    }

    /** Of the four words at an address, sets the lowest bit of each that has the wanted bits of a fingerprint. */
    private static long matches(long address, long wanted) {
        long differences = ((RawMemory.getLong(address) >>> CODE_BITS) ^ wanted) & WORD_BITS_MASK;
        return (~(differences + WORD_BITS_MASK) >>> BITS_IN_WORD) & EACH_WORD;
    }

    private static void addPlays(int code, int reference, PlayHistory history) {
        if (reference == NO_MINUTES) {
            history.addSeveral(Tree.MINUTES - 1, COUNTS[code]);
            return;
        }
        int isPair = (FIRST_PAIR_CODE - 1 - code) >>> (Integer.SIZE - 1);
        history.addOneOrTwo(lastMinuteOf(code - isPair * FIRST_PAIR_CODE, reference), 1 + isPair);
    }

    /**
     * Span s ends just before the minute that has only the reference's s + 1 highest bits set. Counting in half minutes gives the
     * reference one more bit, and so makes this true of the last span too.
     */
    private static int lastMinuteOf(int span, int reference) {
        return (Integer.expand(-1 << (Integer.bitCount(reference) - span), reference << 1 | 1) - 1) >> 1;
    }
}
