package hushcount.server.ledger.protocol;

import hushcount.server.identity.Genesis;
import hushcount.wire.LittleEndian;
import hushcount.wire.SipHash;
import hushcount.wire.SipLanes;
import java.util.Arrays;

/**
 * Hashes a block of rows' keys. {@link SipLanes} is fast only for texts of about one length, and rollups and tallies make rows of
 * several. So the rows are first sorted by their number of words.
 */
final class RowHasher {
    /** Longer keys share the last group. */
    private static final int GROUPS = 8;

    private static final int REMEMBERED_BITS = 10;

    /** Pairs of a key that is shorter than a word, and its hash. Tallies have few such keys, and light listeners many rows of them. */
    private final long[] remembered = new long[2 << REMEMBERED_BITS];

    private final Genesis.HashKey countKey;
    private final SipLanes lanes;
    /** By group, the rows that it has. */
    private final int[][] members;

    private final int[] sizes = new int[GROUPS];

    // For the group in hand.
    private final int[] groupStarts;
    private final int[] groupLengths;
    private final long[] groupHashes;

    RowHasher(Genesis.HashKey countKey, int mostRows) {
        this.countKey = countKey;
        lanes = new SipLanes(mostRows);
        members = new int[GROUPS][mostRows];
        groupStarts = new int[mostRows];
        groupLengths = new int[mostRows];
        groupHashes = new long[mostRows];
    }

    void hash(byte[] rows, int[] starts, int[] lengths, int count, long[] hashes) {
        int differences = 0;
        for (int row = 0; row < count; row++) {
            differences |= lengths[row] ^ lengths[0];
        }
        if (differences < Long.BYTES) {
            lanes.hash64(countKey.k0(), countKey.k1(), rows, starts, lengths, count, hashes);
            return;
        }
        Arrays.fill(sizes, 0);
        for (int row = 0; row < count; row++) {
            int group = Math.min(lengths[row] / Long.BYTES, GROUPS - 1);
            members[group][sizes[group]++] = row;
        }
        for (int at = 0; at < sizes[0]; at++) {
            int row = members[0][at];
            hashes[row] = hashOfShortKey(rows, starts[row], lengths[row]);
        }
        for (int group = 1; group < GROUPS; group++) {
            if (sizes[group] > 0) {
                hashGroup(members[group], sizes[group], rows, starts, lengths, hashes);
            }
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

    private void hashGroup(int[] group, int size, byte[] rows, int[] starts, int[] lengths, long[] hashes) {
        for (int at = 0; at < size; at++) {
            groupStarts[at] = starts[group[at]];
            groupLengths[at] = lengths[group[at]];
        }
        lanes.hash64(countKey.k0(), countKey.k1(), rows, groupStarts, groupLengths, size, groupHashes);
        for (int at = 0; at < size; at++) {
            hashes[group[at]] = groupHashes[at];
        }
    }
}
