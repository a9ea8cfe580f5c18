package hushcount.server.ledger.protocol;

import hushcount.server.identity.Genesis;
import hushcount.server.shuffle.outbox.LengthGroups;
import hushcount.wire.LittleEndian;
import hushcount.wire.SipHash;
import hushcount.wire.SipLanes;

/** Hashes a block of rows' keys. */
final class RowHasher {
    private static final int REMEMBERED_BITS = 10;

    /** Pairs of a key that is shorter than a word, and its hash. Tallies have few such keys, and light listeners many rows of them. */
    private final long[] remembered = new long[2 << REMEMBERED_BITS];

    private final Genesis.HashKey countKey;
    private final SipLanes lanes;
    private final LengthGroups groups;
    private final long[] groupHashes;

    RowHasher(Genesis.HashKey countKey, int mostRows) {
        this.countKey = countKey;
        lanes = new SipLanes(mostRows);
        groups = new LengthGroups(mostRows);
        groupHashes = new long[mostRows];
    }

    void hash(byte[] rows, int[] starts, int[] lengths, int count, long[] hashes) {
        if (LengthGroups.oddOnes(lengths, count) == 0) {
            lanes.hash64(countKey.k0(), countKey.k1(), rows, starts, lengths, count, hashes);
            return;
        }
        groups.sort(lengths, count);
        for (int group = 0; group < LengthGroups.GROUPS; group++) {
            int size = groups.gather(group, starts, lengths);
            if (group == 0) {
                hashShortKeys(rows, size);
            } else if (size > 0) {
                lanes.hash64(countKey.k0(), countKey.k1(), rows, groups.offsets, groups.lengths, size, groupHashes);
            }
            groups.scatter(group, groupHashes, hashes);
        }
    }

    private void hashShortKeys(byte[] rows, int count) {
        for (int at = 0; at < count; at++) {
            groupHashes[at] = hashOfShortKey(rows, groups.offsets[at], groups.lengths[at]);
        }
    }

    private long hashOfShortKey(byte[] rows, int start, int length) {
        if (start > rows.length - Long.BYTES) {
            return SipHash.hash64(countKey.k0(), countKey.k1(), rows, start, length);
        }
        long endMark = 1L << (length * Byte.SIZE);
        long key = (LittleEndian.getLong(rows, start) & (endMark - 1)) | endMark;
        int pair = 2 * (int) ((key * 0x9e37_79b9_7f4a_7c15L) >>> (Long.SIZE - REMEMBERED_BITS));
        if (remembered[pair] != key) {
            remembered[pair] = key;
            remembered[pair + 1] = SipHash.hash64(countKey.k0(), countKey.k1(), rows, start, length);
        }
        return remembered[pair + 1];
    }
}
