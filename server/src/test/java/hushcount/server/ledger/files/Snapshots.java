package hushcount.server.ledger.files;

import hushcount.server.store.Manifest;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Takes snapshots as a Raft host does. */
public final class Snapshots {
    private Snapshots() {}

    public static Path take(ShardFiles files, Path directory) throws IOException {
        return take(files, files.range(), directory);
    }

    public static Path take(ShardFiles files, HashRange part, Path directory) throws IOException {
        return finish(files.capture(part), directory);
    }

    public static Path finish(Capture capture, Path directory) throws IOException {
        try (capture) {
            capture.writeInto(Files.createDirectories(directory));
        }
        Manifest.seal(directory);
        return directory;
    }
}
