package hushcount.server.store;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Memory for large tables that are read at random. With small pages nearly every read also misses the processor's cache
 * of addresses, which costs most in a virtual machine.
 */
@SuppressWarnings("restricted")
public final class HugePages {
    public static final int BYTES = 2 << 20;

    private static final int READ_WRITE = 3;
    private static final int PRIVATE_ANONYMOUS = System.getProperty("os.name").equals("Linux") ? 0x22 : 0x1002;
    private static final int MADV_HUGEPAGE = 14;
    private static final long FAILED = -1;
    private static final MethodHandle MMAP = link(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MADVISE =
            link("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle MUNMAP = link("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));

    private HugePages() {}

    /** Zeroed memory that is freed with the arena. A page takes no room until it is used. */
    public static MemorySegment allocate(long bytes, Arena arena) {
        long mappedBytes = bytes + BYTES;
        long mapped = (long) call(MMAP, 0L, mappedBytes, READ_WRITE, PRIVATE_ANONYMOUS, -1, 0L);
        if (mapped == FAILED) {
            throw new OutOfMemoryError("cannot map " + bytes + " bytes");
        }
        long aligned = Math.ceilDiv(mapped, BYTES) * BYTES;
        // Only advice: a system without huge pages refuses it, and uses small ones.
        call(MADVISE, aligned, bytes, MADV_HUGEPAGE);
        return MemorySegment.ofAddress(aligned).reinterpret(bytes, arena, _ -> call(MUNMAP, mapped, mappedBytes));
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
