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
        DayBackups.Contents contents = backups.contents(api);
        PrivateFiles.write(backups.label(), contents.cluster() + "\n");
        Parts parts = new Parts("backed up");
        String controller = contents.controller();
        // First, so that it is never older than a day here.
        if (controller == null) {
            System.err.println("The cluster is halted, so its settings and tokens are not backed up: they may be old.");
        } else {
            parts.attempt(controller, () -> download(controller, DayBackups.CONTROLLER_SUFFIX));
        }
        String catalogue = contents.catalogue();
        if (catalogue != null && !Files.exists(backups.root().resolve(catalogue))) {
            parts.attempt(catalogue, () -> replaceCatalogue(catalogue));
        }
        List<LocalDate> days = (chosen.isEmpty() ? contents.days() : chosen)
                .stream().filter(day -> !Files.exists(backups.folder(day))).toList();
        for (LocalDate day : days) {
            parts.attempt(day, () -> download(day, contents.counterShardsOf(day)));
        }
        parts.requireAll();
        if (days.isEmpty()) {
            System.out.println(
                    contents.days().isEmpty() ? "No day is closed yet." : backups.root() + " is up to date.");
        }
    }

    /** Only the newest is ever restored, and each may be large. */
    private void replaceCatalogue(String file) throws IOException {
        download(file, DayBackups.CATALOGUE_SUFFIX);
        for (Path older :
                backups.files(DayBackups.CATALOGUE_SUFFIX).stream().skip(1).toList()) {
            Files.delete(older);
        }
    }

    private void download(String file, String suffix) throws IOException {
        if (!file.matches("[-T\\d]+\\" + suffix)) {
            throw new Failure("that is not the name of a backup's file");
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
