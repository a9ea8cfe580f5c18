package hushcount.server.ledger.table;

import static hushcount.server.ledger.table.PagePool.PAGE_BITS;
import static hushcount.server.ledger.table.PagePool.PAGE_BYTES;

import hushcount.wire.ByteReader;
import java.util.Arrays;

/** An array of equal units that grows at its end, in pages. Units refer to each other by number, never by address. */
final class Region {
    private static final int RECIPROCAL_BITS = 40;

    final PagePool pool;
    private final int unitBytes;
    private final int perPage;
    private final long reciprocal;
    /** Each page's address without its low bits, since this array should stay in the cache. */
    private int[] addresses = {};

    private int[] numbers = {};
    private int pages;
    private int size;

    Region(PagePool pool, int unitBytes) {
        this.pool = pool;
        this.unitBytes = unitBytes;
        this.perPage = PAGE_BYTES / unitBytes;
        this.reciprocal = Math.ceilDiv(1L << RECIPROCAL_BITS, perPage);
    }

    /** In units. */
    int size() {
        return size;
    }

    int pages() {
        return pages;
    }

    long address(int unit) {
        int page = (int) ((unit * reciprocal) >>> RECIPROCAL_BITS);
        return pageAddress(page) + (unit - page * perPage) * (long) unitBytes;
    }

    /** Appends units of zeros, and returns the number of the first. */
    int add(int units) {
        int first = size;
        size = Math.addExact(size, units);
        while (pages * perPage < size) {
            addPage();
        }
        return first;
    }

    private void addPage() {
        if (pages == addresses.length) {
            addresses = Arrays.copyOf(addresses, 2 * pages + 4);
            numbers = Arrays.copyOf(numbers, addresses.length);
        }
        moved(pages, pool.take(this, pages));
        pages++;
    }

    void moved(int page, int number) {
        numbers[page] = number;
        addresses[page] = (int) (pool.address(number) >>> PAGE_BITS);
    }

    long pageAddress(int page) {
        return Integer.toUnsignedLong(addresses[page]) << PAGE_BITS;
    }

    int bytesInPage(int page) {
        return Math.min(perPage, size - page * perPage) * unitBytes;
    }

    /** Appends what one page of a region like this held. */
    void load(ByteReader in, int bytes) {
        Memory.copyFrom(in, address(add(bytes / unitBytes)), bytes);
    }

    /** Gives back all pages. */
    void clear() {
        while (pages > 0) {
            pool.giveBack(numbers[--pages]);
        }
        addresses = new int[0];
        size = 0;
    }
}
