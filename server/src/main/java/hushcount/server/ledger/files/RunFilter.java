package hushcount.server.ledger.files;

import hushcount.server.ledger.slot.Effects;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Says where an id may be among the effects of one section of a run, or of a pending piece. Without it a look-up would read dozens of runs.
 *
 * <p>A Bloom filter, in which each id sets eight bits in one pair of words, rules out nearly all sections. For the others, a list of 16 bits
 * for each effect shows which <i>stretches</i> to read, so that a resent event costs a few kilobytes and not its whole section.
 */
final class RunFilter {
    private static final int IDS_A_PAIR = 12;

    private final long[] words;
    /** In the order of the effects. */
    private final char[] fingerprints;
    // By stretch, how many effects all earlier ones have, and how many bytes.
    private int[] firstEffects = new int[2];
    private int[] starts = new int[2];

    private int stretchCount;
    private int count;

    RunFilter(long mostIds) {
        words = new long[2 * Math.toIntExact(mostIds / IDS_A_PAIR + 1)];
        fingerprints = new char[Math.toIntExact(mostIds)];
    }

    /** Takes the effects of the next stretch, which is stored in so many bytes. */
    void addStretch(Effects effects, int storedBytes) {
        int added = count;
        for (int effect = effects.offset(); effect < effects.end(); added++) {
            long mixed = mix(effects.listenerHash(effect), effects.id(effect));
            int pair = pairOf(mixed);
            words[pair] |= bits(mixed);
            words[pair + 1] |= bits(mixed >>> 24);
            fingerprints[added] = fingerprint(mixed);
            effect = effects.next(effect);
        }
        count = added;
        if (++stretchCount == starts.length) {
            firstEffects = Arrays.copyOf(firstEffects, 2 * stretchCount);
            starts = Arrays.copyOf(starts, 2 * stretchCount);
        }
        firstEffects[stretchCount] = count;
        starts[stretchCount] = starts[stretchCount - 1] + storedBytes;
    }

    /** Adds the id's fingerprint to the set, unless no stretch can hold the id. */
    void suspect(long listenerHash, long id, BitSet wanted) {
        long mixed = mix(listenerHash, id);
        int pair = pairOf(mixed);
        if (((bits(mixed) & ~words[pair]) | (bits(mixed >>> 24) & ~words[pair + 1])) == 0) {
            wanted.set(fingerprint(mixed));
        }
    }

    /** The numbers of the stretches that hold any of those fingerprints. One pass serves however many there are. */
    BitSet stretchesWith(BitSet wanted) {
        var stretches = new BitSet(stretchCount);
        for (int stretch = 0; stretch < stretchCount; stretch++) {
            for (int number = firstEffects[stretch], end = firstEffects[stretch + 1]; number < end; number++) {
                if (wanted.get(fingerprints[number])) {
                    stretches.set(stretch);
                    break;
                }
            }
        }
        return stretches;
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
