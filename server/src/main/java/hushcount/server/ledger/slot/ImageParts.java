package hushcount.server.ledger.slot;

import java.io.IOException;
import java.lang.foreign.MemorySegment;

/** Reads any part of a slot's image. Like an {@link ImageSource}, it must throw unless the bytes have passed a checksum. */
@FunctionalInterface
public interface ImageParts {
    /** Reading across a smaller gap costs less than a second read. */
    int LARGEST_GAP_BYTES = 32 << 10;

    void read(long offset, MemorySegment target) throws IOException;
}
