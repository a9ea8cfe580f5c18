package hushcount.server.ledger.slot;

import hushcount.privacy.PlayHistory;

/**
 * A heavy listener's plays in about two bytes a key, sorted by short fingerprint. {@link CompactListWriter} makes it.
 *
 * <pre>
 * list: the audit's account (8), words (2 each), padding,
 *       for each block of 32 words the fingerprint that it starts from (4), padding
 * word: the gap from the fingerprint of the word before (12 bits), above a code (4 bits)
 * </pre>
 *
 * The minutes up to the list's reference minute, which its {@link Head} holds, fall into <i>spans</i>, one for each bit that is set in it, and the reference is the
 * last span by itself. For the reference 600 they are 0-511, 512-575, 576-591, 592-599 and 600. A play's span is all that
 * later charges depend on (see {@link PlayHistory#coarsened}).
 *
 * <p>Codes 0 to 10 are one play in that span. Codes 11 to 14 are two plays in one of the first four spans, as a play and
 * its skip are. Code 15 is no play, and only bridges a long gap. A key with more plays has more words, with gaps of 0.
 */
final class CompactList {
    static final int GAP_BITS = 12;
    static final int CODE_BITS = 4;
    static final int CODE_MASK = (1 << CODE_BITS) - 1;
    static final int FIRST_PAIR_CODE = 11;
    static final int BRIDGE_CODE = 15;
    static final int LONGEST_GAP = (1 << GAP_BITS) - 1;
    static final int BLOCK_WORDS = 32;
    static final int WORDS_IN_LONG = 4;
    /** Times a value, it gives that value in each of a long's words. */
    static final long EACH_WORD = 0x0001_0001_0001_0001L;

    private static final int NEIGHBOURS = 2;
    private static final int SIGN = Integer.SIZE - 1;
    private static final int WORDS = 8;

    private CompactList() {}

    static long bytes(int length) {
        return Memory.roundUp(blockStart(0, length, blocks(length)), Long.BYTES);
    }

    static int blocks(int length) {
        return (length + BLOCK_WORDS - 1) / BLOCK_WORDS;
    }

    static long word(long list, int place) {
        return list + WORDS + (long) Character.BYTES * place;
    }

    /** The address of the fingerprint that a block starts from. */
    static long blockStart(long list, int length, int block) {
        return Memory.roundUp(word(list, length), Integer.BYTES) + (long) Integer.BYTES * block;
    }

    /** The span of a minute that is not after the reference. */
    static int spanOf(int minute, int reference) {
        return Integer.bitCount(reference >>> (Integer.SIZE - Integer.numberOfLeadingZeros(minute ^ reference)));
    }

    /** Fingerprints are evenly spread, so a key lies in or near this block. */
    private static int likelyBlock(int length, long play) {
        return Hashing.below(play, length) / BLOCK_WORDS;
    }

    /** Lists the lines that {@link #findBlock} will read. */
    static void listBlockStarts(long list, int length, long play, Lines lines) {
        int first = Math.max(0, likelyBlock(length, play) - NEIGHBOURS);
        lines.add(blockStart(list, length, first));
        lines.add(blockStart(list, length, first + 2 * NEIGHBOURS));
    }

    /** The block in which a fingerprint's words begin, if it has any. */
    static int findBlock(long list, int length, long play, int bits) {
        int wanted = (int) Play.fingerprint(play, bits);
        int last = blocks(length) - 1;
        int likely = likelyBlock(length, play);
        // Counting among the likely block's neighbours needs no branch, and seldom leaves work for the loops.
        int first = Math.max(0, likely - NEIGHBOURS);
        int block = first;
        for (int step = 1; step <= 2 * NEIGHBOURS; step++) {
            block += (Memory.getInt(blockStart(list, length, Math.min(last, first + step))) - wanted) >>> SIGN;
        }
        block = Math.min(block, last);
        while (Memory.getInt(blockStart(list, length, block)) >= wanted && block > 0) {
            block--;
        }
        while (block < last && Memory.getInt(blockStart(list, length, block + 1)) < wanted) {
            block++;
        }
        return block;
    }

    /** Adds the plays that have the key's short fingerprint, each at the last minute of its span. */
    static void collect(long list, int length, int reference, long play, int bits, PlayHistory history) {
        int block = findBlock(list, length, play, bits);
        int distance = (int) Play.fingerprint(play, bits) - Memory.getInt(blockStart(list, length, block));
        long at = word(list, block * BLOCK_WORDS);
        // Skips the words below the key, four at a time and without a branch. What it reads past the last word can only
        // take it past the end.
        int sum = 0;
        int skipped = 0;
        int longs = 0;
        for (int step = 0; step < BLOCK_WORDS / WORDS_IN_LONG; step++) {
            int gaps = sumOfGaps(at + (long) Long.BYTES * step);
            sum += gaps;
            int isBelow = (sum - distance) >> SIGN;
            skipped += gaps & isBelow;
            longs -= isBelow;
        }
        distance -= skipped;
        at += (long) Long.BYTES * longs;
        for (long end = word(list, length); at < end; at += Character.BYTES) {
            int word = Memory.getChar(at);
            distance -= word >>> CODE_BITS;
            if (distance < 0) {
                return;
            }
            if (distance == 0) {
                addPlays(word & CODE_MASK, reference, history);
            }
        }
    }

    /** Of the four words at an address. */
    static int sumOfGaps(long address) {
        long gaps = (Memory.getLong(address) >>> CODE_BITS) & (EACH_WORD * LONGEST_GAP);
        return (int) ((gaps * EACH_WORD) >>> (Long.SIZE - Character.SIZE));
    }

    static void addPlays(int code, int reference, PlayHistory history) {
        if (code < FIRST_PAIR_CODE) {
            history.add(lastMinuteOf(code, reference));
        } else if (code != BRIDGE_CODE) {
            int minute = lastMinuteOf(code - FIRST_PAIR_CODE, reference);
            history.add(minute);
            history.add(minute);
        }
    }

    /** Span s ends just before the minute that has only the reference's s + 1 highest bits set. */
    private static int lastMinuteOf(int span, int reference) {
        int lowerBits = Integer.bitCount(reference) - 1 - span;
        return lowerBits < 0 ? reference : Integer.expand(-1 << lowerBits, reference) - 1;
    }
}
