package hushcount.server.ledger.slot;

import hushcount.server.store.RawMemory;

/**
 * Finds and adds the heads of a region. Its index is a table of {@link Cells}, each with 32 bits of a listener's salted hash above
 * the head's <i>number</i>, which is its offset in the region in eights of bytes.
 */
final class Listeners {
    /** The number of a head that is all zeros, and so reads as a listener without any play. */
    static final int ABSENT = 0;

    static final int MOST_LINES_OF_HEAD = HeadLayout.MOST_HEAD_BYTES / RawMemory.LINE_BYTES + 1;

    private static final long HASH_MASK = -1L << Integer.SIZE;
    private static final int LEAST_ROOM = 12;
    /** Nearly every search ends within so many cells of its home. */
    private static final int REACH = 3;

    private Listeners() {}

    /** Gives the region an empty index, with room for some more than so many listeners. The region may move. */
    static void beginIndex(Region region, int listeners) {
        region.indexBits = Cells.sizeBitsFor(Math.max(LEAST_ROOM, listeners + listeners / 4));
        region.makeRoom(Cells.bytes(region.indexBits));
        region.index = region.allocateCells(region.indexBits);
    }

    static long indexHash(Region region, long hash, int tag) {
        return Hashing.mix(hash ^ region.salt, tag) & HASH_MASK;
    }

    /** Lists the lines that a search will read. */
    static void listIndex(Region region, long indexHash, Lines lines) {
        long home = Cells.home(indexHash, region.indexBits);
        lines.add(region.index + home, region.index + Cells.after(home, REACH, region.indexBits));
    }

    /** The same for a head. */
    static void listHead(long head, int headBytes, Lines lines) {
        lines.add(head, head + headBytes - 1);
        for (int at = RawMemory.LINE_BYTES; at < headBytes; at += RawMemory.LINE_BYTES) {
            lines.add(head + at);
        }
    }

    /** The likely number of a listener, or {@link #ABSENT}. It reads no head, so only {@link #find} is sure. */
    static int guess(Region region, long indexHash) {
        for (long at = Cells.home(indexHash, region.indexBits); ; at = Cells.after(at, 1, region.indexBits)) {
            long cell = RawMemory.getLong(region.index + at);
            if ((cell & HASH_MASK) == indexHash || cell == 0) {
                return (int) cell;
            }
        }
    }

    /**
     * The listener's number, or {@link #ABSENT}.
     *
     * @param guess that of any head in this region. The right one spares the search.
     */
    static int find(Region region, long hash, int tag, int guess) {
        return guess != ABSENT && HeadLayout.is(region.head(guess), hash, tag) ? guess : search(region, hash, tag);
    }

    private static int search(Region region, long hash, int tag) {
        long indexHash = indexHash(region, hash, tag);
        for (long at = Cells.home(indexHash, region.indexBits); ; at = Cells.after(at, 1, region.indexBits)) {
            long cell = RawMemory.getLong(region.index + at);
            if (cell == 0 || ((cell & HASH_MASK) == indexHash && HeadLayout.is(region.head((int) cell), hash, tag))) {
                return (int) cell;
            }
        }
    }

    /** Adds a listener who is absent, and returns the address of its head. */
    static long add(Region region, long hash, int tag, long mainPlay) {
        if (region.listeners == 0) {
            region.salt = mainPlay;
        }
        long head = region.allocate(region.layout.headBytes);
        HeadLayout.name(head, hash, tag);
        index(region, head);
        return head;
    }

    static void index(Region region, long head) {
        long indexHash = indexHash(region, HeadLayout.hash(head), HeadLayout.tag(head));
        long at = Cells.home(indexHash, region.indexBits);
        while (RawMemory.getLong(region.index + at) != 0) {
            at = Cells.after(at, 1, region.indexBits);
        }
        RawMemory.putLong(region.index + at, indexHash | region.numberOf(head));
        if (++region.listeners > Cells.mostInUse(region.indexBits)) {
            long larger = region.allocateCells(region.indexBits + 1);
            Cells.move(region.index, region.indexBits, larger, region.indexBits + 1, HASH_MASK);
            region.freeCells(region.index, region.indexBits++);
            region.index = larger;
        }
    }
}
