package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.setup.PrivateFiles;
import hushcount.server.cluster.DayBackups;
import hushcount.server.config.Json;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A folder of backups: {@code cluster} names their cluster, and each day has a folder that appears only when whole. */
final class BackupFolder {
    private static final String PATH = "/v1/backups";

    private interface DayWork {
        void run(LocalDate day) throws IOException;
    }

    private final Path root;
    private final Api api;
    private final DayBackups.Catalogue catalogue;

    BackupFolder(Path root, Api api) throws IOException {
        this.root = root;
        this.api = api;
        this.catalogue = Json.MAPPER.treeToValue(api.read(PATH).require(), DayBackups.Catalogue.class);
        if (Files.exists(label()) && !Files.readString(label()).strip().equals(catalogue.cluster())) {
            throw new Failure(
                    root + " holds backups of another cluster than " + catalogue.cluster() + ", which answered");
        }
    }

    /** With no day chosen, takes every closed day. Days that are here already are left alone. */
    void backUp(List<LocalDate> chosen) throws IOException {
        PrivateFiles.write(label(), catalogue.cluster() + "\n");
        List<LocalDate> days = (chosen.isEmpty() ? catalogue.days() : chosen)
                .stream().filter(day -> !Files.exists(folder(day))).toList();
        if (days.isEmpty()) {
            System.out.println(catalogue.days().isEmpty() ? "No day is closed yet." : root + " is up to date.");
        }
        forEach(days, "backed up", this::download);
    }

    /** With no day chosen, takes every day that is here. */
    void restore(List<LocalDate> chosen) throws IOException {
        List<LocalDate> days = !chosen.isEmpty()
                ? chosen
                : Directories.list(root).stream()
                        .map(path -> String.valueOf(path.getFileName()))
                        .filter(name -> name.matches("\\d{4}-\\d\\d-\\d\\d"))
                        .map(LocalDate::parse)
                        .toList();
        if (days.isEmpty()) {
            throw new Failure(root + " holds no backup. Give the folder that 'admin backup' was given.");
        }
        forEach(days, "restored", this::upload);
    }

    private void download(LocalDate day) throws IOException {
        Path draft = root.resolve(day + ".partial");
        Directories.deleteTree(draft);
        PrivateFiles.createDirectories(draft);
        try {
            for (String file : files(day)) {
                try (OutputStream out = Files.newOutputStream(draft.resolve(file))) {
                    api.copy(PATH + "/" + file, out);
                }
            }
            Directories.syncTree(draft);
            Directories.move(draft, folder(day));
        } finally {
            Directories.deleteTree(draft);
        }
    }

    private void upload(LocalDate day) throws IOException {
        List<Path> files = files(day).stream().map(folder(day)::resolve).toList();
        for (Path file : files) {
            if (!Files.isRegularFile(file)) {
                throw new Failure(file + " is missing");
            }
        }
        for (Path file : files) {
            api.upload(PATH + "/" + file.getFileName(), file);
        }
    }

    /** One day's failure does not keep the others from their turn. */
    private static void forEach(List<LocalDate> days, String done, DayWork work) throws IOException {
        int failed = 0;
        for (LocalDate day : days) {
            try {
                work.run(day);
                System.out.println(day + " is " + done + ".");
            } catch (Failure e) {
                System.err.println(day + " is not " + done + ": " + e.getMessage());
                failed++;
            }
        }
        if (failed > 0) {
            throw new Failure(failed + " of " + days.size() + " days failed");
        }
    }

    private List<String> files(LocalDate day) {
        return Stream.concat(
                        Stream.of(day + ".plan"),
                        IntStream.range(0, catalogue.counterShards()).mapToObj(shard -> day + "." + shard))
                .toList();
    }

    private Path folder(LocalDate day) {
        return root.resolve(day.toString());
    }

    private Path label() {
        return root.resolve("cluster");
    }
}
