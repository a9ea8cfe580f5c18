package hushcount.server.counter.tally;

import static hushcount.server.store.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.KeyId;
import hushcount.server.counter.file.Pages;
import hushcount.wire.ByteWriter;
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
    private static final long LARGE = 0xffff_ffffL;
    private static final long MIXER = 0x9e37_79b9_7f4a_7c15L;

    private final Records records;
    private final Map<Long, Long> largeCounts = new HashMap<>();

    Entries(Pages.Lease pages) {
        records = new Records(pages::pageable);
    }

    int size() {
        return records.size();
    }

    /** Returns the ordinal of a new entry, with a count of 0. */
    int append(int tag, long fingerprint) {
        long address = records.append();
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
        batch.warm();
    }

    /** Before a pass over the entries from this ordinal on. */
    void readSoon(int from) {
        records.readSoon(from);
    }

    static long fingerprint(long entry) {
        return ALL.get(JAVA_LONG_UNALIGNED, entry);
    }

    static int tag(long entry) {
        long word = word(entry);
        return (int) (word >>> Integer.SIZE) ^ mask(fingerprint(entry), word & LARGE);
    }

    /** Whether an entry that has this tag is of this key. Any thread may ask. */
    static boolean holds(long entry, int tag, long fingerprint) {
        if (tag(entry) != tag) {
            throw new DamageException("a count that was paged out is damaged");
        }
        return fingerprint(entry) == fingerprint;
    }

    long count(long entry) {
        long count = word(entry) & LARGE;
        return count == LARGE ? largeCounts.getOrDefault(entry, LARGE) : count;
    }

    /** One aligned store, so a reader sees the old entry or the new. */
    void setCount(long entry, int tag, long fingerprint, long count) {
        long kept = count;
        if (count >= LARGE) {
            largeCounts.put(entry, count);
            kept = LARGE;
        }
        ALL.set(JAVA_LONG_UNALIGNED, entry + Long.BYTES, pack(tag, fingerprint, kept));
    }

    /** The {@link KeyId}s of a range of ordinals. */
    ByteWriter ids(int from, int to) {
        ByteWriter out = new ByteWriter(Math.multiplyExact(to - from, KeyId.BYTES));
        for (int ordinal = from; ordinal < to; ordinal++) {
            long entry = at(ordinal);
            out.writeInt(tag(entry)).writeLong(fingerprint(entry));
        }
        return out;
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
