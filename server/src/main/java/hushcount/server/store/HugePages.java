package hushcount.server.store;

import java.lang.foreign.MemorySegment;

/**
 * Zeroed memory for large tables and for direct I/O. With small pages nearly every random read also misses the processor's
 * cache of addresses, which costs most in a virtual machine. A page takes no room until it is used.
 *
 * <p>Nothing stops a read after {@link #close}: an arena would, but closing a shared one stops every thread.
 */
public final class HugePages implements AutoCloseable {
    public static final int BYTES = 2 << 20;

    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_NOHUGEPAGE = 15;

    private final long mapped;
    private final MemorySegment memory;
    private boolean closed;

    public HugePages(long bytes) {
        this(bytes, bytes);
    }

    /** Asks for huge pages only within the first bytes, so that a part which is seldom filled takes little. */
    public HugePages(long bytes, long hugeBytes) {
        mapped = NativeMemory.map(bytes + BYTES);
        memory = NativeMemory.ALL.asSlice(Math.ceilDiv(mapped, BYTES) * BYTES, bytes);
        preferHugePages(hugeBytes);
    }

    /** A system without huge pages refuses this, and uses small ones. */
    public void preferHugePages() {
        preferHugePages(memory.byteSize());
    }

    /** The same for the huge pages that lie wholly within the first bytes. */
    public void preferHugePages(long bytes) {
        NativeMemory.advise(memory.address(), Math.min(bytes, memory.byteSize()) / BYTES * BYTES, MADV_HUGEPAGE);
    }

    /** Gives a part back to the system until it is written again. The rest has small pages, or the system would fill the gap. */
    public void discard(long offset, long bytes) {
        NativeMemory.advise(memory.address(), memory.byteSize(), MADV_NOHUGEPAGE);
        NativeMemory.advise(memory.asSlice(offset, bytes).address(), bytes, MADV_DONTNEED);
    }

    public MemorySegment memory() {
        return memory;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            NativeMemory.unmap(mapped, memory.byteSize() + BYTES);
        }
    }
}
