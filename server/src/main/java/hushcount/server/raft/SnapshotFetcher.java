package hushcount.server.raft;

import hushcount.server.store.FileCopier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the snapshot that a leader has offered, on a thread of its own. */
final class SnapshotFetcher {
    static final String KIND = "snapshot";

    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFetcher.class);

    private record Offered(String node, long index) {}

    private final FileCopier copier;
    private final long groupId;
    private final Path target;
    private final AtomicReference<@Nullable Offered> offered = new AtomicReference<>();
    private @Nullable Thread copying;
    private volatile boolean arrived;

    SnapshotFetcher(FileCopier copier, long groupId, Path target) {
        this.copier = copier;
        this.groupId = groupId;
        this.target = target;
    }

    void offer(String node, long index) {
        offered.set(new Offered(node, index));
    }

    /** Starts a copy if one would help. Returns true, once, when a checked snapshot lies in the target directory. */
    boolean poll(long coveredIndex) {
        if (copying != null) {
            if (copying.isAlive()) {
                return false;
            }
            copying = null;
            return arrived;
        }
        Offered offer = offered.getAndSet(null);
        if (offer != null && offer.index() > coveredIndex) {
            arrived = false;
            copying = Thread.ofPlatform()
                    .daemon()
                    .name("raft-" + groupId + "-fetch")
                    .start(() -> fetch(offer.node()));
        }
        return false;
    }

    void cancel() throws InterruptedException {
        if (copying != null) {
            copying.interrupt();
            copying.join();
            copying = null;
        }
    }

    private void fetch(String node) {
        try {
            copier.fetch(node, KIND, Long.toString(groupId), target);
            arrived = true;
        } catch (IOException e) {
            LOGGER.warn("Group {} could not copy the snapshot of {}: {}", groupId, node, e.toString());
        }
    }
}
