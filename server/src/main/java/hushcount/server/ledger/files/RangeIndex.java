package hushcount.server.ledger.files;

import hushcount.wire.HashRange;
import java.util.List;

/** Finds a hash's range among some that are in order and do not overlap. A table gives the first that can hold it, so there is no search. */
public final class RangeIndex {
    private static final int BUCKET_BITS = 10;

    private final long firstHash;
    private final long[] lasts;
    private final int bucketShift;
    private final int[] firstInBucket = new int[1 << BUCKET_BITS];

    /** There must be at least one range. */
    public RangeIndex(List<HashRange> ranges) {
        firstHash = ranges.getFirst().first();
        lasts = ranges.stream().mapToLong(HashRange::last).toArray();
        long span = ranges.getLast().last() - firstHash;
        bucketShift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(span) - BUCKET_BITS);
        for (int number = 0, bucket = 0; number < lasts.length; number++) {
            for (; bucket <= (lasts[number] - firstHash) >>> bucketShift; bucket++) {
                firstInBucket[bucket] = number;
            }
        }
    }

    /** The number of the range that holds the hash. If none does, it is that of some other range. */
    public int numberOf(long hash) {
        int number = firstInBucket[(int) ((hash - firstHash) >>> bucketShift) & (firstInBucket.length - 1)];
        // In this order, since the first test nearly always fails, and the second cannot be predicted.
        while (Long.compareUnsigned(hash, lasts[number]) > 0 && number < lasts.length - 1) {
            number++;
        }
        return number;
    }
}
