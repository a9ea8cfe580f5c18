package hushcount.server.ledger.table;

import java.util.Arrays;

/**
 * Room for sheets, in pages that each hold one size. A hole is reused while it is still in the cache. But listeners grow
 * through the same sizes as a day goes on, and holes alone would strand every size that they have outgrown. So a size
 * with two pages' worth of holes empties a page into them, and gives it back.
 */
final class SheetPools {
    private static final int LEAST = Integer.getInteger("least", 64);
    private static final int FINE = Integer.getInteger("fine", 256);
    private static final int STEP = Integer.getInteger("step", 64);

    private final Memory memory;
    private final SheetIndex index;
    /** By the units that a sheet needs. */
    private final Pool[] pools = new Pool[Sheet.MOST_BYTES / Memory.UNIT_BYTES + 1];

    @SuppressWarnings("UnusedVariable") // Keeps the JIT from dropping the loads that warm the cache.
    private long touched;

    SheetPools(Memory memory, SheetIndex index) {
        this.memory = memory;
        this.index = index;
        for (int units = 0; units < pools.length; units++) {
            int needed = Math.max(units * Memory.UNIT_BYTES, LEAST);
            int bytes = needed <= FINE ? needed : Math.ceilDiv(needed, STEP) * STEP;
            pools[units] = units > 0 && pools[units - 1].bytes == bytes ? pools[units - 1] : new Pool(bytes);
        }
    }

    /** A sheet of at least this size, of which nothing else is set. */
    long take(int bytes) {
        return pools[(bytes + Memory.UNIT_BYTES - 1) / Memory.UNIT_BYTES].take();
    }

    /** Other sheets may move. All that are in use must be in the index. */
    void giveBack(long sheet) {
        pools[Sheet.bytes(sheet) / Memory.UNIT_BYTES].giveBack(sheet);
    }

    private final class Pool {
        private final int bytes;
        private final int perPage;
        private final long[] holes;
        private int holeCount;
        private long[] pages = new long[4];
        private int pageCount;

        Pool(int bytes) {
            this.bytes = bytes;
            this.perPage = Memory.PAGE_BYTES / bytes;
            this.holes = new long[2 * perPage];
        }

        long take() {
            if (holeCount == 0) {
                addPage();
            }
            long sheet = holes[--holeCount];
            Sheet.setBytes(sheet, bytes);
            return sheet;
        }

        void giveBack(long sheet) {
            Sheet.setBytes(sheet, 0);
            holes[holeCount++] = sheet;
            if (holeCount == holes.length) {
                emptyPage();
            }
        }

        private void addPage() {
            if (pageCount == pages.length) {
                pages = Arrays.copyOf(pages, 2 * pageCount);
            }
            long page = memory.takePage();
            pages[pageCount++] = page;
            for (long sheet = page + (perPage - 1L) * bytes; sheet >= page; sheet -= bytes) {
                Sheet.setBytes(sheet, 0);
                holes[holeCount++] = sheet;
            }
        }

        private void emptyPage() {
            long page = pages[--pageCount];
            long end = page + (long) perPage * bytes;
            int kept = 0;
            for (int hole = 0; hole < holeCount; hole++) {
                if (holes[hole] < page || holes[hole] >= end) {
                    holes[kept++] = holes[hole];
                }
            }
            holeCount = kept;
            long sum = Sheet.touch(page, end);
            for (long sheet = page; sheet < end; sheet += bytes) {
                sum += Memory.getLong(index.home(index.codeOf(sheet)));
            }
            touched = sum;
            for (long sheet = page; sheet < end; sheet += bytes) {
                if (Sheet.bytes(sheet) != 0) {
                    long hole = holes[--holeCount];
                    Memory.copy(sheet, hole, bytes);
                    index.point(index.find(Sheet.hash(sheet), Sheet.tag(sheet), Sheet.part(sheet)), hole);
                }
            }
            memory.giveBack(page);
        }
    }
}
