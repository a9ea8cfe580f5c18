package hushcount.server.counter.tally;

import hushcount.server.store.HugePages;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Zeroed memory outside the heap. */
record OffHeap(MemorySegment memory, @Nullable Arena owner) implements AutoCloseable {
    static final OffHeap NONE = new OffHeap(MemorySegment.NULL, null);

    /** Freeing a shared arena briefly stops every thread, so small pieces are left to the garbage collector. */
    private static final long SMALL_BYTES = 1 << 14;

    @SuppressWarnings("MustBeClosedChecker") // The result owns the arena.
    static OffHeap allocate(long bytes) {
        if (bytes <= SMALL_BYTES) {
            return new OffHeap(Arena.ofAuto().allocate(bytes, Long.BYTES), null);
        }
        Arena arena = Arena.ofShared();
        return new OffHeap(
                bytes < HugePages.BYTES ? arena.allocate(bytes, Long.BYTES) : HugePages.allocate(bytes, arena), arena);
    }

    /** The size that follows this one: steps are large while memory is cheap, and leave little unused later. */
    long grownBytes() {
        long bytes = memory.byteSize();
        return bytes <= SMALL_BYTES ? 4 * bytes : (bytes + bytes / 4) & -Long.BYTES;
    }

    /** Moves a range to the start of new memory, and frees this. */
    OffHeap move(long from, long to, long newBytes) {
        OffHeap moved = allocate(newBytes);
        MemorySegment.copy(memory, from, moved.memory, 0, to - from);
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
