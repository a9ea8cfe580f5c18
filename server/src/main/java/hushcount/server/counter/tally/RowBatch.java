package hushcount.server.counter.tally;

import hushcount.server.counter.file.KeyHasher;
import hushcount.server.shuffle.outbox.LengthGroups;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.wire.SipLanes;

/** Rows that are counted together, as columns. It has scratch space for the steps, and serves one thread. */
final class RowBatch {
    private static final byte[] NOTHING = {};

    /** Sorting the keys by length pays once more than one in so many would be hashed alone. */
    private static final int ODD_KEYS_DIVISOR = 8;

    final KeyBatch keys = new KeyBatch();
    final int[] offsets = new int[KeyBatch.MOST];
    final int[] lengths = new int[KeyBatch.MOST];
    final long[] deltas = new long[KeyBatch.MOST];
    final long[] counts = new long[KeyBatch.MOST];

    /** Where the rows' keys lie. */
    byte[] bytes = NOTHING;

    private final SipLanes lanes = new SipLanes(KeyBatch.MOST);
    private final LengthGroups groups = new LengthGroups(KeyBatch.MOST);
    private final long[] firstHalves = new long[KeyBatch.MOST];
    private final long[] secondHalves = new long[KeyBatch.MOST];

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
        long k0 = hasher.key().k0();
        long k1 = hasher.key().k1();
        if (LengthGroups.oddOnes(lengths, keys.size) > keys.size / ODD_KEYS_DIVISOR) {
            hashByLength(k0, k1);
        } else {
            lanes.hash128(k0, k1, bytes, offsets, lengths, keys.size, keys.fingerprints, keys.words);
        }
        for (int i = 0; i < keys.size; i++) {
            keys.tags[i] = (int) keys.words[i];
        }
    }

    private void hashByLength(long k0, long k1) {
        groups.sort(lengths, keys.size);
        for (int group = 0; group < LengthGroups.GROUPS; group++) {
            int size = groups.gather(group, offsets, lengths);
            if (size > 0) {
                lanes.hash128(k0, k1, bytes, groups.offsets, groups.lengths, size, firstHalves, secondHalves);
                groups.scatter(group, firstHalves, keys.fingerprints);
                groups.scatter(group, secondHalves, keys.words);
            }
        }
    }

    /** Lets go of the array too, which may be large. */
    void clear() {
        keys.size = 0;
        bytes = NOTHING;
    }
}
