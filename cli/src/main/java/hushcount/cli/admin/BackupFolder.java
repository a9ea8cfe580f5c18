package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.server.admin.DayBackups;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A folder of backups: {@code cluster} names their cluster, each day has a folder that appears only when whole, and the
 * controller's files lie beside them.
 */
record BackupFolder(Path root) {
    static final String PATH = "/v1/backups";

    /** What the cluster has to back up. Fails if this folder is another cluster's. */
    DayBackups.Catalogue catalogue(Api api) throws IOException {
        var catalogue = Json.MAPPER.treeToValue(api.read(PATH).require(), DayBackups.Catalogue.class);
        if (Files.exists(label()) && !Files.readString(label()).strip().equals(catalogue.cluster())) {
            throw new Failure(
                    root + " holds backups of another cluster than " + catalogue.cluster() + ", which answered");
        }
        return catalogue;
    }

    Path label() {
        return root.resolve("cluster");
    }

    Path folder(LocalDate day) {
        return root.resolve(day.toString());
    }

    List<LocalDate> days() throws IOException {
        return names().filter(name -> name.matches("\\d{4}-\\d\\d-\\d\\d"))
                .map(LocalDate::parse)
                .toList();
    }

    /** The newest first. */
    List<Path> controllerFiles() throws IOException {
        return names().filter(name -> name.matches("\\d.*") && name.endsWith(DayBackups.CONTROLLER_SUFFIX))
                .map(root::resolve)
                .toList()
                .reversed();
    }

    /** A day's files, in the order in which they are restored. */
    static List<String> files(LocalDate day, int counterShards) {
        return Stream.concat(
                        Stream.of(day + ".plan"),
                        IntStream.range(0, counterShards).mapToObj(shard -> day + "." + shard))
                .toList();
    }

    private Stream<String> names() throws IOException {
        return Directories.list(root).stream().map(path -> String.valueOf(path.getFileName()));
    }
}
