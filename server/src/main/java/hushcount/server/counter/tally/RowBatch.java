package hushcount.server.counter.tally;

import hushcount.server.counter.file.KeyHasher;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.wire.SipLanes;

/** Rows that are counted together, as columns. It has scratch space for the steps, and serves one thread. */
final class RowBatch {
    private static final byte[] NOTHING = {};

    final KeyBatch keys = new KeyBatch();
    final int[] offsets = new int[KeyBatch.MOST];
    final int[] lengths = new int[KeyBatch.MOST];
    final long[] deltas = new long[KeyBatch.MOST];
    final long[] counts = new long[KeyBatch.MOST];

    /** Where the rows' keys lie. */
    byte[] bytes = NOTHING;

    private final SipLanes lanes = new SipLanes(KeyBatch.MOST);

    /** Takes rows until it is full or the slice has ended, unless it has rows from another array. */
    @SuppressWarnings("ReferenceEquality") // Offsets hold in that very array.
    void fill(Slice slice) {
        if (keys.size == 0 || slice.array() == bytes) {
            bytes = slice.array();
            keys.size = slice.read(offsets, lengths, deltas, keys.size);
        }
    }

    /** Sets the keys' ids. */
    void hash(KeyHasher hasher) {
        lanes.hash128(
                hasher.key().k0(),
                hasher.key().k1(),
                bytes,
                offsets,
                lengths,
                keys.size,
                keys.fingerprints,
                keys.words);
        for (int i = 0; i < keys.size; i++) {
            keys.tags[i] = (int) keys.words[i];
        }
    }

    /** Lets go of the array too, which may be large. */
    void clear() {
        keys.size = 0;
        bytes = NOTHING;
    }
}
