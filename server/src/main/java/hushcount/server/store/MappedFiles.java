package hushcount.server.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/** Steers which pages of a mapped file the system reads, and asks which it has. */
public final class MappedFiles {
    public static final int PAGE_BYTES =
            (int) NativeMemory.call(NativeMemory.link("getpagesize", FunctionDescriptor.of(JAVA_INT)));

    private static final int MADV_RANDOM = 1;
    private static final int MADV_WILLNEED = 3;
    private static final MethodHandle MINCORE =
            NativeMemory.link("mincore", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG));

    private MappedFiles() {}

    /** Stops the system from reading megabytes for each page that is touched. */
    public static MemorySegment readAtRandom(MemorySegment mapping) {
        NativeMemory.advise(mapping.address(), mapping.byteSize(), MADV_RANDOM);
        return mapping;
    }

    /** Has the system start to read this part. */
    public static void readSoon(MemorySegment part) {
        long start = part.address() & -PAGE_BYTES;
        NativeMemory.advise(start, part.address() + part.byteSize() - start, MADV_WILLNEED);
    }

    /** The pages of this part that are not in memory, counted from the one that it starts in. */
    public static BitSet absentPages(MemorySegment part) {
        long start = part.address() & -PAGE_BYTES;
        long bytes = part.address() + part.byteSize() - start;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment flags = arena.allocate(Math.ceilDiv(bytes, PAGE_BYTES));
            NativeMemory.call(MINCORE, start, bytes, flags.address());
            BitSet absent = new BitSet();
            for (int page = 0; page < flags.byteSize(); page++) {
                absent.set(page, (flags.get(JAVA_BYTE, page) & 1) == 0);
            }
            return absent;
        }
    }
}
