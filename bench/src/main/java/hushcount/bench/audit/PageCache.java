package hushcount.bench.audit;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** The operating system's cache of files. */
final class PageCache {
    private static final int MS_SYNC = 4;
    private static final int MADV_PAGEOUT = 21;

    private PageCache() {}

    /** Drops the pages of the files under the path that this process has mapped, also of those that have no name. */
    static void evictMapped(Path path) throws IOException {
        for (String mapping : Files.readAllLines(Path.of("/proc/self/maps"))) {
            if (mapping.contains(path.toString())) {
                String[] range = mapping.split("[- ]", 3);
                long start = Long.parseLong(range[0], 16);
                long bytes = Long.parseLong(range[1], 16) - start;
                call("msync", start, bytes, MS_SYNC);
                call("madvise", start, bytes, MADV_PAGEOUT);
            }
        }
    }

    /** Drops the pages of all files at or under the path, but for those that a process has mapped. Needs GNU dd. */
    static void evict(Path path) throws IOException {
        Process find = new ProcessBuilder(
                        "find",
                        path.toString(),
                        "-type",
                        "f",
                        "-exec",
                        "dd",
                        "of={}",
                        "oflag=nocache",
                        "conv=notrunc,fdatasync",
                        "count=0",
                        "status=none",
                        ";")
                .inheritIO()
                .start();
        if (find.onExit().join().exitValue() != 0) {
            throw new IOException("cannot drop " + path + " from the page cache");
        }
    }

    @SuppressWarnings("restricted")
    private static void call(String function, long start, long bytes, int how) throws IOException {
        Linker linker = Linker.nativeLinker();
        MethodHandle handle = linker.downcallHandle(
                linker.defaultLookup().findOrThrow(function),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        int result;
        try {
            result = (int) handle.invokeExact(start, bytes, how);
        } catch (Throwable e) {
            throw new LinkageError("cannot call " + function, e);
        }
        if (result != 0) {
            throw new IOException("cannot drop a mapping from the page cache: " + function + " failed");
        }
    }
}
