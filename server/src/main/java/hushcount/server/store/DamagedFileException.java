package hushcount.server.store;

import java.io.IOException;
import java.nio.file.Path;

/** A file does not yield what was written to it. Another copy may. */
public sealed class DamagedFileException extends IOException permits UnreadableFileException {
    private static final long serialVersionUID = 1;

    public DamagedFileException(Path file, String reason) {
        super(file + " is damaged: " + reason);
    }
}
