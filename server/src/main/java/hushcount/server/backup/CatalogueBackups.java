package hushcount.server.backup;

import hushcount.server.admin.DayBackups;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.CatalogueStore;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.view.StoredCatalogue;
import hushcount.server.view.View;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Optional;

/** The catalogue's file in a backup. Its name, which the seal covers, says when it was stored. */
record CatalogueBackups(CatalogueStore store) {
    private static final DateTimeFormatter NAME = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HHmmss-SSS'" + DayBackups.CATALOGUE_SUFFIX + "'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    /** Writes the file's content, and fails unless its seal holds. */
    interface Opener {
        void open(OutputStream out) throws IOException;
    }

    Optional<String> fileOf(View view) {
        return Optional.ofNullable(view.schedule().catalogue()).map(catalogue -> NAME.format(catalogue.stored()));
    }

    /** A seal would vouch for damaged bytes for good. So they are checked while another node can be asked, and as they leave. */
    InputStream read(String file, View view) throws IOException {
        StoredCatalogue catalogue = view.schedule().catalogue();
        if (catalogue == null || !NAME.format(catalogue.stored()).equals(file)) {
            throw new Refusal(404, file + " is not the cluster's catalogue.");
        }
        CheckedFile content = store.content(catalogue.file())
                .orElseThrow(() -> new Refusal(503, "This node has no copy of the catalogue yet."));
        content.stream().transferTo(OutputStream.nullOutputStream());
        return content.stream();
    }

    void restore(DayBackups.Upload upload, Opener opener) throws IOException {
        Instant stored;
        try {
            stored = NAME.parse(upload.file(), Instant::from);
        } catch (DateTimeParseException e) {
            throw new Refusal(404, upload.file() + " is not the name of a catalogue's file.");
        }
        store.store(upload.caller().name(), stored, null, draft -> {
            try (OutputStream out = Files.newOutputStream(draft)) {
                opener.open(out);
            }
        });
    }
}
