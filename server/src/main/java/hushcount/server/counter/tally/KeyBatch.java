package hushcount.server.counter.tally;

/** Keys that are looked for together, so that their cache misses overlap. */
final class KeyBatch {
    static final int MOST = 256;

    final int[] tags = new int[MOST];
    final long[] fingerprints = new long[MOST];
    final int[] ordinals = new int[MOST];
    final long[] homes = new long[MOST];
    int size;

    /** The sum of reads that were made only to fill the cache. Keeping it keeps the compiler from dropping them. */
    long warmed;

    void add(int tag, long fingerprint) {
        tags[size] = tag;
        fingerprints[size++] = fingerprint;
    }
}
