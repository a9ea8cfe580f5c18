package hushcount.server.ledger.slot;

import hushcount.server.store.HugePages;
import hushcount.server.store.RawMemory;
import java.lang.foreign.MemorySegment;

/**
 * A slot's memory, and where each part of it lies. The parts refer to each other by offsets and numbers, never by
 * addresses, so the bytes in use are the slot's image.
 *
 * <pre>
 * header | id filter | lists | heads | index of listeners | index of recent plays | recent plays
 * </pre>
 *
 * The filter and the lists are most of a slot, and as a rule keep their size until it is repacked into another region. The other
 * parts grow into address space that is reserved behind them, and takes no memory until it is used.
 */
final class Region implements AutoCloseable {
    static final int HEADER_BYTES = 2 * RawMemory.LINE_BYTES;

    /** More than a slot grows by between two checkpoints, since moving it costs a copy and fresh pages. */
    private static final int RESERVED_GROWTH = 5;

    private static final int LEAST_RESERVE_BYTES = 1 << 16;
    private static final int LARGE_BYTES = 2 * HugePages.BYTES;
    private static final int PAGE_BYTES = 4096;

    final int keys;
    final int headBytes;
    final IdFilter filter;
    final NumberIndex listenerIndex = new NumberIndex();
    final NumberIndex playIndex = new NumberIndex();

    // The parts' addresses. They change when the region grows.
    long lists;
    long heads;
    long recentPlays;

    long listBytes;
    int listeners;
    /** How many listeners the heads and their index have room for. */
    int listenerRoom;

    /**
     * Producers choose listeners' hashes, and without this could put them all into one place in the index. It is taken
     * from the first key's hash, whose secret only servers have.
     */
    long salt;

    int plays;
    /** How many of the recent plays are in their index, and how many it has room for. */
    int indexedPlays;

    int playRoom;
    /** How many recent plays the last repacking took in. About as many will come before the next. */
    int expectedPlays;

    private HugePages pages;
    private long limit;

    /** Takes over pages that hold zeros or an image. The caller sets the sizes of the parts, and then calls {@link #locate}. */
    Region(HugePages pages, int keys, IdFilter filter) {
        this.pages = pages;
        this.keys = keys;
        this.headBytes = Head.bytes(keys);
        this.filter = filter;
        locate();
    }

    /** A region without listeners, which has room for so many bytes after its filter. */
    static Region empty(int keys, IdFilter filter, long furtherBytes) {
        long bytes = HEADER_BYTES + filter.bytes();
        return new Region(reserve(bytes + furtherBytes, bytes), keys, filter);
    }

    /** @param usedBytes how many are sure to be used, so that huge pages waste little on them */
    static HugePages reserve(long mostBytes, long usedBytes) {
        return new HugePages(RESERVED_GROWTH * mostBytes + LEAST_RESERVE_BYTES, usedBytes);
    }

    /** Lets a large region grow by huge pages. They cost less time than small ones, and waste a megabyte on average. */
    void growInHugePages() {
        if (usedBytes() >= LARGE_BYTES) {
            pages.preferHugePages();
        }
    }

    /** Works out the parts' addresses from their sizes. */
    void locate() {
        limit = start() + pages.memory().byteSize();
        filter.place(start() + HEADER_BYTES);
        lists = filter.start() + filter.bytes();
        heads = RawMemory.roundUp(lists + listBytes, RawMemory.LINE_BYTES);
        listenerIndex.place(RawMemory.roundUp(head(listenerRoom), RawMemory.LINE_BYTES), listenerRoom);
        playIndex.place(listenerIndex.end(), playRoom);
        recentPlays = playIndex.end();
    }

    long start() {
        return pages.memory().address();
    }

    long head(int listener) {
        return heads + (long) headBytes * listener;
    }

    long list(long account) {
        return lists + Head.listOffset(account);
    }

    long recentPlay(int number) {
        return recentPlays + (long) RecentPlays.RECORD_BYTES * number;
    }

    long usedBytes() {
        return recentPlay(plays) - start();
    }

    /** The memory that the system has had to provide. */
    long residentBytes() {
        return RawMemory.roundUp(usedBytes(), PAGE_BYTES);
    }

    MemorySegment used() {
        return pages.memory().asSlice(0, usedBytes());
    }

    /** Says that the memory up to this address will be filled. */
    void expectUseUpTo(long address) {
        pages.preferHugePages(address - start());
    }

    void makeRoomForPlays(int count) {
        if (recentPlay(plays + count) > limit) {
            moveToNewPages(usedBytes(), recentPlay(plays + count) - start());
        }
    }

    void makeRoomForIds(int count) {
        while (filter.room < count) {
            long oldBytes = usedBytes();
            long oldOffset = lists - start();
            filter.addLayer();
            moveEnd(oldBytes, oldOffset);
            RawMemory.clear(start() + oldOffset, lists - start() - oldOffset);
        }
    }

    /** Enlarges the heads, and leaves their index empty. */
    void growListeners(int room) {
        long oldBytes = usedBytes();
        long oldOffset = listenerIndex.end() - start();
        listenerRoom = room;
        moveEnd(oldBytes, oldOffset);
        listenerIndex.clear();
    }

    /** Enlarges the index of recent plays, and leaves it empty. */
    void growPlayIndex(int room) {
        long oldBytes = usedBytes();
        long oldOffset = recentPlays - start();
        playRoom = room;
        moveEnd(oldBytes, oldOffset);
        playIndex.clear();
        indexedPlays = 0;
    }

    /** After a part has grown, moves all that lay from an offset on to the region's new end. */
    private void moveEnd(long oldBytes, long oldOffset) {
        locate();
        if (recentPlay(plays) > limit) {
            moveToNewPages(oldBytes, usedBytes());
        } else {
            expectUseUpTo(recentPlay(plays));
        }
        RawMemory.copy(start() + oldOffset, recentPlay(plays) - (oldBytes - oldOffset), oldBytes - oldOffset);
    }

    private void moveToNewPages(long oldBytes, long neededBytes) {
        HugePages larger = reserve(neededBytes, neededBytes);
        RawMemory.copy(start(), larger.memory().address(), oldBytes);
        pages.close();
        pages = larger;
        locate();
    }

    @Override
    public void close() {
        pages.close();
    }
}
