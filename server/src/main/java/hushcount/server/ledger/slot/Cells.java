package hushcount.server.ledger.slot;

import hushcount.server.store.RawMemory;

/**
 * Hash tables of 8-byte cells with linear probing, as a slot has for its listeners and for each account's plays. A table has
 * 2<sup>size bits</sup> cells. An empty cell is 0, and a full one has its hash in its high bits, so a table grows without
 * reading anything else.
 */
final class Cells {
    private Cells() {}

    static long bytes(int sizeBits) {
        return (long) Long.BYTES << sizeBits;
    }

    /** Three in four. At least one cell stays empty, which ends every search. */
    static int mostInUse(int sizeBits) {
        return (int) ((3L << sizeBits) >>> 2);
    }

    /** Of the smallest table that takes so many. */
    static int sizeBitsFor(int cells) {
        int sizeBits = Integer.SIZE - Integer.numberOfLeadingZeros(cells);
        return cells > mostInUse(sizeBits) ? sizeBits + 1 : sizeBits;
    }

    /** The offset at which a search starts. */
    static long home(long hash, int sizeBits) {
        return (((hash >>> Integer.SIZE) << sizeBits) >>> Integer.SIZE) * Long.BYTES;
    }

    static long after(long offset, int cells, int sizeBits) {
        return (offset + (long) Long.BYTES * cells) & (bytes(sizeBits) - 1);
    }

    /**
     * Moves all cells into a larger, empty table, and leaves zeros behind.
     *
     * @param hashMask the bits of a cell that its home goes by
     */
    static void move(long from, int fromBits, long to, int toBits, long hashMask) {
        for (long at = from, end = from + bytes(fromBits); at != end; at += Long.BYTES) {
            long cell = RawMemory.getLong(at);
            if (cell != 0) {
                long offset = home(cell & hashMask, toBits);
                while (RawMemory.getLong(to + offset) != 0) {
                    offset = after(offset, 1, toBits);
                }
                RawMemory.putLong(to + offset, cell);
                RawMemory.putLong(at, 0);
            }
        }
    }
}
