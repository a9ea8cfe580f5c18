package hushcount.server.ledger.legacy.table;

import static hushcount.server.ledger.legacy.table.PagePool.PAGE_BITS;
import static hushcount.server.ledger.legacy.table.PagePool.PAGE_BYTES;

import java.util.Arrays;

/**
 * The pages of one {@link Region} of each slot, in one array that the regions keep up to date. Going through a slot to its
 * region takes four more loads, which mostly miss the nearest cache.
 */
final class PageDirectory {
    /** By page, and then by the slot's place. */
    private int[] addresses = {};

    private final int[] pageCounts;

    PageDirectory(int slots) {
        pageCounts = new int[slots];
    }

    /** As {@link Region#at} does. */
    long at(int place, long offset) {
        int page = addresses[(int) (offset >>> PAGE_BITS) * pageCounts.length + place];
        return Integer.toUnsignedLong(page) << PAGE_BITS | (offset & (PAGE_BYTES - 1));
    }

    long bytes(int place) {
        return (long) pageCounts[place] << PAGE_BITS;
    }

    /** @param address without its low bits */
    void set(int place, int page, int address, int pageCount) {
        if (addresses.length <= page * pageCounts.length) {
            addresses = Arrays.copyOf(addresses, 2 * (page + 1) * pageCounts.length);
        }
        addresses[page * pageCounts.length + place] = address;
        pageCounts[place] = pageCount;
    }
}
