package hushcount.server.ledger.slot;

import hushcount.privacy.Parameters;
import hushcount.server.store.RawMemory;
import hushcount.wire.HashRange;
import hushcount.wire.LittleEndian;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Takes a slot's effects in the log's order, and gives them back listener by listener, in the order of an image. Each listener's
 * keep their order.
 *
 * <p>Effects are first dealt into <i>partitions</i> by the leading bits of their hashes. A partition fits the processor's
 * cache, and is sorted by further bits when its turn comes. So nothing here or in the {@link Repacker} searches a large table.
 */
final class SortedTail {
    /** A partition is a chain of chunks. */
    private static final int CHUNK_BYTES = 1024;

    private static final int MOST_EFFECT_BYTES = Effects.CHANGES + Effects.CHANGE_BYTES * Parameters.MAX_KEYS;
    private static final int USUAL_PARTITION_BYTES = 256 << 10;
    private static final int FEWEST_PARTITION_BITS = 4;
    private static final int MOST_PARTITION_BITS = 8;
    /** Producers choose the hashes. If they crowd them, sorting by insertion gives way after so many moves an effect. */
    private static final int MOST_MOVES_AN_EFFECT = 32;

    private final HashRange range;

    private final int unusedBits;
    private final int partitionBits;
    private final long memory;

    // By partition. Its first chunk has its own number.
    private final int[] lastChunks;
    private final int[] lastFilled;
    // By chunk. A next chunk of 0 is none.
    private final int[] nextChunks;
    private final int[] filled;
    private int chunks;
    private long effects;
    private long sumOfMinutes;
    private int lastMinute;

    // The effects of the partition in hand, by address.
    private int partition = -1;
    private long[] unsorted = {};
    private long[] sorted = {};
    private int[] bucketStarts = {};
    private int size;
    // Among those, the present listener's.
    private int first;
    private int end;

    /** @param mostBytes of all effects that will be added */
    SortedTail(HashRange range, long mostBytes, Workspace.Area area) {
        this.range = range;

        unusedBits = Long.numberOfLeadingZeros((range.last() - range.first()) | 1);
        partitionBits =
                Math.clamp(bitsOf(mostBytes / USUAL_PARTITION_BYTES), FEWEST_PARTITION_BITS, MOST_PARTITION_BITS);
        chunks = 1 << partitionBits;
        lastChunks = IntStream.range(0, chunks).toArray();
        lastFilled = new int[chunks];
        nextChunks = new int[Math.toIntExact(chunks + mostBytes / (CHUNK_BYTES - MOST_EFFECT_BYTES))];
        filled = new int[nextChunks.length];
        memory = area.take((long) CHUNK_BYTES * nextChunks.length).address();
    }

    /** Copies those of listeners in the range. */
    void add(Effects more) {
        int added = 0;
        for (int effect = more.offset(); effect < more.end(); effect = more.next(effect)) {
            if (!more.isWhole(effect)) {
                throw new IllegalArgumentException("an effect is cut short");
            }
            long hash = more.listenerHash(effect);
            if (range.contains(hash)) {
                int bytes = more.next(effect) - effect;
                copy(more.bytes(), effect, reserve((int) (placeOf(hash) >>> -partitionBits), bytes), bytes);
                lastMinute = Effects.minuteOf(more.mark(effect));
                sumOfMinutes += lastMinute;
                added++;
            }
        }
        effects += added;
    }

    long effects() {
        return effects;
    }

    int lastMinute() {
        return lastMinute;
    }

    double meanMinute() {
        return sumOfMinutes / (double) Math.max(1, effects);
    }

    /** There may be many more. */
    int fewestListeners() {
        return (int) IntStream.of(lastFilled).filter(bytes -> bytes > 0).count();
    }

    /** Goes to the next listener, unless there is none up to that hash. No effect may be added afterwards. */
    boolean nextListenerThrough(long lastHash) {
        sortUntilEffectsAreInHand();
        if (end == size || Long.compareUnsigned(hash(sorted[end]), lastHash) > 0) {
            return false;
        }
        first = end;
        long hash = hash(sorted[first]);
        int tag = tag(sorted[first]);
        int next = first + 1;
        while (next < size && hash(sorted[next]) == hash && tag(sorted[next]) == tag) {
            next++;
        }
        end = next;
        return true;
    }

    /** In place of going by listeners: gives the addresses of the next effects, and returns how many. That is 0 only at the end. */
    int nextEffects(long[] addresses) {
        sortUntilEffectsAreInHand();
        int count = Math.min(addresses.length, size - end);
        System.arraycopy(sorted, end, addresses, 0, count);
        end += count;
        return count;
    }

    /** How many effects the present listener has. */
    int count() {
        return end - first;
    }

    /** The address of one of them. */
    long effect(int number) {
        return sorted[first + number];
    }

    static long hash(long effect) {
        return RawMemory.getLong(effect);
    }

    static int tag(long effect) {
        return RawMemory.getInt(effect, Effects.TAG);
    }

    /** Where the hash lies in the range, in the high bits. */
    private long placeOf(long hash) {
        return (hash - range.first()) << unusedBits;
    }

