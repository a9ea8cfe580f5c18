package hushcount.server.counter.tally;

import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.ScratchFile;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * The sum of the counts on each disk page of {@link Entries}. A page that the disk failed to take comes back as it was
 * earlier, with every entry sound in itself. Counts only grow, so its sum is then too low.
 */
final class CountSums {
    private static final int PER_PAGE = ScratchFile.PIECE_BYTES / Records.BYTES;
    private static final int PAGE_BITS = Integer.numberOfTrailingZeros(PER_PAGE);

    private long[] sums = new long[1];

    /** Earlier entries are in memory, and need no sums. */
    private int firstOnDisk = Integer.MAX_VALUE;

    /** No entry from that ordinal on may exist yet. */
    void coverFrom(int ordinal) {
        firstOnDisk = Math.min(firstOnDisk, ordinal);
    }

    void makeRoomFor(int entries) {
        if (entries >>> PAGE_BITS >= sums.length) {
            sums = Arrays.copyOf(sums, 2 * (entries >>> PAGE_BITS) + 1);
        }
    }

    void add(int ordinal, long delta) {
        if (ordinal >= firstOnDisk) {
            sums[ordinal >>> PAGE_BITS] += delta;
        }
    }

    /** Checks the page that holds an ordinal, and returns the first ordinal after it. */
    int verifyPageOf(int ordinal, int entries, IntToLongFunction counts) {
        int first = ordinal & -PER_PAGE;
        if (first < firstOnDisk) {
            return firstOnDisk;
        }
        long sum = 0;
        for (int each = first; each < Math.min(entries, first + PER_PAGE); each++) {
            sum += counts.applyAsLong(each);
        }
        if (sum != sums[ordinal >>> PAGE_BITS]) {
            throw new DamageException("a count that was paged out is damaged or out of date");
        }
        return first + PER_PAGE;
    }
}
