package hushcount.server.ledger.slot;

/**
 * A hash table of record numbers, with linear probing. A cell is an {@code int}: 0 if it is empty, and otherwise the
 * number plus 1 in its low bits, under as many bits of the record's hash as fit. The caller compares the records.
 */
final class NumberIndex {
    private long start;
    private long end;
    private int cells;
    private int numberMask;

    /** The table is at most two thirds full. */
    static long bytesFor(int records) {
        return Memory.roundUp(Integer.BYTES * (records + records / 2 + 1L), Memory.LINE_BYTES);
    }

    /** Says where the table lies, and leaves that memory as it is. */
    void place(long address, int records) {
        start = address;
        end = address + bytesFor(records);
        cells = Math.toIntExact((end - start) / Integer.BYTES);
        numberMask = -1 >>> Integer.numberOfLeadingZeros(records | 1);
    }

    long end() {
        return end;
    }

    void clear() {
        Memory.clear(start, end - start);
    }

    /** The address of the cell at which a search starts. */
    long home(long hash) {
        return start + (long) Integer.BYTES * Hashing.below(hash, cells);
    }

    long next(long cell) {
        return cell + Integer.BYTES == end ? start : cell + Integer.BYTES;
    }

    /** The first cell from this one on that is empty, or may hold a record with this hash. */
    long seek(long cell, long hash) {
        long at = cell;
        for (int entry; (entry = Memory.getInt(at)) != 0 && ((entry ^ (int) hash) & ~numberMask) != 0; ) {
            at = next(at);
        }
        return at;
    }

    /** The number in a cell, or -1 if it is empty. */
    int number(long cell) {
        return (Memory.getInt(cell) & numberMask) - 1;
    }

    void add(long hash, int number) {
        long cell = home(hash);
        while (Memory.getInt(cell) != 0) {
            cell = next(cell);
        }
        Memory.putInt(cell, ((int) hash & ~numberMask) | (number + 1));
    }
}
