package hushcount.server.backup.continuous;

import hushcount.server.admin.DayBackups;
import hushcount.server.backup.SealedBackups;
import hushcount.server.bucket.Bucket;
import hushcount.server.control.link.ControllerLink;
import hushcount.server.control.orders.ControllerBackup;
import hushcount.server.settings.StoreAddress;
import hushcount.server.view.StoreWriter;
import hushcount.server.view.View;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Keeps the settings, tokens, audit log and catalogue in the store, as the files that any backup has. For one thread. */
final class ControllerFiles {
    private final SealedBackups backups;
    private final ControllerLink controller;
    private final Path scratch;
    private final StoreWriter thisProcess;
    private @Nullable Written written;
    private volatile @Nullable StoreAddress hasHadAll;

    private record Written(StoreAddress store, ControllerFile file, JsonNode content) {}

    /** @param thisProcess stands in for the cluster's name as a writer while it has none */
    ControllerFiles(SealedBackups backups, ControllerLink controller, Path scratch, StoreWriter thisProcess) {
        this.thisProcess = thisProcess;
        this.backups = backups;
        this.controller = controller;
        this.scratch = scratch;
    }

    void bringUpToDate(Round round) throws IOException {
        DayBackups.Contents contents = backups.contents();
        String file = contents.controller();
        if (file == null) {
            return;
        }
        storeController(round, file);
        String catalogue = contents.catalogue();
        if (catalogue != null && !round.bucket().has(catalogue)) {
            copy(catalogue, round.bucket());
            for (String older :
                    DayBackups.namesIn(round.bucket()).headMap(catalogue).keySet()) {
                if (older.endsWith(DayBackups.CATALOGUE_SUFFIX)) {
                    round.bucket().delete(older);
                }
            }
        }
        hasHadAll = round.settings().address();
    }

    /** For any thread. */
    boolean wereWrittenTo(StoreAddress store) {
        return store.equals(hasHadAll);
    }

    private void storeController(Round round, String usualName) throws IOException {
        View view = controller.freshView().join();
        if (!Objects.equals(view.schedule().writer(), round.view().schedule().writer())) {
            return;
        }
        ControllerBackup backup = controller.backUp().join();
        ObjectNode content = backups.withBookmarks(backup);
        StoreWriter writer = Objects.requireNonNullElse(view.schedule().writer(), thisProcess);
        Written now = new Written(
                round.settings().address(),
                new ControllerFile(usualName, view.version(), writer.id()),
                withoutTime(content, backup.taken()));
        Written last = written;
        if (last == null
                || !last.store().equals(now.store())
                || !last.content().equals(now.content())
                || !round.bucket().has(last.file().name())) {
            now.file().putInto(round.bucket(), backups.seal(now.file().name(), content));
            written = now;
        }
    }

    /** A restore goes by the day on which the file was taken, and not by the time. */
    private static JsonNode withoutTime(ObjectNode content, Instant taken) {
        return content.deepCopy()
                .put("taken", LocalDate.ofInstant(taken, ZoneOffset.UTC).toString());
    }

    private void copy(String file, Bucket bucket) throws IOException {
        try {
            try (OutputStream out = Files.newOutputStream(scratch)) {
                backups.export(file, out);
            }
            bucket.put(file, scratch);
        } finally {
            Files.deleteIfExists(scratch);
        }
    }
}
