package hushcount.server.backup;

import hushcount.server.admin.DayBackups;
import hushcount.server.admin.EditionNote;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.CatalogueStore;
import hushcount.server.catalogue.CatalogueWriter;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.view.StoredCatalogue;
import hushcount.server.view.View;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** The catalogue's file in a backup. Its name, which the seal covers, says when it was stored. */
record CatalogueBackups(CatalogueStore store) {
    private static final DateTimeFormatter NAME = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HHmmss-SSS'" + DayBackups.CATALOGUE_SUFFIX + "'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    /** Writes the file's content, and fails unless its seal holds. */
    interface Opener {
        void open(OutputStream out) throws IOException;
    }

    private record Dated(Catalogue catalogue, Instant stored) {}

    Optional<String> fileOf(View view) {
        return Optional.ofNullable(view.schedule().catalogue()).map(catalogue -> NAME.format(catalogue.stored()));
    }

    /** A seal would vouch for damaged bytes for good. So they are checked while another node can be asked, and as they leave. */
    InputStream read(String file, View view) throws IOException {
        StoredCatalogue catalogue = view.schedule().catalogue();
        if (catalogue == null || !NAME.format(catalogue.stored()).equals(file)) {
            throw new Refusal(404, file + " is not the cluster's catalogue.");
        }
        CheckedFile content = store.content(catalogue.file()).orElseThrow(CatalogueBackups::noCopy);
        content.stream().transferTo(OutputStream.nullOutputStream());
        return content.stream();
    }

    EditionNote note(String name, View view) {
        if (fileOf(view).map(EditionNote::nameBeside).filter(name::equals).isEmpty()) {
            throw new Refusal(404, name + " is not the note of the cluster's catalogue.");
        }
        Catalogue present = view.schedule().frozenCatalogues().isEmpty()
                ? Catalogue.EMPTY
                : Catalogue.of(view, store).orElseThrow(CatalogueBackups::noCopy);
        return new EditionNote(view.schedule().days().stream()
                .map(day -> new EditionNote.Entry(
                        LocalDate.ofEpochDay(day.number()),
                        Objects.requireNonNullElse(day.plan().catalogue(), "")))
                .filter(entry -> entry.edition().isEmpty()
                        || present.edition(entry.edition()).isPresent())
                .toList());
    }

    /** The newer of the backup's catalogue and the cluster's stays. It gains the other's editions that the cluster's days need. */
    void restore(DayBackups.Upload upload, Supplier<View> views, DayBackups.Heap heap, Opener opener)
            throws IOException, InterruptedException {
        Instant stored = timeOf(upload.file());
        String operator = upload.caller().name();
        Path opened = store.scratch();
        try {
            try (OutputStream out = Files.newOutputStream(opened)) {
                opener.open(out);
            }
            try (CheckedFile content = CheckedFile.open(opened, () -> {})) {
                if (merge(operator, new Dated(Catalogue.read(content.id(), content, 1), stored), views.get(), heap)) {
                    return;
                }
            }
            store.store(operator, stored, () -> null, draft -> Files.move(opened, draft));
        } finally {
            Files.deleteIfExists(opened);
        }
    }

    /** Returns false, having done nothing, if the older one has nothing to give. */
    private boolean merge(String operator, Dated backup, View view, DayBackups.Heap heap)
            throws IOException, InterruptedException {
        StoredCatalogue named = view.schedule().catalogue();
        Set<String> gained = new HashSet<>(view.schedule().frozenCatalogues());
        if (named == null || gained.isEmpty() || named.file().equals(backup.catalogue.id())) {
            return false;
        }
        boolean replaces = backup.stored.isAfter(named.stored());
        // A newer backup also replaces a catalogue of which every copy is lost.
        Dated present = new Dated(
                Catalogue.of(view, store)
                        .or(() -> Optional.of(Catalogue.EMPTY).filter(_ -> replaces))
                        .orElseThrow(CatalogueBackups::noCopy),
                named.stored());
        Dated newer = replaces ? backup : present;
        Catalogue older = (replaces ? present : backup).catalogue;
        gained.removeIf(id ->
                newer.catalogue.edition(id).isPresent() || older.edition(id).isEmpty());
        if (gained.isEmpty() || !older.field().equals(newer.catalogue.field())) {
            return false;
        }
        heap.reserve(CatalogueWriter.heapBytesToMerge(newer.catalogue, older));
        // Only just later, so that it outranks no upload that comes meanwhile.
        store.store(
                operator,
                newer.stored.plusMillis(1),
                () -> null,
                draft -> CatalogueWriter.merge(draft, newer.catalogue, older, gained, store::requireRoom));
        return true;
    }

    private static Instant timeOf(String file) {
        try {
            return NAME.parse(file, Instant::from);
        } catch (DateTimeParseException e) {
            throw new Refusal(404, file + " is not the name of a catalogue's file.");
        }
    }

    private static Refusal noCopy() {
        return new Refusal(503, "This node has no copy of the catalogue yet.");
    }
}
