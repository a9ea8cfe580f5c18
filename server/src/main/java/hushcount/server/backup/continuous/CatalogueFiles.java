package hushcount.server.backup.continuous;

import hushcount.server.admin.CatalogueShelf;
import hushcount.server.admin.DayBackups;
import hushcount.server.admin.EditionNote;
import hushcount.server.backup.SealedBackups;
import hushcount.server.bucket.Bucket;
import hushcount.server.settings.StoreAddress;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the catalogue and its note in the store. For one thread, which a large catalogue may hold for minutes. */
final class CatalogueFiles {
    private final SealedBackups backups;
    private final Path scratch;
    private final BackupReach reach;
    private @Nullable Shelved shelved;

    private record Shelved(StoreAddress store, String file, EditionNote note) {}

    CatalogueFiles(SealedBackups backups, Path scratch, BackupReach reach) {
        this.reach = reach;
        this.backups = backups;
        this.scratch = scratch;
    }

    void bringUpToDate(Round round) throws IOException {
        DayBackups.Contents contents = backups.contents();
        boolean halted = contents.controller() == null;
        if (halted) {
            return;
        }
        String catalogue = contents.catalogue();
        if (catalogue != null) {
            storeCatalogue(round, catalogue);
        }
        reach.noteStored(round, BackupReach.Part.CATALOGUE);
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
