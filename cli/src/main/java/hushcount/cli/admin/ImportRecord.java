package hushcount.cli.admin;

import hushcount.cli.api.Failure;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;

/**
 * The days that are known to be imported, as an empty file for each in the {@code admin} folder. A cluster without a store cannot tell
 * that all its disks were put back to before an import, and would give that day a second budget.
 */
record ImportRecord(Path admin, boolean clusterHasStore) {
    /** Before anything is imported. */
    void requireNoneOf(List<LocalDate> missingDays) {
        if (!clusterHasStore && !Files.isWritable(admin)) {
            throw new Failure("nothing was imported: without an object store, the imported days are recorded in "
                    + admin + ", which cannot be written");
        }
        for (LocalDate day : missingDays) {
            if (Files.exists(fileOf(day))) {
                throw new Failure("nothing was imported: %s says that %s has been imported, but the cluster lacks it."
                                .formatted(fileOf(day), day)
                        + " A day spends its budget once, so restore it from a backup.");
            }
        }
    }

    void add(LocalDate day) throws IOException {
        if (Files.isWritable(admin) && !Files.exists(fileOf(day))) {
            Directories.syncParentOf(Files.write(fileOf(day), new byte[0]));
        }
    }

    private Path fileOf(LocalDate day) {
        return admin.resolve("imported-" + day);
    }
}
