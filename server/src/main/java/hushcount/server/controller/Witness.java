package hushcount.server.controller;

import hushcount.server.config.Json;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The newest published minute, kept outside the data directory. Rolling back every disk looks like a power cut from
 * inside; this file is how the cluster can tell.
 */
final class Witness {
    private static final FileFormat FORMAT = new FileFormat("HCWT", 1);

    private final Path file;
    private volatile int minute;

    Witness(Path file) throws IOException {
        this.file = file;
        try {
            minute = Files.exists(file) ? Json.read(AtomicFile.read(file, FORMAT), Integer.class) : 0;
        } catch (DamagedFileException e) {
            throw new IOException(
                    file + " is damaged. Copy the file of the same name from another node of this cluster.", e);
        }
    }

    int minute() {
        return minute;
    }

    /** Makes the minute durable unless a later one is, and returns the newest. */
    synchronized int record(int published) {
        if (published > minute) {
            try {
                AtomicFile.write(file, FORMAT, Json.write(published));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            minute = published;
        }
        return minute;
    }
}
