package hushcount.server.store;

import java.io.IOException;
import java.nio.file.Path;

/** A file does not hold what was written to it. Reading it again will not help; another copy may. */
public final class DamagedFileException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedFileException(Path file, String reason) {
        super(file + " is damaged: " + reason);
    }
}
