package hushcount.server.store;

import java.io.IOException;
import java.nio.file.Path;

/** The disk failed a read. Unlike a failed checksum, that may pass, and leave the file sound. */
public final class UnreadableFileException extends DamagedFileException {
    private static final long serialVersionUID = 1;

    UnreadableFileException(Path file, IOException failure) {
        super(file, "it cannot be read (" + failure.getMessage() + ")");
    }
}
