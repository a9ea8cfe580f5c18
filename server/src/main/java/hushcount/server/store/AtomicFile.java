package hushcount.server.store;

import java.io.IOException;
import java.nio.file.Path;

/** A small checksummed file, replaced as a whole: after a power cut it holds the old content or the new. */
public final class AtomicFile {
    private AtomicFile() {}

    public static void write(Path file, FileFormat format, byte[] content) throws IOException {
        try (var output = new ChecksummedOutput(file, format)) {
            output.write(content);
            output.commit();
        }
    }

    /** Throws {@link java.nio.file.NoSuchFileException} or {@link DamagedFileException} where those apply. */
    public static byte[] read(Path file, FileFormat format) throws IOException {
        try (var input = new ChecksummedInput(file, format)) {
            return input.readAllBytes();
        }
    }
}
