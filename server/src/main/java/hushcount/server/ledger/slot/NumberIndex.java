package hushcount.server.ledger.slot;

import java.util.function.IntToLongFunction;

/**
 * A hash table of record numbers, with linear probing. A cell is an {@code int}: 0 if it is empty, and otherwise the
 * number plus 1 in its low bits, under as many bits of the record's hash as fit. The caller compares the records.
 */
final class NumberIndex {
    /** At the table's fullest, about nine records in ten lie within so many cells of their home. */
    private static final int GUESSED_CELLS = 4;

    private static final int SIGN = Integer.SIZE - 1;
    private static final int BLOCK = 256;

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

    /**
     * The likely number of a record with this hash: a number below the bound, or -1. It may be another record's. It takes
     * a branch that is hard to predict only if the first cells are all taken by others.
     */
    int guess(long hash, int bound) {
        long first = home(hash);
        int found = 0;
        int anyEmpty = 0;
        if (first + Integer.BYTES * GUESSED_CELLS <= end) {
            for (int cell = 0; cell < GUESSED_CELLS; cell++) {
                int entry = Memory.getInt(first + (long) Integer.BYTES * cell);
                int difference = ((entry ^ (int) hash) & ~numberMask) >>> 1;
                found |= entry & (((difference - 1) & ((found & numberMask) - 1)) >> SIGN);
                anyEmpty |= ((entry & numberMask) - 1) >> SIGN;
            }
        }
        if ((found | anyEmpty) == 0) {
            found = Memory.getInt(seek(first, hash));
        }
        return Math.min(found & numberMask, bound) - 1;
    }

    /** Adds the records with the numbers from the first up to the end, and fetches their cells in blocks. */
    void addAll(int first, int endNumber, IntToLongFunction hashOf) {
        long[] hashes = new long[Math.min(BLOCK, endNumber - first)];
        Lines lines = new Lines(hashes.length);
        for (int from = first; from < endNumber; from += BLOCK) {
            int count = Math.min(BLOCK, endNumber - from);
            for (int at = 0; at < count; at++) {
                hashes[at] = hashOf.applyAsLong(from + at);
                lines.add(home(hashes[at]));
            }
            lines.fetch();
            for (int at = 0; at < count; at++) {
                add(hashes[at], from + at);
            }
        }
    }

    void add(long hash, int number) {
        long cell = home(hash);
        while (Memory.getInt(cell) != 0) {
            cell = next(cell);
        }
        Memory.putInt(cell, ((int) hash & ~numberMask) | (number + 1));
    }
}
