package hushcount.server.counter.tally;

import hushcount.server.store.HugePages;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Zeroed memory outside the heap. Its owner must let go of it on closing it. */
record OffHeap(MemorySegment memory, @Nullable HugePages owner) implements AutoCloseable {
    static final OffHeap NONE = new OffHeap(MemorySegment.NULL, null);

    /** Smaller pieces are not worth a mapping, and are left to the garbage collector. */
    private static final long SMALL_BYTES = 1 << 14;

    static OffHeap allocate(long bytes) {
        if (bytes <= SMALL_BYTES) {
            return new OffHeap(Arena.ofAuto().allocate(bytes, Long.BYTES), null);
        }
        HugePages pages = new HugePages(bytes);
        return new OffHeap(pages.memory(), pages);
    }

    /** The size that follows this one: steps are large while memory is cheap, and leave less unused later. */
    long grownBytes() {
        long bytes = memory.byteSize();
        return bytes < HugePages.BYTES / 2 ? 3 * bytes : (bytes + bytes / 2) & -Long.BYTES;
    }

    /** Moves the first bytes to new memory, and frees this. */
    OffHeap resize(long usedBytes, long newBytes) {
        OffHeap moved = allocate(newBytes);
        MemorySegment.copy(memory, 0, moved.memory, 0, usedBytes);
        close();
        return moved;
    }

    @Override
    public void close() {
        if (owner != null) {
            owner.close();
        }
    }
}
