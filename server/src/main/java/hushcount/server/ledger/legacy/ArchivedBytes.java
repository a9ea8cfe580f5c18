package hushcount.server.ledger.legacy;

import hushcount.server.store.AtomicFile;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A snapshot's note of how much of it is archived ids, which a load puts on the disk if that has room. */
final class ArchivedBytes {
    private static final String FILE = "archived";
    private static final FileFormat FORMAT = new FileFormat("HCLA", 1);

    private ArchivedBytes() {}

    static void write(Path snapshot, long bytes) throws IOException {
        if (bytes > 0) {
            AtomicFile.write(
                    snapshot.resolve(FILE),
                    FORMAT,
                    ByteBuffer.allocate(Long.BYTES).putLong(bytes).array());
        }
    }

    /** 0 if the note is missing or damaged. The snapshot's own check finds the damage. */
    static long read(Path snapshot) throws IOException {
        try {
            return ByteBuffer.wrap(AtomicFile.read(snapshot.resolve(FILE), FORMAT))
                    .getLong();
        } catch (NoSuchFileException | DamagedFileException e) {
            return 0;
        }
    }

    static void delete(Path snapshot) throws IOException {
        Files.deleteIfExists(snapshot.resolve(FILE));
    }
}
