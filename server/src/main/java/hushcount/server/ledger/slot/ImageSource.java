package hushcount.server.ledger.slot;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** Reads a slot's image straight into the slot's memory. */
@FunctionalInterface
public interface ImageSource {
    /**
     * Fills all of the segment. A slot follows the offsets in its image without checks,
     * so the source must throw unless the bytes have passed a checksum.
     */
    void fill(MemorySegment image) throws IOException;
}
