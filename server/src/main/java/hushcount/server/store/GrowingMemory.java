package hushcount.server.store;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Hands out equal pieces of zeroed memory, which are freed together. It moves to huge pages once it has filled one. */
public final class GrowingMemory implements AutoCloseable {
    private static final long REGION_BYTES = 16L * HugePages.BYTES;
    private static final int LINE_BYTES = 64;

    private final Arena arena = Arena.ofShared();
    private final int pieceBytes;
    private MemorySegment spare = MemorySegment.NULL;
    private long bytes;

    /** The size is a power of two, from a cache line to a huge page. */
    public GrowingMemory(int pieceBytes) {
        this.pieceBytes = pieceBytes;
    }

    public MemorySegment take() {
        if (spare.byteSize() == 0) {
            spare = bytes < HugePages.BYTES
                    ? arena.allocate(pieceBytes, LINE_BYTES)
                    : HugePages.allocate(REGION_BYTES, arena);
        }
        MemorySegment piece = spare.asSlice(0, pieceBytes);
        spare = spare.asSlice(pieceBytes);
        bytes += pieceBytes;
        return piece;
    }

    /** What has been handed out. */
    public long bytes() {
        return bytes;
    }

    @Override
    public void close() {
        arena.close();
    }
}
