package hushcount.server.ledger.slot;

import hushcount.privacy.Parameters;

/**
 * A Bloom filter of a slot's ids, which spares reads of the files that hold them. An id sets one bit in each of the
 * eight words of one cache line. Listeners share the filter, so it must never decide a verdict.
 */
final class IdFilter {
    /** A full filter takes about 3 in 1,000 new ids for known ones. It is half of a heavy listener's memory. */
    private static final int BITS_UNDER_LARGE_CAPS = 13;

    /** About 1 in 4,000. */
    private static final int BITS_UNDER_SMALL_CAPS = 20;

    private static final int WORDS = Memory.LINE_BYTES / Long.BYTES;
    private static final int BITS_TO_PICK_BIT = 6;
    private static final long SPREAD = 0xbf58_476d_1ce4_e5b9L;

    private IdFilter() {}

    static int linesFor(Parameters day, long ids) {
        int bits = day.hasLargeCaps(0) ? BITS_UNDER_LARGE_CAPS : BITS_UNDER_SMALL_CAPS;
        return Math.toIntExact(Math.max(1, Math.ceilDiv(ids * bits, Memory.LINE_BYTES * Byte.SIZE)));
    }

    static long hash(long listenerHash, long id) {
        return Hashing.mix(listenerHash, id);
    }

    static long line(Region region, long hash) {
        return region.filter + (long) Memory.LINE_BYTES * Hashing.below(hash, region.filterLines);
    }

    static void add(long line, long hash) {
        long bits = bits(hash);
        for (int word = 0; word < WORDS; word++, bits >>>= BITS_TO_PICK_BIT) {
            long at = line + (long) Long.BYTES * word;
            Memory.putLong(at, Memory.getLong(at) | 1L << bits);
        }
    }

    static boolean mayHave(long line, long hash) {
        long bits = bits(hash);
        long all = 1;
        for (int word = 0; word < WORDS; word++, bits >>>= BITS_TO_PICK_BIT) {
            all &= Memory.getLong(line + (long) Long.BYTES * word) >>> bits;
        }
        return all != 0;
    }

    /** Ids of one line agree in the hash's high bits, so the bits within the line come from a further product. */
    private static long bits(long hash) {
        return (hash * SPREAD) >>> (Long.SIZE - WORDS * BITS_TO_PICK_BIT);
    }
}
