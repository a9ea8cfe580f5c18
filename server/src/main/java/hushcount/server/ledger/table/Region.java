package hushcount.server.ledger.table;

import static hushcount.server.ledger.table.PagePool.PAGE_BITS;
import static hushcount.server.ledger.table.PagePool.PAGE_BYTES;

import hushcount.wire.ByteReader;
import java.util.Arrays;

/** An array of equal units that grows at its end, in pages. Units refer to each other by number, never by address. */
final class Region {
    private static final int RECIPROCAL_BITS = 40;
    private static final int MOST_FORESEEN = 64;

    final PagePool pool;
    private final int unitBytes;
    private final int perPage;
    private final long reciprocal;
    /** Each page's address without its low bits, since this array should stay in the cache. */
    private int[] addresses = {};

    private int[] numbers = {};
    private int pages;
    private int size;
    private int foreseen;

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

    /** A quicker {@link #address}, by bytes from the start, if the size of a unit is a power of two. */
    long at(long offset) {
        return pageAddress((int) (offset >>> PAGE_BITS)) | (offset & (PAGE_BYTES - 1));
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

    /** Where one of the next units will probably lie, and a further one with each call. It is always safe to read. */
    long upcoming() {
        foreseen = foreseen < size || foreseen > size + MOST_FORESEEN ? size : foreseen + 1;
        return foreseen < pages * perPage ? address(foreseen) : pool.address(0);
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
