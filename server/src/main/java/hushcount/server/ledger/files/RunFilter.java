package hushcount.server.ledger.files;

import hushcount.server.ledger.slot.Effects;

/**
 * A Bloom filter of the ids in one section of a run, or in a pending piece, without which a look-up would read dozens of runs. Each id sets eight
 * bits in one pair of words.
 */
final class RunFilter {
    private static final int IDS_A_PAIR = 8;

    private final long[] words;

    RunFilter(long ids) {
        words = new long[2 * Math.toIntExact(ids / IDS_A_PAIR + 1)];
    }

    void add(Effects effects) {
        for (int effect = effects.offset(); effect < effects.end(); effect = effects.next(effect)) {
            long mixed = mix(effects.listenerHash(effect), effects.id(effect));
            int pair = pairOf(mixed);
            words[pair] |= bits(mixed);
            words[pair + 1] |= bits(mixed >>> 24);
        }
    }

    boolean mayHave(long listenerHash, long id) {
        long mixed = mix(listenerHash, id);
        int pair = pairOf(mixed);
        return ((bits(mixed) & ~words[pair]) | (bits(mixed >>> 24) & ~words[pair + 1])) == 0;
    }

    private int pairOf(long mixed) {
        return 2 * (int) Math.unsignedMultiplyHigh(mixed * 0xd6e8_feb8_6659_fd93L, words.length / 2);
    }

    private static long mix(long listenerHash, long id) {
        long product = (listenerHash ^ id) * 0x9e37_79b9_7f4a_7c15L;
        return product ^ (product >>> Integer.SIZE);
    }

    /** A shift uses the low six bits of its distance. */
    private static long bits(long from) {
        return (1L << from) | (1L << (from >>> 6)) | (1L << (from >>> 12)) | (1L << (from >>> 18));
    }
}
