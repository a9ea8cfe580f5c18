package hushcount.server.ledger.table;

import java.util.Arrays;

/**
 * Records of one size, kept dense. All listeners grow through the same sizes as a day goes on, so a free list would
 * strand every size that they have outgrown. Only a few holes are kept for reuse, being still in the cache; beyond
 * those, the last record moves into the hole.
 *
 * <p>A record starts with the address of the one cell that points to it, and a hole with 0.
 */
final class RecordPool {
    static final int OWNER_BYTES = Integer.BYTES;

    private static final int PAGE_BYTES = 1 << 15;
    private static final int MOST_HOLES = 32;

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
            firstFree = Memory.getLong(page);
            return page;
        }

        private void giveBack(long page) {
            Memory.putLong(page, firstFree);
            firstFree = page;
        }
    }

    private final Memory memory;
    private final Pages source;
    private final int recordBytes;
    private final int perPage;
    private final long[] holes = new long[MOST_HOLES];
    private int holeCount;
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
        long record = holeCount > 0 ? holes[--holeCount] : append();
        memory.putAddress(record, cell);
        memory.putAddress(cell, record);
        return record;
    }

    /** Another record of this pool may move. */
    void free(long record) {
        if (holeCount < MOST_HOLES) {
            Memory.putInt(record, 0);
            holes[holeCount++] = record;
            return;
        }
        long last = last();
        if (Memory.getInt(last) == 0) {
            Memory.putInt(record, 0);
            holes[indexOfHole(last)] = record;
        } else if (record != last) {
            Memory.copy(last, record, recordBytes);
            memory.putAddress(memory.getAddress(record), record);
        }
        if (--inLastPage == 0) {
            source.giveBack(pages[--pageCount]);
            inLastPage = perPage;
        }
    }

    private long append() {
        if (inLastPage == perPage) {
            if (pageCount == pages.length) {
                pages = Arrays.copyOf(pages, 2 * pageCount);
            }
            pages[pageCount++] = source.take();
            inLastPage = 0;
        }
        inLastPage++;
        return last();
    }

    private int indexOfHole(long record) {
        int index = 0;
        while (holes[index] != record) {
            index++;
        }
        return index;
    }

    private long last() {
        return pages[pageCount - 1] + (long) (inLastPage - 1) * recordBytes;
    }
}
