package hushcount.server.ledger.table;

import java.util.Arrays;

/**
 * Room for sheets, in pages that each hold one size. A hole is reused while it is still in the cache. But listeners grow
 * through the same sizes as a day goes on, and holes alone would strand every size that they have outgrown. So a size
 * with two pages' worth of holes empties a page into them, and gives it back.
 */
final class SheetPools {
    // Sizes go up by a unit at first, where free space weighs most, and then by a cache line.
    private static final int LEAST = Sheet.HEAD_BYTES + Sheet.GROUP_BYTES;
    private static final int MOST_IN_UNITS = 256;
    private static final int STEP = Memory.LINE_BYTES;

    private final Memory memory;
    private final SheetIndex index;
    /** By the units that a sheet needs. */
    private final Pool[] pools = new Pool
            [Math.ceilDiv(Sheet.bytesFor(Sheet.EVENTS, Sheet.MOST_EVENTS), STEP) * STEP / Memory.UNIT_BYTES + 1];

    @SuppressWarnings("UnusedVariable") // Keeps the JIT from dropping the loads that warm the cache.
    private long touched;

    SheetPools(Memory memory, SheetIndex index) {
        this.memory = memory;
        this.index = index;
        for (int units = 0; units < pools.length; units++) {
            int needed = Math.max(units * Memory.UNIT_BYTES, LEAST);
            int step = needed <= MOST_IN_UNITS ? Memory.UNIT_BYTES : STEP;
            int bytes = Math.ceilDiv(needed, step) * step;
            pools[units] = units > 0 && pools[units - 1].bytes == bytes ? pools[units - 1] : new Pool(bytes);
        }
    }

    /** A sheet of at least this size, of which nothing else is set. */
    long take(int bytes) {
        return poolFor(bytes).take();
    }

    private Pool poolFor(int bytes) {
        return pools[(bytes + Memory.UNIT_BYTES - 1) / Memory.UNIT_BYTES];
    }

    /** The sheet in a slot, moved to a larger one if it has no room for another entry. Other sheets may move too. */
    long withRoom(long slot, int kind) {
        long sheet = index.sheetAt(slot);
        return Sheet.isFull(sheet, kind) ? move(slot, Sheet.bytes(sheet) + 1) : sheet;
    }

    /** Moves a slot's sheet to one of this size, which leaves it a unit to spare. Other sheets may move too. */
    long move(long slot, int bytes) {
        long old = index.sheetAt(slot);
        Pool pool = poolFor(bytes);
        long sheet = pool.take();
        Sheet.copy(old, sheet, pool.bytes);
        index.point(slot, sheet);
        giveBack(old);
        return sheet;
    }

    /** Other sheets of its size may move. All that are in use must be in the index. */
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
            // The prefetcher reads a line past each head, which must not leave the page.
            this.perPage = (Memory.PAGE_BYTES - 1) / bytes;
            this.holes = new long[2 * perPage];
        }

        long take() {
            if (holeCount == 0) {
                addPage();
            }
            long sheet = holes[--holeCount];
            Sheet.reset(sheet, bytes);
            return sheet;
        }

        void giveBack(long sheet) {
            Sheet.reset(sheet, 0);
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
                Sheet.reset(sheet, 0);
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
            long sum = Memory.touch(page, end);
            for (long sheet = page; sheet < end; sheet += bytes) {
                sum += Memory.getLong(index.home(index.codeOf(sheet)), 0);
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
