package hushcount.server.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/**
 * Zeroed memory for large tables that are read at random. With small pages nearly every read also misses the processor's cache
 * of addresses, which costs most in a virtual machine. A page takes no room until it is used.
 *
 * <p>Nothing stops a read after {@link #close}: an arena would, but closing a shared one stops every thread.
 */
@SuppressWarnings("restricted")
public final class HugePages implements AutoCloseable {
    public static final int BYTES = 2 << 20;
    public static final int SMALL_BYTES = (int) call(link("getpagesize", FunctionDescriptor.of(JAVA_INT)));

    private static final int READ_WRITE = 3;
    private static final int PRIVATE_ANONYMOUS = System.getProperty("os.name").equals("Linux") ? 0x22 : 0x1002;
    private static final int MADV_RANDOM = 1;
    private static final int MADV_WILLNEED = 3;
    private static final int MADV_HUGEPAGE = 14;
    private static final long FAILED = -1;
    private static final MethodHandle MMAP = link(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MADVISE =
            link("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle MINCORE =
            link("mincore", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle MUNMAP = link("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));

    private final long mapped;
    private final MemorySegment memory;
    private boolean closed;

    public HugePages(long bytes) {
        mapped = (long) call(MMAP, 0L, bytes + BYTES, READ_WRITE, PRIVATE_ANONYMOUS, -1, 0L);
        if (mapped == FAILED) {
            throw new OutOfMemoryError("cannot map " + bytes + " bytes");
        }
        memory = MemorySegment.ofAddress(Math.ceilDiv(mapped, BYTES) * BYTES).reinterpret(bytes);
        // Only advice: a system without huge pages refuses it, and uses small ones.
        call(MADVISE, memory.address(), bytes / BYTES * BYTES, MADV_HUGEPAGE);
    }

    /** Stops the system from reading megabytes of a mapped file for each page that is touched. */
    public static MemorySegment readAtRandom(MemorySegment mapping) {
        call(MADVISE, mapping.address(), mapping.byteSize(), MADV_RANDOM);
        return mapping;
    }

    /** Has the system start to read this part of a mapped file. */
    public static void readSoon(MemorySegment part) {
        long start = part.address() & -SMALL_BYTES;
        call(MADVISE, start, part.address() + part.byteSize() - start, MADV_WILLNEED);
    }

    /** The small pages of this part of a mapped file that are not in memory, counted from the one that it starts in. */
    public static BitSet absentPages(MemorySegment part) {
        long start = part.address() & -SMALL_BYTES;
        long bytes = part.address() + part.byteSize() - start;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment flags = arena.allocate(Math.ceilDiv(bytes, SMALL_BYTES));
            call(MINCORE, start, bytes, flags.address());
            BitSet absent = new BitSet();
            for (int page = 0; page < flags.byteSize(); page++) {
                absent.set(page, (flags.get(JAVA_BYTE, page) & 1) == 0);
            }
            return absent;
        }
    }

    public MemorySegment memory() {
        return memory;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            call(MUNMAP, mapped, memory.byteSize() + BYTES);
        }
    }

    private static MethodHandle link(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }

    private static Object call(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new LinkageError("cannot call the C library", e);
        }
    }
}
