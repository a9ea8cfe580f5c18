package hushcount.server.control.link;

import hushcount.server.store.AtomicFile;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * Stops a node for good that has founded the cluster a second time. Its logs have the real ones' names and terms, so it
 * must never join with them.
 */
final class SecondCluster {
    private static final FileFormat FORMAT = new FileFormat("HCSU", 1);

    private final Path mark;
    private final String reason;
    private final CompletableFuture<String> stopped = new CompletableFuture<>();
    private volatile boolean found;

    /** Throws if an earlier run has found it. */
    SecondCluster(String self, Path mark) throws IOException {
        this.mark = mark;
        reason =
                "%s has run as a cluster of its own, although the cluster has grown: it started from a new or old folder while no other node could reach it. A new one has taken no events, unless it was told to begin. Any that it did take are not counted, so send them again, and its releases then spent their days' budget a second time. Move %s away, and install the folder again as 'init' wrote it while the other nodes run."
                        .formatted(self, mark.getParent());
        if (Files.exists(mark)) {
            throw new IOException(reason);
        }
    }

    /** Does not block. */
    void noteFound() {
        found = true;
    }

    void stopIfFound() throws IOException {
        if (found) {
            try {
                AtomicFile.write(mark, FORMAT, new byte[0]);
            } finally {
                stopped.complete(reason);
            }
        }
    }

    CompletableFuture<String> stopped() {
        return stopped;
    }
}
