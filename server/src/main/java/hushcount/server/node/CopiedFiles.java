package hushcount.server.node;

import hushcount.formats.Json;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.store.Directories;
import hushcount.server.store.FileIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files that an operator puts in a node's folder. It cannot start without them, and a copy is seldom synced. */
final class CopiedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(CopiedFiles.class);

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
        syncIfMoved(directory.data());
    }

    /**
     * Syncs data that is not known to lie where a node last ran on it. A node builds on the files that it finds, so a power cut
     * soon after a move would otherwise take acknowledged events with them. A sync at every start would delay each one.
     */
    private static void syncIfMoved(Path data) throws IOException {
        if (!Files.isDirectory(data) || isSettled(data)) {
            return;
        }
        for (Path entry : Directories.list(data)) {
            // A mount point has a lost+found that only root may read.
            if (Files.isReadable(entry)) {
                Directories.syncTree(entry);
            }
        }
        Directories.sync(data);
    }

    /** The note holds its own identity, which no copy of it has. Losing it only costs another sync, so it needs no room. */
    static void noteSettled(Path data) {
        Path note = noteIn(data);
        try {
            if (!isSettled(data)) {
                Files.write(note, new byte[0]);
                Files.write(note, Json.write(FileIdentity.of(note)));
            }
        } catch (IOException e) {
            LOG.debug("Cannot write {}", note, e);
        }
    }

    private static boolean isSettled(Path data) {
        Path note = noteIn(data);
        try {
            return Arrays.equals(Files.readAllBytes(note), Json.write(FileIdentity.of(note)));
        } catch (IOException e) {
            return false;
        }
    }

    private static Path noteIn(Path data) {
        return data.resolve("settled");
    }
}
