package hushcount.server.ledger.files;

import hushcount.server.ledger.slot.Effects;
import java.util.BitSet;

/**
 * Says where an id may be among the effects of one section of a run, or of a pending piece. Without it a look-up would read dozens of runs.
 *
 * <p>A Bloom filter, in which each id sets eight bits in one pair of words, rules out nearly all sections. For the others, a list of 16 bits
 * for each effect shows which <i>stretches</i> to read, so that a resent event costs a few kilobytes and not its whole section.
 */
final class RunFilter {
    private static final int IDS_A_PAIR = 12;
    private static final int EFFECTS_A_STRETCH = 64;

    private final long[] words;
    /** In the order of the effects. */
    private final char[] fingerprints;
    /** By stretch, the bytes of all earlier effects. */
    private final int[] starts;

    private int count;

    RunFilter(long mostIds) {
        words = new long[2 * Math.toIntExact(mostIds / IDS_A_PAIR + 1)];
        fingerprints = new char[Math.toIntExact(mostIds)];
        starts = new int[fingerprints.length / EFFECTS_A_STRETCH + 2];
    }

    /** Takes the next effects. */
    void add(Effects effects) {
        int added = count;
        int shift = starts[Math.ceilDiv(added, EFFECTS_A_STRETCH)] - effects.offset();
        for (int effect = effects.offset(); effect < effects.end(); added++) {
            long mixed = mix(effects.listenerHash(effect), effects.id(effect));
            int pair = pairOf(mixed);
            words[pair] |= bits(mixed);
            words[pair + 1] |= bits(mixed >>> 24);
            fingerprints[added] = fingerprint(mixed);
            effect = effects.next(effect);
            starts[added / EFFECTS_A_STRETCH + 1] = effect + shift;
        }
        count = added;
    }

    /** Sets the number of each stretch that may hold the id. */
    void markStretches(long listenerHash, long id, BitSet stretches) {
        long mixed = mix(listenerHash, id);
        int pair = pairOf(mixed);
        if (((bits(mixed) & ~words[pair]) | (bits(mixed >>> 24) & ~words[pair + 1])) == 0) {
            for (int number = 0; number < count; number++) {
                if (fingerprints[number] == fingerprint(mixed)) {
                    stretches.set(number / EFFECTS_A_STRETCH);
                }
            }
        }
    }

    /** In bytes from the first effect. For the stretch after the last it is the end of all. */
    int startOf(int stretch) {
        return starts[stretch];
    }

    private static char fingerprint(long mixed) {
        return (char) (mixed >>> (Long.SIZE - Character.SIZE));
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
