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

    private static final int MADV_HUGEPAGE = 14;

    private final long mapped;
    private final MemorySegment memory;
    private boolean closed;

    public HugePages(long bytes) {
        mapped = NativeMemory.map(bytes + BYTES);
        memory = NativeMemory.ALL.asSlice(Math.ceilDiv(mapped, BYTES) * BYTES, bytes);
        // A system without huge pages refuses this, and uses small ones.
        NativeMemory.advise(memory.address(), bytes / BYTES * BYTES, MADV_HUGEPAGE);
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
