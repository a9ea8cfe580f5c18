package hushcount.server.store;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/** Hands out equal pieces of zeroed memory, which are freed together. It moves to huge pages once it has filled one. */
public final class GrowingMemory implements AutoCloseable {
    private static final long REGION_BYTES = 16L * HugePages.BYTES;
    private static final int LINE_BYTES = 64;

    private final Arena arena = Arena.ofShared();
    private final List<HugePages> regions = new ArrayList<>();
    private final int pieceBytes;
    private MemorySegment spare = MemorySegment.NULL;
    private long bytes;

    /** The size is a power of two, from a cache line to a huge page. */
    public GrowingMemory(int pieceBytes) {
        this.pieceBytes = pieceBytes;
    }

    public MemorySegment take() {
        if (spare.byteSize() == 0 && bytes < HugePages.BYTES) {
            spare = arena.allocate(pieceBytes, LINE_BYTES);
        } else if (spare.byteSize() == 0) {
            regions.add(new HugePages(REGION_BYTES));
            spare = regions.getLast().memory();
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
        regions.forEach(HugePages::close);
        spare = MemorySegment.NULL;
        bytes = 0;
    }
}
