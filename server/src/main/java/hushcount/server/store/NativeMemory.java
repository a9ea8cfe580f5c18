package hushcount.server.store;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Memory by bare addresses, and the C library's calls for it. Nothing here is checked. */
@SuppressWarnings("restricted")
public final class NativeMemory {
    /** An access through this compiles to a bare load. A segment for each page would cost a check and a cache miss. */
    public static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    static final boolean ON_LINUX = System.getProperty("os.name").equals("Linux");

    private static final int READ_WRITE = 3;
    private static final int PRIVATE_ANONYMOUS = ON_LINUX ? 0x22 : 0x1002;
    private static final long FAILED = -1;
    private static final MethodHandle MMAP = link(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MADVISE =
            link("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle MUNMAP = link("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));

    private NativeMemory() {}

    /** Returns the address of new memory, all zeros. */
    static long map(long bytes) {
        long address = (long) call(MMAP, 0L, bytes, READ_WRITE, PRIVATE_ANONYMOUS, -1, 0L);
        if (address == FAILED) {
            throw new OutOfMemoryError("cannot map " + bytes + " bytes");
        }
        return address;
    }

    /** The system may ignore it. */
    static void advise(long address, long bytes, int advice) {
        call(MADVISE, address, bytes, advice);
    }

    static void unmap(long address, long bytes) {
        call(MUNMAP, address, bytes);
    }

    static MethodHandle link(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }

    static Object call(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new LinkageError("cannot call the C library", e);
        }
    }
}
