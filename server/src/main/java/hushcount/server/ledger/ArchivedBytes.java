package hushcount.server.ledger;

import hushcount.server.store.AtomicFile;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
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

    static long read(Path snapshot) throws IOException {
        Path file = snapshot.resolve(FILE);
        return Files.exists(file)
                ? ByteBuffer.wrap(AtomicFile.read(file, FORMAT)).getLong()
                : 0;
    }
}
