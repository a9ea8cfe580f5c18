package hushcount.server.backup.continuous;

import hushcount.server.admin.CatalogueShelf;
import hushcount.server.admin.DayBackups;
import hushcount.server.admin.EditionNote;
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
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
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
    private @Nullable Shelved shelved;

    private record Shelved(StoreAddress store, String file, EditionNote note) {}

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
        if (catalogue != null) {
            storeCatalogue(round, catalogue);
        }
        hasHadAll = round.settings().address();
    }

    private void storeCatalogue(Round round, String file) throws IOException {
        Bucket bucket = round.bucket();
        Shelved now = new Shelved(round.settings().address(), file, backups.editionNote(EditionNote.nameBeside(file)));
        if (!bucket.has(file)) {
            copy(file, bucket);
            shelved = null;
        }
        if (!now.equals(shelved)) {
            CatalogueShelf shelf = CatalogueShelf.in(bucket);
            shelf.note(file, now.note());
            shelf.tidyUp(file, daysIn(round));
            shelved = now;
        }
    }

    /** With those that are yet to come, and those of any backup by hand into the same folder. */
    private static Set<LocalDate> daysIn(Round round) throws IOException {
        Set<LocalDate> days = new HashSet<>(
                DayBackups.daysAmong(DayBackups.namesIn(round.bucket()).keySet()));
        Checkpoint.listIn(round.bucket()).forEach(stored -> days.add(LocalDate.ofEpochDay(stored.day())));
        round.view().schedule().days().forEach(day -> days.add(LocalDate.ofEpochDay(day.number())));
        return days;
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
