package hushcount.server.ledger.legacy.table;

import hushcount.server.store.RawMemory;

/**
 * A slot's records, numbered in order of arrival, and an index that finds them by the listener's 96 bits. A record never
 * moves within its slot. The index follows from the records, so it is not stored.
 *
 * <pre>
 * bucket: eight listeners' numbers (3 each), eight marks (1 each); a full one spills into its neighbours
 * </pre>
 */
final class Listeners {
    /** The first record stays empty and stands for every listener who is not here, which spares readers a branch. */
    static final int NONE = 0;

    private static final int MOST = 1 << 24;

    private static final int BUCKET_BYTES = 32;
    private static final int NUMBER_BYTES = 3;
    private static final int NUMBER_MASK = (1 << (Byte.SIZE * NUMBER_BYTES)) - 1;
    private static final int MARKS = 24;
    private static final int FEWEST_BUCKETS = PagePool.PAGE_BYTES / BUCKET_BYTES;

    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
    private static final long TOP_BITS = EACH_BYTE << 7;

    final Region records;
    final int recordBytes;
    final Region buckets;
    private final long salt;
    /** Of eight, on average. */
    private final double mostInBucket;

    Listeners(PagePool pool, int recordBytes, long salt, double stagger) {
        this.mostInBucket = 3.5 + 2 * stagger;
        this.records = new Region(pool, recordBytes);
        this.recordBytes = recordBytes;
        this.buckets = new Region(pool, BUCKET_BYTES);
        this.salt = salt;
        buckets.add(FEWEST_BUCKETS);
    }

    int size() {
        return records.size();
    }

    int pages() {
        return records.pages() + buckets.pages();
    }

    long head(int number) {
        return records.address(number);
    }

    /** Producers choose both hash and tag, but lack the salt. */
    static long code(long hash, int tag, long salt) {
        return Scramble.of((hash ^ salt) + tag * 0x9e3779b97f4a7c15L);
    }

    /** The bucket at which a search starts. */
    static long home(PageDirectory buckets, int place, long code) {
        return buckets.at(place, BUCKET_BYTES * (code >>> Integer.SIZE) & buckets.bytes(place) - 1);
    }

    private long home(long code) {
        return bucket(code, 0);
    }

    /** What {@link #find} most likely answers, without a look at any record. */
    static int guess(long home, long code) {
        return first(home, compare(RawMemory.getLong(home, MARKS), code));
    }

    private static int first(long bucket, long matches) {
        return numberAt(bucket, matches) & -Bits.ifAny(matches);
    }

    /** 0 unless the bucket is full. */
    static long lastMark(long bucket) {
        return RawMemory.getByte(bucket + BUCKET_BYTES - 1) & 0xff;
    }

    private static boolean isFull(long bucket) {
        return lastMark(bucket) != 0;
    }

    /** Fetches the records that {@link #find} most likely reads if the guess was wrong. */
    void fetchOtherGuesses(long code, Prefetcher prefetcher) {
        long matches = compare(RawMemory.getLong(home(code), MARKS), code);
        prefetcher.fetch(head(first(home(code), matches & matches - 1)));
        prefetcher.fetch(head(guess(bucket(code, 1), code)));
    }

    int find(long hash, int tag) {
        long code = code(hash, tag, salt);
        for (int step = 0; ; step++) {
            long bucket = bucket(code, step);
            for (long matches = compare(RawMemory.getLong(bucket, MARKS), code); matches != 0; matches &= matches - 1) {
                if (Head.is(records.address(numberAt(bucket, matches)), hash, tag)) {
                    return numberAt(bucket, matches);
                }
            }
            if (!isFull(bucket)) {
                return NONE;
            }
        }
    }

    /** Makes the first record, unless the records are to be loaded. */
    void begin(int listed) {
        Head.setListed(head(records.add(1)), listed);
    }

    /** Enters a listener who is not there yet. */
    int add(long hash, int tag, int listed) {
        if (size() == MOST) {
            throw new IllegalStateException("too many listeners have the same hash");
        }
        int number = records.add(1);
        Head.begin(records.address(number), hash, tag, listed);
        if (size() > mostInBucket * buckets.size()) {
            reindex();
        } else {
            index(code(hash, tag, salt), number);
        }
        return number;
    }

    /** Makes the index anew, with room for the records. */
    void reindex() {
        buckets.clear();
        buckets.add(Math.max(FEWEST_BUCKETS, 2 * Integer.highestOneBit((int) (size() / mostInBucket))));
        long[] codes = new long[size()];
        // A loop this short keeps many records' cache misses under way at once.
        for (int number = 0; number < codes.length; number++) {
            long head = records.address(number);
            codes[number] = code(Head.hash(head), Head.tag(head), salt);
        }
        for (int number = NONE + 1; number < codes.length; number++) {
            index(codes[number], number);
        }
    }

    void clear() {
        records.clear();
        buckets.clear();
    }

    private void index(long code, int number) {
        long bucket = home(code);
        for (int step = 1; isFull(bucket); step++) {
            bucket = bucket(code, step);
        }
        long marks = RawMemory.getLong(bucket, MARKS);
        int place = (Long.SIZE + 7 - Long.numberOfLeadingZeros(marks)) >>> 3;
        // The fourth byte lands on the next place, which is free, or on a mark, which is written again.
        RawMemory.putInt(bucket, NUMBER_BYTES * place, number);
        RawMemory.putLong(bucket, MARKS, marks | markOf(code) << (place * Byte.SIZE));
    }

    /** The first step stays in the cache line. */
    private long bucket(long code, int step) {
        return buckets.at(BUCKET_BYTES * (((code >>> Integer.SIZE) ^ step) & (buckets.size() - 1)));
    }

    /** Never 0, which marks a free place. */
    private static long markOf(long code) {
        return Math.max(1, (int) (code >>> (Long.SIZE - Byte.SIZE)));
    }

    /** The top bit of each mark that is the code's, and of no other. */
    private static long compare(long marks, long code) {
        long differences = marks ^ markOf(code) * EACH_BYTE;
        return ~((differences & ~TOP_BITS) + ~TOP_BITS | differences) & TOP_BITS;
    }

    private static int numberAt(long bucket, long matches) {
        return RawMemory.getInt(bucket, NUMBER_BYTES * (Long.numberOfTrailingZeros(matches) >>> 3)) & NUMBER_MASK;
    }
}
