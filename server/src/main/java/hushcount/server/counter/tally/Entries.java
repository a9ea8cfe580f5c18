package hushcount.server.counter.tally;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import hushcount.server.store.GrowingMemory;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** An array of longs off the heap that grows a page at a time, so it is never copied and has no room to spare. */
final class Entries implements AutoCloseable {
    private static final int PAGE_BITS = 12;
    private static final int PAGE_ENTRIES = 1 << PAGE_BITS;

    private final GrowingMemory source = new GrowingMemory(PAGE_ENTRIES * Long.BYTES);
    private MemorySegment[] pages = new MemorySegment[4];
    private int pageCount;

    long get(int index) {
        return pages[index >>> PAGE_BITS].getAtIndex(JAVA_LONG, index & (PAGE_ENTRIES - 1));
    }

    void set(int index, long value) {
        pages[index >>> PAGE_BITS].setAtIndex(JAVA_LONG, index & (PAGE_ENTRIES - 1), value);
    }

    /** Sets the entry after the last. */
    void append(int index, long value) {
        if (index >>> PAGE_BITS == pageCount) {
            if (pageCount == pages.length) {
                pages = Arrays.copyOf(pages, 2 * pageCount);
            }
            pages[pageCount] = source.take();
            pageCount++;
        }
        set(index, value);
    }

    long bytes() {
        return source.bytes();
    }

    @Override
    public void close() {
        source.close();
    }
}
