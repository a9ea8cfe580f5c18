package hushcount.server.counter.tally;

import static hushcount.server.store.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.KeyId;
import hushcount.server.counter.file.Pages;
import hushcount.wire.ByteWriter;
import hushcount.wire.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;

/**
 * Each key's id and exact count, by ordinal. Keys that come often come early, so theirs lie close together and the rest
 * may be paged out.
 *
 * <p>An entry is the fingerprint, 32 bits of count, and the tag masked by a hash of both. So a damaged entry shows
 * another tag than its slot. The few larger counts are in a map.
 */
final class Entries {
    static final long LARGE = 0xffff_ffffL;
    private static final long MIXER = 0x9e37_79b9_7f4a_7c15L;

    private final Pages.Lease pages;
    private final Records records;
    private final CountSums sums = new CountSums();
    private final Map<Long, Long> largeCounts = new HashMap<>();

    Entries(Pages.Lease pages) {
        this.pages = pages;
        records = new Records(this::newPage);
    }

    private long newPage() {
        long page = pages.pageable();
        if (pages.hasFilePages()) {
            sums.coverFrom(records.capacity());
        }
        return page;
    }

    int size() {
        return records.size();
    }

    void reserve(int more) {
        records.reserve(more);
        sums.makeRoomFor(records.size() + more);
    }

    /** Returns the ordinal of a new entry, with a count of 0. It must have been reserved. */
    int appendReserved(int tag, long fingerprint) {
        long address = records.appendReserved();
        ALL.set(JAVA_LONG_UNALIGNED, address, fingerprint);
        ALL.set(JAVA_LONG_UNALIGNED, address + Long.BYTES, pack(tag, fingerprint, 0));
        return records.size() - 1;
    }

    /** The address by which the other methods know an entry. */
    long at(int ordinal) {
        return records.address(ordinal);
    }

    /** Sets the batch's addresses from its ordinals, and brings those entries into the cache. */
    void fetch(KeyBatch batch) {
        records.addresses(batch.ordinals, batch.size, batch.addresses);
        KeyBatch.load(batch.addresses, Long.BYTES, batch.size, batch.words);
    }

    /** Sets the batch's addresses from its ordinals, and gives their counts. */
    void counts(KeyBatch batch, long[] counts) {
        fetch(batch);
        for (int i = 0; i < batch.size; i++) {
            counts[i] = countOf(batch.addresses[i], batch.words[i]);
        }
    }

    /** The same, and it sets the batch's ids too. */
    void read(KeyBatch batch, long[] counts) {
        counts(batch, counts);
        KeyBatch.load(batch.addresses, 0, batch.size, batch.fingerprints);
        for (int i = 0; i < batch.size; i++) {
            batch.tags[i] = tagOf(batch.fingerprints[i], batch.words[i]);
        }
    }

    /** Before a pass over the entries from this ordinal on. */
    void readSoon(int from) {
        records.readSoon(from);
    }

    static long fingerprint(long entry) {
        return ALL.get(JAVA_LONG_UNALIGNED, entry);
    }

    static int tag(long entry) {
        return tagOf(fingerprint(entry), word(entry));
    }

    /** Whether an entry that has this tag is of this key. Any thread may ask. */
    static boolean holds(long entry, int tag, long fingerprint) {
        if (tag(entry) != tag) {
            throw new DamageException("a count that was paged out is damaged");
        }
        return fingerprint(entry) == fingerprint;
    }

    /** False for an entry that is damaged or of another key. */
    static boolean matches(long entry, int tag, long fingerprint) {
        return ((fingerprint(entry) ^ fingerprint) | (tagOf(fingerprint, word(entry)) ^ tag)) == 0;
    }

    /** The count, or {@link #LARGE} for any from there on. */
    static long smallCount(long entry) {
        return word(entry) & LARGE;
    }

    /** One aligned store, so a reader sees the old entry or the new. */
    static void setSmallCount(long entry, int tag, long fingerprint, long count) {
        ALL.set(JAVA_LONG_UNALIGNED, entry + Long.BYTES, pack(tag, fingerprint, count));
    }

    long count(long entry) {
        return countOf(entry, word(entry));
    }

    void setCount(long entry, int tag, long fingerprint, long count) {
        if (count >= LARGE) {
            largeCounts.put(entry, count);
        }
        setSmallCount(entry, tag, fingerprint, Math.min(count, LARGE));
    }

    /** Must be told of every rise of a count. */
    void noteRise(int ordinal, long delta) {
        sums.add(ordinal, delta);
    }

    /** Throws if this entry's page of the disk is out of date. Returns the first ordinal of the next one. */
    int verifyPageOf(int ordinal) {
        return sums.verifyPageOf(ordinal, size(), each -> count(at(each)));
    }

    /** For a count that was just read to decide a listing. A minute's run checks only those that the minute changed. */
    void requireUpToDate(int ordinal) {
        if (pages.hasFilePages()) {
            verifyPageOf(ordinal);
        }
    }

    /** The {@link KeyId}s of a range of ordinals. */
    ByteWriter ids(int from, int to) {
        ByteWriter out = new ByteWriter(Math.multiplyExact(to - from, KeyId.BYTES));
        long[] words = new long[2 * Math.min(to - from, Records.leftInPage(0))];
        for (int first = from; first < to; ) {
            int count = Math.min(to - first, Records.leftInPage(first));
            MemorySegment.copy(ALL, JAVA_LONG_UNALIGNED, at(first), words, 0, 2 * count);
            writeIds(words, count, out);
            first += count;
        }
        return out;
    }

    private static void writeIds(long[] words, int count, ByteWriter out) {
        int at = out.reserve(count * KeyId.BYTES);
        byte[] bytes = out.array();
        for (int i = 0; i < count; i++) {
            LittleEndian.putInt(bytes, at + i * KeyId.BYTES, tagOf(words[2 * i], words[2 * i + 1]));
            LittleEndian.putLong(bytes, at + i * KeyId.BYTES + Integer.BYTES, words[2 * i]);
        }
    }

    private long countOf(long entry, long word) {
        long count = word & LARGE;
        return count == LARGE ? largeCounts.getOrDefault(entry, LARGE) : count;
    }

    private static int tagOf(long fingerprint, long word) {
        return (int) (word >>> Integer.SIZE) ^ mask(fingerprint, word & LARGE);
    }

    private static long word(long entry) {
        return ALL.get(JAVA_LONG_UNALIGNED, entry + Long.BYTES);
    }

    private static long pack(int tag, long fingerprint, long count) {
        return (long) (tag ^ mask(fingerprint, count)) << Integer.SIZE | count;
    }

    private static int mask(long fingerprint, long count) {
        return (int) (((fingerprint + count) * MIXER) >>> Integer.SIZE);
    }
}
