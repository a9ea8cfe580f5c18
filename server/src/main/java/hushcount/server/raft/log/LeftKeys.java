package hushcount.server.raft.log;

import hushcount.server.store.DayKeys;
import hushcount.server.store.Directories;
import hushcount.server.store.FileIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Links to the days' keys that replicas delete, so that none stays in a freed block. They cannot be overwritten as they are
 * deleted: a node that is still copying the snapshot would take the day for erased. Each lies at {@code
 * left-keys/INODE/day-N/key}, where its day's erasure finds it like any other.
 */
public final class LeftKeys {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeftKeys.class);

    /** Keeps a sweep from a folder that is about to get its link. */
    private static final Object LOCK = new Object();

    private final Path directory;

    public LeftKeys(Path raftDirectory) {
        directory = raftDirectory.resolve("left-keys");
    }

    /** Links to the keys at any depth in a folder. It never fails, since deleting must work on a full disk. */
    void keepFrom(Path folder) {
        try {
            for (Path key : DayKeys.liveKeysIn(folder)) {
                keep(key);
            }
        } catch (IOException e) {
            LOGGER.warn("A key in {} may stay in a freed block: {}", folder, e.toString());
        }
    }

    /** Destroys the keys that nothing else links to, unless this node is lending files. */
    public void sweep(BooleanSupplier isLending) {
        try {
            for (Path folder : Directories.list(directory)) {
                synchronized (LOCK) {
                    // In this order, since no new loan can open a key that has no other link.
                    if (!isInUse(folder) && !isLending.getAsBoolean()) {
                        DayKeys.discard(folder);
                    }
                }
            }
        } catch (IOException e) {
            LOGGER.warn("The keys in {} stay for now: {}", directory, e.toString());
        }
    }

    private void keep(Path key) throws IOException {
        Path folder = directory
                .resolve(Files.getAttribute(key, "unix:ino").toString())
                .resolve(key.getName(key.getNameCount() - 2));
        synchronized (LOCK) {
            if (!Files.exists(DayKeys.keyIn(folder))) {
                Files.createLink(DayKeys.keyIn(Directories.create(folder)), key);
                Directories.sync(folder);
            }
        }
    }

    private static boolean isInUse(Path folder) throws IOException {
        for (Path key : DayKeys.liveKeysIn(folder)) {
            if (FileIdentity.isShared(key)) {
                return true;
            }
        }
        return false;
    }
}
