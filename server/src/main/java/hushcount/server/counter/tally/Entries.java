package hushcount.server.counter.tally;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import hushcount.server.store.GrowingMemory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;

/**
 * An array of pairs of longs, a value and a fingerprint, off the heap. It grows a page at a time, so it is never copied.
 * Pages are kept as bare addresses, since a segment for each would be one more cache miss for every read.
 */
final class Entries implements AutoCloseable {
    @SuppressWarnings("restricted")
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final int PAGE_BITS = 11;
    private static final int PAGE_ENTRIES = 1 << PAGE_BITS;
    private static final int ENTRY_BYTES = 2 * Long.BYTES;

    private final GrowingMemory source = new GrowingMemory(PAGE_ENTRIES * ENTRY_BYTES);
    private long[] pages = new long[4];
    private int size;

    long get(int index) {
        return ALL.get(JAVA_LONG_UNALIGNED, address(index));
    }

    void set(int index, long value) {
        ALL.set(JAVA_LONG_UNALIGNED, address(index), value);
    }

    long fingerprint(int index) {
        return ALL.get(JAVA_LONG_UNALIGNED, address(index) + Long.BYTES);
    }

    void append(long value, long fingerprint) {
        if (size % PAGE_ENTRIES == 0) {
            int page = size >>> PAGE_BITS;
            if (page == pages.length) {
                pages = Arrays.copyOf(pages, 2 * page);
            }
            pages[page] = source.take().address();
        }
        set(size++, value);
        ALL.set(JAVA_LONG_UNALIGNED, address(size - 1) + Long.BYTES, fingerprint);
    }

    long bytes() {
        return source.bytes();
    }

    /** Every later use throws. */
    @Override
    public void close() {
        size = 0;
        source.close();
    }

    private long address(int index) {
        return pages[Objects.checkIndex(index, size) >>> PAGE_BITS] + (long) (index & PAGE_ENTRIES - 1) * ENTRY_BYTES;
    }
}
