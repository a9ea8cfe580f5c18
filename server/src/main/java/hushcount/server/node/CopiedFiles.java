package hushcount.server.node;

import hushcount.server.identity.NodeDirectory;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The files that an operator puts in a node's folder. It cannot start without them, and a copy is seldom synced. */
final class CopiedFiles {
    private CopiedFiles() {}

    static void sync(NodeDirectory directory) throws IOException {
        Path tls = directory.tls();
        List<Path> copied = new ArrayList<>(Files.isDirectory(tls) ? Directories.list(tls) : List.of());
        copied.addAll(List.of(tls, directory.config(), directory.storeCredentials(), directory.root()));
        for (Path path : copied) {
            // Some read-only file systems refuse a sync.
            if (Files.isReadable(path) && Files.isWritable(path)) {
                Directories.sync(path);
            }
        }
    }
}