    private long reserve(int into, int bytes) {
        if (lastFilled[into] + bytes > CHUNK_BYTES) {
            filled[lastChunks[into]] = lastFilled[into];
            nextChunks[lastChunks[into]] = Objects.checkIndex(chunks, nextChunks.length);
            Lines.fetchAll(startOf(chunks), CHUNK_BYTES);
            lastChunks[into] = chunks++;
            lastFilled[into] = 0;
        }
        long address = startOf(lastChunks[into]) + lastFilled[into];
        lastFilled[into] += bytes;
        return address;
    }

    private long startOf(int chunk) {
        return memory + (long) CHUNK_BYTES * chunk;
    }

    private static void copy(byte[] from, int effect, long to, int bytes) {
        RawMemory.putLong(to, LittleEndian.getLong(from, effect));
        RawMemory.putLong(to, Effects.ID, LittleEndian.getLong(from, effect + Effects.ID));
        RawMemory.putLong(to, Effects.TAG, LittleEndian.getLong(from, effect + Effects.TAG));
        RawMemory.putLong(to, Effects.CHANGES, LittleEndian.getLong(from, effect + Effects.CHANGES));
        RawMemory.putLong(to, Effects.LAST_WORD, LittleEndian.getLong(from, effect + Effects.LAST_WORD));
        for (int at = Effects.LEAST_BYTES; at < bytes; at += Long.BYTES) {
            RawMemory.putLong(to + at, LittleEndian.getLong(from, effect + at));
        }
    }

    private void sortUntilEffectsAreInHand() {
        while (end == size && partition < lastChunks.length - 1) {
            sortNextPartition();
        }
    }

    private void sortNextPartition() {
        listPartition(++partition);
        end = 0;
        if (size > 0) {
            sortByLeadingBits();
            finishSorting();
        }
    }

    private void listPartition(int number) {
        fetchPartition(number);
        filled[lastChunks[number]] = lastFilled[number];
        size = 0;
        int chunk = number;
        do {
            if (unsorted.length < size + CHUNK_BYTES / Effects.LEAST_BYTES) {
                unsorted = Arrays.copyOf(unsorted, 2 * size + CHUNK_BYTES / Effects.LEAST_BYTES);
                sorted = new long[unsorted.length];
            }
            listChunk(startOf(chunk), filled[chunk]);
            chunk = nextChunks[chunk];
        } while (chunk != 0);
    }

    private void fetchPartition(int number) {
        int chunk = number;
        do {
            Lines.fetchAll(startOf(chunk), CHUNK_BYTES);
            chunk = nextChunks[chunk];
        } while (chunk != 0);
    }

    private void listChunk(long start, int bytes) {

        int listed = size;
        for (int at = 0; at < bytes; at += Effects.bytesOf(RawMemory.getLong(start + at, Effects.CHANGES))) {
            unsorted[listed++] = start + at;
        }
        size = listed;
    }

    /** A counting sort, with more buckets than effects. */
    private void sortByLeadingBits() {
        int bits = bitsOf(size);
        if (bucketStarts.length < 1 << bits) {
            bucketStarts = new int[1 << bits];
        }
        int[] starts = bucketStarts;
        Arrays.fill(starts, 0, 1 << bits, 0);
        for (int at = 0; at < size; at++) {
            starts[bucketOf(unsorted[at], bits)]++;
        }
        turnCountsIntoStarts(starts, 1 << bits);
        for (int at = 0; at < size; at++) {
            sorted[starts[bucketOf(unsorted[at], bits)]++] = unsorted[at];
        }
    }

    static void turnCountsIntoStarts(int[] counts, int buckets) {
        for (int bucket = 0, sum = 0; bucket < buckets; bucket++) {
            int count = counts[bucket];
            counts[bucket] = sum;
            sum += count;
        }
    }

    private int bucketOf(long effect, int bits) {
        return (int) ((placeOf(hash(effect)) << partitionBits) >>> -bits);
    }

    /** Parts the few listeners who share a bucket. */
    private void finishSorting() {
        long moves = 0;
        for (int at = 1; at < size; at++) {
            long effect = sorted[at];
            if (isBefore(effect, sorted[at - 1])) {
                int place = at;
                for (; place > 0 && isBefore(effect, sorted[place - 1]); place--) {
                    sorted[place] = sorted[place - 1];
                }
                sorted[place] = effect;
                moves += at - place;
                if (moves > (long) MOST_MOVES_AN_EFFECT * size) {
                    sortByComparing();
                    return;
                }
            }
        }
    }

    private void sortByComparing() {
        Long[] boxed = Arrays.stream(sorted, 0, size).boxed().toArray(Long[]::new);
        Arrays.sort(
                boxed,
                Comparator.<Long, Long>comparing(SortedTail::hash, Long::compareUnsigned)
                        .thenComparingInt(SortedTail::tag));
        for (int at = 0; at < size; at++) {
            sorted[at] = boxed[at];
        }
    }

    private static boolean isBefore(long effect, long other) {
        return HeadLayout.isBefore(hash(effect), tag(effect), hash(other), tag(other));
    }

    private static int bitsOf(long number) {
        return Long.SIZE - Long.numberOfLeadingZeros(number);
    }
}
