package hushcount.server.ledger;

import hushcount.formats.Json;
import hushcount.server.admin.FailedAudit;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The first failed audit on this node in the ledgers' newest history. It belongs to the node and is kept on disk, so the controller
 * hears of it even if the copy moves away, the day is erased or the process dies first.
 */
final class AuditAlarm {
    private static final Logger LOG = LoggerFactory.getLogger(AuditAlarm.class);
    private static final FileFormat FORMAT = new FileFormat("HCFA", 1);

    private final Path directory;
    private final Path file;
    private final AtomicReference<@Nullable FailedAudit> raised = new AtomicReference<>();
    private final Lock saving = new ReentrantLock();
    private @Nullable FailedAudit saved;

    AuditAlarm(Path directory) {
        this.directory = directory;
        file = directory.resolve("failed-audit");
        try {
            saved = Json.read(AtomicFile.read(file, FORMAT), FailedAudit.class);
            raised.set(saved);
        } catch (NoSuchFileException e) {
            // No audit has ever failed here.
        } catch (IOException e) {
            LOG.error("An audit has once failed on this node, and its record cannot be read: {}", e.toString());
        }
    }

    /** Does not wait for the disk. */
    void raise(FailedAudit failure) {
        LOG.error("Ledger {} fails its audit, so releases will be withheld: {}", failure.shard(), failure.finding());
        raised.updateAndGet(known -> known != null && known.origin() == failure.origin() ? known : failure);
    }

    @Nullable
    FailedAudit raised() {
        return raised.get();
    }

    /** Writes the failure down if it is new. Call it again from time to time, since the disk may be full. */
    void save() {
        saving.lock();
        try {
            FailedAudit failure = raised.get();
            if (failure != null && !failure.equals(saved)) {
                Directories.create(directory);
                AtomicFile.write(file, FORMAT, Json.write(failure));
                saved = failure;
            }
        } catch (IOException e) {
            LOG.debug("Cannot record the failed audit yet", e);
        } finally {
            saving.unlock();
        }
    }
}
