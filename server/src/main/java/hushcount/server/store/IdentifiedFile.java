package hushcount.server.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Function;

/** As {@link AtomicFile}, for a file that records its own {@link FileIdentity}, and so can be told from its copies. */
public final class IdentifiedFile {
    private IdentifiedFile() {}

    /** Each write makes a new file, after which no copy of the last one passes for it. */
    public static void write(Path file, FileFormat format, Function<FileIdentity, byte[]> content) throws IOException {
        Path next = file.resolveSibling(file.getFileName() + ".next");
        try (var output = new ChecksummedOutput(next, format)) {
            output.write(content.apply(FileIdentity.of(output.draft())));
            output.commitUnsynced();
        }
        Directories.sync(next);
        if (!Files.exists(file) || !FileIdentity.isShared(file)) {
            Directories.move(next, file);
            return;
        }
        // A copy made of hard links would keep the old file, identity and all.
        try (FileChannel old = FileChannel.open(file, StandardOpenOption.WRITE)) {
            Directories.move(next, file);
            old.truncate(0).force(true);
        }
    }
}
