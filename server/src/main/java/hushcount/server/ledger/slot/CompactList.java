package hushcount.server.ledger.slot;

import hushcount.privacy.PlayHistory;

/**
 * A heavy listener's plays in about two bytes a key, sorted by short fingerprint. {@link CompactListWriter} makes it.
 *
 * <pre>
 * list: the audit's account (8), reference minute (2), words (2 each), padding,
 *       for each block of 32 words the fingerprint that it starts from (4), padding
 * word: the gap from the fingerprint of the word before (12 bits), above a code (4 bits)
 * </pre>
 *
 * The minutes up to the reference fall into <i>spans</i>, one for each bit that is set in it, and the reference is the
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
    static final int BLOCK_WORDS = 32;

    private static final int REFERENCE = 8;
    private static final int WORDS = 10;

    private CompactList() {}

    static long bytes(int length) {
        return Memory.roundUp(blockStart(0, length, blocks(length)), Long.BYTES);
    }

    static int blocks(int length) {
        return Math.ceilDiv(length, BLOCK_WORDS);
    }

    static long word(long list, int place) {
        return list + WORDS + (long) Character.BYTES * place;
    }

    /** The address of the fingerprint that a block starts from. */
    static long blockStart(long list, int length, int block) {
        return Memory.roundUp(word(list, length), Integer.BYTES) + (long) Integer.BYTES * block;
    }

    static int reference(long list) {
        return Memory.getChar(list + REFERENCE);
    }

    static void setReference(long list, int minute) {
        Memory.putChar(list + REFERENCE, minute);
    }

    /** The span of a minute that is not after the reference. */
    static int spanOf(int minute, int reference) {
        return Integer.bitCount(reference >>> (Integer.SIZE - Integer.numberOfLeadingZeros(minute ^ reference)));
    }

    /** Fingerprints are evenly spread, so a key lies in or near this block. */
    static int likelyBlock(int length, long onKey) {
        return Hashing.below(onKey, length) / BLOCK_WORDS;
    }

    /** The block in which a fingerprint's words begin, if it has any. */
    static int findBlock(long list, int length, long onKey, int bits) {
        int wanted = (int) Play.fingerprint(onKey, bits);
        int block = likelyBlock(length, onKey);
        while (block > 0 && Memory.getInt(blockStart(list, length, block)) >= wanted) {
            block--;
        }
        while (block + 1 < blocks(length) && Memory.getInt(blockStart(list, length, block + 1)) < wanted) {
            block++;
        }
        return block;
    }

    /** Adds the plays that have the key's short fingerprint, each at the last minute of its span. */
    static void collect(long list, int length, long onKey, int bits, PlayHistory history) {
        int wanted = (int) Play.fingerprint(onKey, bits);
        int block = findBlock(list, length, onKey, bits);
        int fingerprint = Memory.getInt(blockStart(list, length, block));
        for (long at = word(list, block * BLOCK_WORDS), end = word(list, length); at < end; at += Character.BYTES) {
            int word = Memory.getChar(at);
            fingerprint += word >>> CODE_BITS;
            if (fingerprint >= wanted) {
                if (fingerprint > wanted) {
                    return;
                }
                addPlays(word & CODE_MASK, reference(list), history);
            }
        }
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
