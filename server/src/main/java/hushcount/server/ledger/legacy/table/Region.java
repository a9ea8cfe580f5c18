package hushcount.server.ledger.legacy.table;

import static hushcount.server.ledger.legacy.table.PagePool.PAGE_BITS;
import static hushcount.server.ledger.legacy.table.PagePool.PAGE_BYTES;

import hushcount.server.store.RawMemory;
import hushcount.wire.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An array of equal units that grows at its end, in pages. Units refer to each other by number, never by address. */
final class Region {
    final PagePool pool;
    private final int unitBits;
    private final int perPage;
    /** Each page's address without its low bits, since this array should stay in the cache. */
    private int[] addresses = {};

    private int[] numbers = {};
    private int pages;
    private int size;
    private @Nullable PageDirectory directory;
    private int place;

    /** @param unitBytes a power of two */
    Region(PagePool pool, int unitBytes) {
        this.pool = pool;
        this.unitBits = Integer.numberOfTrailingZeros(unitBytes);
        this.perPage = PAGE_BYTES / unitBytes;
    }

    /** In units. */
    int size() {
        return size;
    }

    int pages() {
        return pages;
    }

    long address(int unit) {
        return at((long) unit << unitBits);
    }

    /** By bytes from the start. */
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

    /** Like {@link #add}, for units that must lie side by side. */
    int addInOnePage(int units) {
        int left = pages * perPage - size;
        size += left < units ? left : 0;
        return add(units);
    }

    private void addPage() {
        if (pages == addresses.length) {
            addresses = Arrays.copyOf(addresses, 2 * pages + 4);
            numbers = Arrays.copyOf(numbers, addresses.length);
        }
        int page = pages++;
        moved(page, pool.take(this, page));
    }

    void moved(int page, int number) {
        numbers[page] = number;
        addresses[page] = (int) (pool.address(number) >>> PAGE_BITS);
        if (directory != null) {
            directory.set(place, page, addresses[page], pages);
        }
    }

    /** Enters the pages in a directory, now and as they change. */
    void listIn(PageDirectory newDirectory, int slotsPlace) {
        directory = newDirectory;
        place = slotsPlace;
        for (int page = 0; page < pages; page++) {
            moved(page, numbers[page]);
        }
    }

    long pageAddress(int page) {
        return Integer.toUnsignedLong(addresses[page]) << PAGE_BITS;
    }

    int bytesInPage(int page) {
        return Math.min(perPage, size - page * perPage) << unitBits;
    }

    /** Appends what one page of a region like this held. */
    void load(ByteReader in, int bytes) {
        RawMemory.copyFrom(in, address(add(bytes >>> unitBits)), bytes);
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
