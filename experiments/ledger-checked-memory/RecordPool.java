package hushcount.server.ledger.table;

import java.util.Arrays;

/**
 * Records of one size, kept dense: freeing one moves the last into its place. All listeners grow through the same sizes
 * as a day goes on, so a free list would strand every size that they have outgrown.
 *
 * <p>A record starts with the address of the one cell that points to it.
 */
final class RecordPool {
    static final int OWNER_BYTES = Integer.BYTES;

    private static final int PAGE_BYTES = 1 << 15;

    /** Pages that pools have emptied, for any pool to take. */
    static final class Pages {
        private final Memory memory;
        private long firstFree;

        Pages(Memory memory) {
            this.memory = memory;
        }

        private long take() {
            if (firstFree == 0) {
                return memory.allocate(PAGE_BYTES);
            }
            long page = firstFree;
            firstFree = memory.getLong(page);
            return page;
        }

        private void giveBack(long page) {
            memory.putLong(page, firstFree);
            firstFree = page;
        }
    }

    private final Memory memory;
    private final Pages source;
    private final int recordBytes;
    private final int perPage;
    private long[] pages = new long[4];
    private int pageCount;
    private int inLastPage;

    RecordPool(Pages source, int recordBytes) {
        this.memory = source.memory;
        this.source = source;
        this.recordBytes = recordBytes;
        this.perPage = PAGE_BYTES / recordBytes;
        this.inLastPage = perPage;
    }

    /** Makes a record, with arbitrary content, and points the cell to it. */
    long allocate(long cell) {
        if (inLastPage == perPage) {
            if (pageCount == pages.length) {
                pages = Arrays.copyOf(pages, 2 * pageCount);
            }
            pages[pageCount++] = source.take();
            inLastPage = 0;
        }
        inLastPage++;
        long record = last();
        memory.putAddress(record, cell);
        memory.putAddress(cell, record);
        return record;
    }

    /** Another record of this pool may move. */
    void free(long record) {
        long last = last();
        if (record != last) {
            memory.copy(last, record, recordBytes);
            memory.putAddress(memory.getAddress(record), record);
        }
        if (--inLastPage == 0) {
            source.giveBack(pages[--pageCount]);
            inLastPage = perPage;
        }
    }

    private long last() {
        return pages[pageCount - 1] + (long) (inLastPage - 1) * recordBytes;
    }
}
