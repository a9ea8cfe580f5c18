package hushcount.cli.admin;

import hushcount.server.admin.DayBackups;
import hushcount.server.admin.EditionNote;
import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Puts the catalogue back before the days, and their editions after them, since only their plans tell which are needed. */
record CatalogueRestore(BackupPlace place, Uploads uploads, Parts parts) {
    void restoreNewest() throws IOException {
        for (String file : place.catalogues().files()) {
            if (parts.attemptIfNeeded(file, () -> {
                send(file);
                return true;
            })) {
                return;
            }
        }
    }

    void restoreEditions() {
        parts.attemptIfNeeded("The catalogue of each earlier day", () -> {
            if (daysWithoutEdition().isEmpty()) {
                return false;
            }
            for (String file : place.catalogues().files()) {
                parts.attemptIfNeeded(file, () -> {
                    send(file);
                    return false;
                });
                if (daysWithoutEdition().isEmpty()) {
                    return true;
                }
            }
            System.err.println(
                    "The catalogues that these days were counted with were removed, or are not in this backup: "
                            + daysWithoutEdition() + ".");
            return false;
        });
    }

    private List<LocalDate> daysWithoutEdition() {
        DayBackups.Contents contents = BackupFolder.contentsOf(uploads.api());
        return Optional.ofNullable(contents.catalogue())
                .flatMap(file -> BackupFolder.noteOf(file, uploads.api()))
                .map(EditionNote::days)
                .map(served -> contents.days().stream()
                        .filter(day -> !served.contains(day))
                        .toList())
                .orElse(List.of());
    }

    private void send(String file) throws IOException {
        uploads.send(place.checkOutCatalogue(file), Map.of()).require();
    }
}
