package hushcount.server.ledger.slot;

import hushcount.server.store.HugePages;
import hushcount.server.store.RawMemory;
import java.lang.foreign.MemorySegment;

/**
 * An open slot's memory.
 *
 * <pre>
 * a head of zeros | the image's records | the image's id filter | all that has been allocated since
 * </pre>
 *
 * New heads, tables and layers of the filter are taken from address space that is reserved behind the image, and takes no memory
 * until it is used. A table that has been outgrown serves the next account that needs one of its size. Nothing else is freed,
 * since each checkpoint leads to a new region.
 */
final class Region implements AutoCloseable {
    static final int IMAGE_OFFSET = HeadLayout.MOST_HEAD_BYTES;

    /** More than a slot grows by between two checkpoints, since moving it costs a copy and fresh pages. */
    private static final int RESERVED_GROWTH = 10;

    private static final int LEAST_RESERVE_BYTES = 1 << 16;

    private static final int LARGE_BYTES = 2 * HugePages.BYTES;
    private static final int PAGE_BYTES = 4096;

    final HeadLayout layout;
    final IdFilter filter;

    /** The address of the index of {@link Listeners}. */
    long index;

    int indexBits;
    int listeners;
    /**
     * Producers choose listeners' hashes, and without this could put them all into one place in the index. It is taken
     * from the first key's hash, whose secret only servers have.
     */
    long salt;

    /** By size bits, the offset of a free table or 0. Each is empty, but for the next one's offset in its first cell. */
    private final long[] freeTables = new long[Integer.SIZE];

    private HugePages pages;
    private long start;
    private long usedBytes;
    /** Up to here, every page has been written to. */
    private long writtenBytes;

    private final boolean hasMemoryToSpare;
    private boolean growsInHugePages;
    /** Of the largest table, the index included. */
    private int largestBits;
    /** While no more is used, the reserve holds all that one effect may allocate. */
    private long safeBytes;

    /** Takes over pages that hold such an image, or its records and filter, with zeros before and after. */
    Region(HugePages pages, HeadLayout layout, ImageTrailer image, boolean hasMemoryToSpare) {
        this.hasMemoryToSpare = hasMemoryToSpare;
        this.pages = pages;
        this.layout = layout;
        start = pages.memory().address();
        filter = new IdFilter(image.filter(), start + IMAGE_OFFSET + image.filterOffset());
        usedBytes = IMAGE_OFFSET + image.imageBytes();
        writtenBytes = RawMemory.roundUp(usedBytes, PAGE_BYTES);
        salt = image.salt();
        largestBits = Math.max(PlayTable.SECOND_SIZE_BITS, image.largestSizeBits());
    }

    /** For an image of that size. Unless memory is to spare, only the part that is sure to be used gets huge pages. */
    static HugePages reserve(long imageBytes, boolean hasMemoryToSpare) {
        var pages = new HugePages(RESERVED_GROWTH * imageBytes + LEAST_RESERVE_BYTES, IMAGE_OFFSET + imageBytes);
        if (hasMemoryToSpare && imageBytes >= LARGE_BYTES) {
            pages.preferHugePages();
        }
        return pages;
    }

    /** For an image of which only a small part may be used. */
    static HugePages reserveInSmallPages(long imageBytes) {
        return new HugePages(RESERVED_GROWTH * imageBytes + LEAST_RESERVE_BYTES, 0);
    }

    long start() {
        return start;
    }

    long head(int number) {
        return start + (long) Long.BYTES * number;
    }

    int numberOf(long head) {
        return Math.toIntExact((head - start) / Long.BYTES);
    }

    /** The memory that the system has had to provide. */
    long residentBytes() {
        return RawMemory.roundUp(usedBytes, growsInHugePages ? HugePages.BYTES : PAGE_BYTES);
    }

    MemorySegment used() {
        return pages.memory().asSlice(0, usedBytes);
    }

    /** The region may move, after which no address holds. It then stays where it is until one effect has been applied. */
    void makeRoomForEffect() {
        if (usedBytes > safeBytes || filter.room <= 0) {
            prepareForEffect();
        }
    }

    private void prepareForEffect() {
        if (filter.room <= 0) {
            filter.addLayer(this);
        }
        // At worst the index and each of the listener's tables double.
        long mostOfEffect = layout.headBytes + (layout.keys + 1) * Cells.bytes(largestBits + 1);
        makeRoom(mostOfEffect);
        safeBytes = pages.memory().byteSize() - mostOfEffect;
    }

    /** Makes sure that so much can be allocated. The region may move. */
    void makeRoom(long bytes) {
        if (usedBytes + bytes > pages.memory().byteSize()) {
            HugePages larger = new HugePages(RESERVED_GROWTH * usedBytes + bytes, usedBytes);
            if (growsInHugePages) {
                larger.preferHugePages();
            }
            long distance = larger.memory().address() - start;
            RawMemory.copy(start, start + distance, usedBytes);
            pages.close();
            pages = larger;
            start += distance;
            index += distance;
            filter.moveBy(distance);
        }
    }

    /** The address of so many zeros, a multiple of 8. The caller has made room. */
    long allocate(long bytes) {
        usedBytes += bytes;
        if (usedBytes > writtenBytes) {
            writeToNewPages();
        }
        return start + usedBytes - bytes;
    }

    /** If a page is read first, the system lends its page of zeros, and interrupts the other processors to take that back. */
    private void writeToNewPages() {
        if (hasMemoryToSpare && !growsInHugePages && usedBytes >= LARGE_BYTES) {
            growsInHugePages = true;
            pages.preferHugePages();
        }
        for (; writtenBytes < usedBytes; writtenBytes += PAGE_BYTES) {
            RawMemory.putByte(start + writtenBytes, 0);
        }
    }

    /** The same for an empty table of {@link Cells}. */
    long allocateCells(int sizeBits) {
        if (freeTables[sizeBits] != 0) {
            long table = start + freeTables[sizeBits];
            freeTables[sizeBits] = RawMemory.getLong(table);
            RawMemory.putLong(table, 0);
            return table;
        }
        if (sizeBits > largestBits) {
            largestBits = sizeBits;
            safeBytes = 0;
        }
        return allocate(Cells.bytes(sizeBits));
    }

    /** Takes back a table that is empty. */
    void freeCells(long table, int sizeBits) {
        RawMemory.putLong(table, freeTables[sizeBits]);
        freeTables[sizeBits] = table - start;
    }

    @Override
    public void close() {
        pages.close();
    }
}
