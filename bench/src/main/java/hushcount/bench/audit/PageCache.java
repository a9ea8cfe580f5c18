package hushcount.bench.audit;

import java.io.IOException;
import java.nio.file.Path;

/** The operating system's cache of files. */
final class PageCache {
    private PageCache() {}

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
}
