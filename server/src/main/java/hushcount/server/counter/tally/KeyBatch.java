package hushcount.server.counter.tally;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import hushcount.server.store.NativeMemory;

/** Keys that are looked for together, so that their cache misses overlap. */
final class KeyBatch {
    static final int MOST = 256;

    final int[] tags = new int[MOST];
    final long[] fingerprints = new long[MOST];
    final int[] ordinals = new int[MOST];

    /** Of the keys' first slots, and then of their entries. */
    final long[] addresses = new long[MOST];

    int size;

    /** The sum of reads that were made only to fill the cache. Keeping it keeps the compiler from dropping them. */
    long warmed;

    /** Reads every address, in a loop so short that many reads are under way at once. */
    void warm() {
        long sum = 0;
        for (int i = 0; i < size; i++) {
            sum += NativeMemory.ALL.get(JAVA_LONG_UNALIGNED, addresses[i]);
        }
        warmed += sum;
    }

    void add(int tag, long fingerprint) {
        tags[size] = tag;
        fingerprints[size++] = fingerprint;
    }
}
