package hushcount.server.backup.continuous;

import hushcount.server.backup.SealedBackups;
import hushcount.server.bucket.Bucket;
import hushcount.server.control.link.ControllerLink;
import hushcount.server.control.orders.ControllerBackup;
import hushcount.server.settings.StoreAddress;
import hushcount.server.view.StoreWriter;
import hushcount.server.view.View;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Keeps the settings, tokens and audit log in the store, as the file that any backup has. For one thread. */
final class ControllerFiles {
    private final SealedBackups backups;
    private final ControllerLink controller;
    private final StoreWriter thisProcess;
    private final BackupReach reach;
    private @Nullable Written written;

    private record Written(StoreAddress store, ControllerFile file, JsonNode content) {}

    /** @param thisProcess stands in for the cluster's name as a writer while it has none */
    ControllerFiles(SealedBackups backups, ControllerLink controller, StoreWriter thisProcess, BackupReach reach) {
        this.reach = reach;
        this.thisProcess = thisProcess;
        this.backups = backups;
        this.controller = controller;
    }

    void bringUpToDate(Round round) throws IOException {
        String file = backups.contents().controller();
        if (file != null) {
            storeController(round, file);
        }
    }

    /** For a store that the settings no longer name, and for any thread. */
    void leaveIn(Bucket former, View view) throws IOException {
        String usualName = backups.contents().controller();
        if (usualName == null) {
            throw new IOException("the cluster is halted");
        }
        ControllerFile file = fileFor(usualName, view);
        file.putInto(
                former,
                backups.seal(
                        file.name(), backups.withBookmarks(controller.backUp().join())));
    }

    private ControllerFile fileFor(String usualName, View view) {
        return new ControllerFile(
                usualName,
                view.version(),
                Objects.requireNonNullElse(view.schedule().writer(), thisProcess)
                        .id());
    }

    private void storeController(Round round, String usualName) throws IOException {
        View view = controller.freshView().join();
        if (!Objects.equals(view.schedule().writer(), round.view().schedule().writer())) {
            return;
        }
        ControllerBackup backup = controller.backUp().join();
        ObjectNode content = backups.withBookmarks(backup);
        Written now =
                new Written(round.settings().address(), fileFor(usualName, view), withoutTime(content, backup.taken()));
        Written last = written;
        if (last == null
                || !last.store().equals(now.store())
                || !last.content().equals(now.content())
                || !round.bucket().has(last.file().name())) {
            now.file().putInto(round.bucket(), backups.seal(now.file().name(), content));
            written = now;
        }
        reach.noteStored(round, BackupReach.Part.SETTINGS);
    }

    /** A restore goes by the day on which the file was taken, and not by the time. */
    private static JsonNode withoutTime(ObjectNode content, Instant taken) {
        return content.deepCopy()
                .put("taken", LocalDate.ofInstant(taken, ZoneOffset.UTC).toString());
    }
}
