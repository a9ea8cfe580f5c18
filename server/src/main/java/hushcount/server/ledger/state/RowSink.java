package hushcount.server.ledger.state;

/** Takes rows, each of which adds 1 to a key in a minute. */
public interface RowSink {
    void add(int minute, long keyHash, byte[] key, int offset, int length);

    /** Adds the listed ones of some keys. */
    default void addAll(int minute, long[] hashes, byte[] keys, int[] offsets, int[] lengths, int[] listed, int count) {
        for (int at = 0; at < count; at++) {
            int key = listed[at];
            add(minute, hashes[key], keys, offsets[key], lengths[key]);
        }
    }
}
