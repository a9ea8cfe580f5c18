package hushcount.server.counter.tally;

import static hushcount.server.store.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.KeyId;
import hushcount.server.counter.file.Pages;
import hushcount.server.counter.file.ScratchFile;
import java.util.HashMap;
import java.util.Map;

/**
 * The fingerprints of a range of ordinals, in a scratch file of buckets. A key's tag alone picks its bucket, which is one
 * page of the disk and is always read whole. It is filled once, and then any thread may read it.
 */
final class IdFile implements AutoCloseable {
    // A record: the fingerprint | the ordinal.
    private static final int RECORD_BYTES = Long.BYTES + Integer.BYTES;
    private static final int MOST_RECORDS = ScratchFile.PIECE_BYTES / RECORD_BYTES;

    /** Then one key in 5,000 finds its bucket full. */
    private static final int MEAN_RECORDS = 300;

    private final ScratchFile file;
    private final long address;
    private final short[] sizes;

    /** Of each bucket's records. They stay in memory, so that damage cannot make a key look absent. */
    private final long[] checksums;

    private final Map<Integer, Long> overflow = new HashMap<>();

    IdFile(Pages.Lease pages, int keys) {
        int buckets = Math.ceilDiv(keys, MEAN_RECORDS);
        sizes = new short[buckets];
        checksums = new long[buckets];
        file = pages.scratchFile((long) buckets * ScratchFile.PIECE_BYTES);
        address = file.memory().address();
    }

    void add(int ordinal, int tag, long fingerprint) {
        int bucket = bucket(tag);
        if (sizes[bucket] == MOST_RECORDS) {
            overflow.put(ordinal, fingerprint);
            return;
        }
        long record = record(bucket, sizes[bucket]++);
        ALL.set(JAVA_LONG_UNALIGNED, record, fingerprint);
        ALL.set(JAVA_INT_UNALIGNED, record + Long.BYTES, ordinal);
        checksums[bucket] += checksum(ordinal, fingerprint);
    }

    /** Whether this ordinal, whose slot has the key's tag, is here and is the key's. Any number costs the same read. */
    boolean holds(int ordinal, KeyId key) {
        int bucket = bucket(key.tag());
        boolean found = Long.valueOf(key.fingerprint()).equals(overflow.get(ordinal));
        long sum = 0;
        for (int i = 0; i < MOST_RECORDS; i++) {
            long fingerprint = ALL.get(JAVA_LONG_UNALIGNED, record(bucket, i));
            int filed = ALL.get(JAVA_INT_UNALIGNED, record(bucket, i) + Long.BYTES);
            sum += checksum(filed, fingerprint);
            found |= ((fingerprint ^ key.fingerprint()) | (filed ^ ordinal)) == 0;
        }
        if (sum != checksums[bucket]) {
            throw new DamageException("a key that was paged out is damaged");
        }
        return found;
    }

    long bytes() {
        return file.memory().byteSize();
    }

    @Override
    public void close() {
        file.close();
    }

    private int bucket(int tag) {
        return (int) ((Integer.toUnsignedLong(tag) * sizes.length) >>> Integer.SIZE);
    }

    private long record(int bucket, int index) {
        return address + (long) bucket * ScratchFile.PIECE_BYTES + (long) index * RECORD_BYTES;
    }

    /** 0 for a blank record. */
    static long checksum(int number, long fingerprint) {
        long mixed = fingerprint + number * 0x9e37_79b9_7f4a_7c15L;
        return (mixed ^ mixed >>> Integer.SIZE) * 0xd6e8_feb8_6659_fd93L;
    }
}
