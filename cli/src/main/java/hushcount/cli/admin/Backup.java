package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.setup.PrivateFiles;
import hushcount.server.admin.DayBackups;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;

/** Brings a folder of backups up to date. */
record Backup(BackupFolder backups, Api api) {
    private static final String DRAFT = ".partial";

    /** With no day chosen, takes every closed day. Days that are here already are left alone. */
    void run(List<LocalDate> chosen) throws IOException {
        DayBackups.Catalogue catalogue = backups.catalogue(api);
        PrivateFiles.write(backups.label(), catalogue.cluster() + "\n");
        Parts parts = new Parts("backed up");
        String controller = catalogue.controller();
        // First, so that it is never older than a day here.
        if (controller == null) {
            System.err.println("The cluster is halted, so its settings and tokens are not backed up: they may be old.");
        } else {
            parts.attempt(controller, () -> downloadController(controller));
        }
        List<LocalDate> days = (chosen.isEmpty() ? catalogue.days() : chosen)
                .stream().filter(day -> !Files.exists(backups.folder(day))).toList();
        for (LocalDate day : days) {
            parts.attempt(day, () -> download(day, catalogue.counterShardsOf(day)));
        }
        parts.requireAll();
        if (days.isEmpty()) {
            System.out.println(
                    catalogue.days().isEmpty() ? "No day is closed yet." : backups.root() + " is up to date.");
        }
    }

    private void downloadController(String file) throws IOException {
        if (!file.matches("[-T\\d]+\\" + DayBackups.CONTROLLER_SUFFIX)) {
            throw new Failure("that is not the name of a controller's file");
        }
        Path draft = backups.root().resolve(file + DRAFT);
        try {
            fetch(file, draft);
            Directories.sync(draft);
            Directories.move(draft, backups.root().resolve(file));
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    private void download(LocalDate day, int counterShards) throws IOException {
        Path draft = backups.root().resolve(day + DRAFT);
        Directories.deleteTree(draft);
        PrivateFiles.createDirectories(draft);
        try {
            for (String file : BackupFolder.files(day, counterShards)) {
                fetch(file, draft.resolve(file));
            }
            Directories.syncTree(draft);
            Directories.move(draft, backups.folder(day));
        } finally {
            Directories.deleteTree(draft);
        }
    }

    private void fetch(String file, Path to) throws IOException {
        try (OutputStream out = Files.newOutputStream(to)) {
            api.copy(BackupFolder.PATH + "/" + file, out);
        }
    }
}
