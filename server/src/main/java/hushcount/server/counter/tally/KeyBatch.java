package hushcount.server.counter.tally;

import static hushcount.server.store.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

/** Keys that are looked for together, a step at a time for all, so that their cache misses overlap. */
final class KeyBatch {
    /** A full chunk's slice for one of 48 shards usually fits. */
    static final int MOST = 640;

    final int[] tags = new int[MOST];
    final long[] fingerprints = new long[MOST];
    final int[] ordinals = new int[MOST];

    /** See {@link Slots}. */
    final long[] places = new long[MOST];

    /** Of the keys' slots, and then of their entries. */
    final long[] addresses = new long[MOST];

    /** What the last step read. */
    final long[] words = new long[MOST];

    /** The indexes of the few keys that a step left for a slower one. */
    final int[] left = new int[MOST];

    int size;

    /**
     * Reads a word from each address. The loop is so short that many reads are under way at once. All steps share it, since
     * code that reads native memory is slow to compile, and very slow until then.
     */
    static void load(long[] addresses, int offset, int count, long[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = ALL.get(JAVA_LONG_UNALIGNED, addresses[i] + offset);
        }
    }

    void add(int tag, long fingerprint) {
        tags[size] = tag;
        fingerprints[size++] = fingerprint;
    }
}
