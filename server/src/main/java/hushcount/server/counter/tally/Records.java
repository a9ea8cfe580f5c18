package hushcount.server.counter.tally;

import hushcount.server.counter.file.Pages;
import hushcount.server.store.MappedFiles;
import hushcount.server.store.NativeMemory;
import hushcount.server.store.RawMemory;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongSupplier;

/** An array of 16-byte records off the heap. It grows a page at a time, so it is never copied. */
final class Records {
    static final int BYTES = 16;

    private static final int PER_PAGE = Pages.BYTES / BYTES;
    private static final int PAGE_BITS = Integer.numberOfTrailingZeros(PER_PAGE);

    private final LongSupplier source;
    private volatile long[] pages = new long[1];
    private int pageCount;
    private int size;

    Records(LongSupplier source) {
        this.source = source;
    }

    int size() {
        return size;
    }

    int capacity() {
        return pageCount * PER_PAGE;
    }

    /** Takes the pages for so many more records. It is apart so that loops which append are compiled without it. */
    void reserve(int more) {
        while (size + more > capacity()) {
            long[] known = pageCount < pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount);
            known[pageCount] = source.getAsLong();
            pageCount++;
            pages = known;
        }
    }

    /** Returns the new record's address. */
    long append() {
        reserve(1);
        return appendReserved();
    }

    long appendReserved() {
        return address(pages, size++);
    }

    /** How many records lie side by side from this one on. */
    static int leftInPage(int index) {
        return PER_PAGE - index % PER_PAGE;
    }

    void appendCopyOf(long record) {
        RawMemory.copy(record, append(), BYTES);
    }

    /** The last record takes its place. */
    void remove(long record) {
        RawMemory.copy(address(size - 1), record, BYTES);
        size--;
    }

    /** Another thread may ask for a record that it knows to exist. */
    long address(int index) {
        return address(pages, Objects.checkIndex(index, size));
    }

    /** The same for many records, which must exist. */
    void addresses(int[] indexes, int count, long[] out) {
        long[] known = pages;
        for (int i = 0; i < count; i++) {
            out[i] = address(known, indexes[i]);
        }
    }

    /** Has the system start to read the records from this one on, if they are paged out. */
    void readSoon(int from) {
        for (int page = from / PER_PAGE; page < Math.ceilDiv(size, PER_PAGE); page++) {
            MappedFiles.readSoon(NativeMemory.ALL.asSlice(pages[page], Pages.BYTES));
        }
    }

    private static long address(long[] pages, int index) {
        return pages[index >>> PAGE_BITS] + (long) (index & (PER_PAGE - 1)) * BYTES;
    }
}
