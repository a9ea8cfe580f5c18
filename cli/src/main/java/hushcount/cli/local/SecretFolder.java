package hushcount.cli.local;

import hushcount.cli.setup.DirectoryLock;
import hushcount.server.store.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A temporary folder for listeners' data. Like a temporary cluster's, it is deleted even if this process gets SIGKILL. */
public final class SecretFolder implements Closeable {
    private final Path path = Files.createTempDirectory(LocalCluster.TEMPORARY_PREFIX);
    private final DirectoryLock lock = DirectoryLock.acquire(path);
    private final Process janitor = Janitor.watch(path);

    public SecretFolder() throws IOException {}

    public Path path() {
        return path;
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            Directories.deleteTree(path);
            janitor.destroy();
        }
    }
}
