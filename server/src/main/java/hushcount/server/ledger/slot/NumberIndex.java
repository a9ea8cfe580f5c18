package hushcount.server.ledger.slot;

import hushcount.server.store.RawMemory;
import java.util.function.IntToLongFunction;

/**
 * A hash table of record numbers, in buckets of one cache line. A search compares all of a bucket's tags at once, and goes on to
 * the next bucket only if this one is full. The caller compares the records whose tags match.
 *
 * <pre>
 * bucket: the even entries' tags below the count of entries (8), the odd entries' tags (8), each entry's number (4)
 * tag:    10 bits of the record's hash, or 0 for no entry
 * </pre>
 */
final class NumberIndex {
    private static final int BUCKET_BYTES = RawMemory.LINE_BYTES;
    private static final int ENTRIES = 12;
    /** At this mean, about one bucket in eight is full. */
    private static final int MOST_MEAN_ENTRIES = 8;

    private static final int NUMBERS = 2 * Long.BYTES;
    private static final int TAG_BITS = 10;
    private static final int COUNT_SHIFT = TAG_BITS * ENTRIES / 2;
    /** Times a value, it gives that value in each of a word's tags. */
    private static final long EACH_TAG = ((1L << COUNT_SHIFT) - 1) / ((1 << TAG_BITS) - 1);

    private static final long TOP_BITS = EACH_TAG << (TAG_BITS - 1);
    private static final long OTHER_BITS = TOP_BITS - EACH_TAG;
    /** The distance between two entries' bits in the result of {@link #matches}. */
    private static final int MATCH_STRIDE = TAG_BITS / 2;

    private static final int BLOCK = 256;

    private long start;
    private long end;
    private int buckets;

    static long bytesFor(int records) {
        return (records / MOST_MEAN_ENTRIES + 1L) * BUCKET_BYTES;
    }

    /** Says where the table lies, and leaves that memory as it is. */
    void place(long address, int records) {
        start = address;
        end = address + bytesFor(records);
        buckets = Math.toIntExact((end - start) / BUCKET_BYTES);
    }

    long end() {
        return end;
    }

    void clear() {
        RawMemory.clear(start, end - start);
    }

    /** The address of the bucket at which a search starts. */
    long home(long hash) {
        return start + (long) BUCKET_BYTES * Hashing.below(hash, buckets);
    }

    long next(long bucket) {
        return bucket + BUCKET_BYTES == end ? start : bucket + BUCKET_BYTES;
    }

    static boolean isFull(long bucket) {
        return count(bucket) == ENTRIES;
    }

    /** For fetching ahead, without a branch: the bucket after a full one, or else the same one. */
    long nextIfFull(long bucket) {
        return Math.min(end - BUCKET_BYTES, bucket + (long) BUCKET_BYTES * (count(bucket) / ENTRIES));
    }

    /** One bit for each of the bucket's entries that may be of a record with this hash. */
    static long matches(long bucket, long hash) {
        long tags = tag(hash) * EACH_TAG;
        long even = zeroTags(RawMemory.getLong(bucket) ^ tags);
        long odd = zeroTags(RawMemory.getLong(bucket + Long.BYTES) ^ tags);
        return even | odd << MATCH_STRIDE;
    }

    /** The number of the match with the lowest bit, or -1 if there is none. It takes no branch. */
    static int number(long bucket, long matches) {
        int bit = Long.numberOfTrailingZeros(matches);
        // This product divides any number below 64 by the stride.
        int entry = ((bit & (Long.SIZE - 1)) * ((1 << Byte.SIZE) / MATCH_STRIDE + 1)) >>> Byte.SIZE;
        int isNone = (Long.SIZE - 1 - bit) >> (Integer.SIZE - 1);
        return RawMemory.getInt(bucket + NUMBERS + (long) Integer.BYTES * entry) | isNone;
    }

    /** The likely number of a record with this hash, or -1. It may be another record's. */
    int guess(long hash) {
        long bucket = home(hash);
        long matches = matches(bucket, hash);
        if ((matches | (count(bucket) ^ ENTRIES)) == 0) {
            bucket = next(bucket);
            matches = matches(bucket, hash);
        }
        return number(bucket, matches);
    }

    /** Adds the records with the numbers from the first up to the end, and fetches their buckets in blocks. */
    void addAll(int first, int endNumber, IntToLongFunction hashOf) {
        long[] hashes = new long[Math.min(BLOCK, endNumber - first)];
        Lines lines = new Lines(hashes.length);
        for (int from = first; from < endNumber; from += BLOCK) {
            int count = Math.min(BLOCK, endNumber - from);
            for (int at = 0; at < count; at++) {
                hashes[at] = hashOf.applyAsLong(from + at);
                lines.add(home(hashes[at]));
            }
            lines.fetch();
            for (int at = 0; at < count; at++) {
                add(hashes[at], from + at);
            }
        }
    }

    void add(long hash, int number) {
        long bucket = home(hash);
        while (isFull(bucket)) {
            bucket = next(bucket);
        }
        int entry = count(bucket);
        long tags = bucket + (long) Long.BYTES * (entry % 2);
        RawMemory.putLong(tags, RawMemory.getLong(tags) | tag(hash) << (TAG_BITS * (entry / 2)));
        RawMemory.putLong(bucket, RawMemory.getLong(bucket) + (1L << COUNT_SHIFT));
        RawMemory.putInt(bucket + NUMBERS + (long) Integer.BYTES * entry, number);
    }

    private static int count(long bucket) {
        return (int) (RawMemory.getLong(bucket) >>> COUNT_SHIFT);
    }

    private static long tag(long hash) {
        return Math.max(1, (int) hash & ((1 << TAG_BITS) - 1));
    }

    /** Sets the lowest bit of each tag that is zero, and no other. */
    private static long zeroTags(long word) {
        return (~(((word & OTHER_BITS) + OTHER_BITS) | word) & TOP_BITS) >>> (TAG_BITS - 1);
    }
}
