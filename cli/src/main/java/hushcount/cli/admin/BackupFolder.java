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
 * files of the controller and the catalogue lie beside them.
 */
record BackupFolder(Path root) {
    static final String PATH = "/v1/backups";

    /** What the cluster has to back up. Fails if this folder is another cluster's. */
    DayBackups.Contents contents(Api api) throws IOException {
        var contents = Json.MAPPER.treeToValue(api.read(PATH).require(), DayBackups.Contents.class);
        if (Files.exists(label()) && !Files.readString(label()).strip().equals(contents.cluster())) {
            throw new Failure(
                    root + " holds backups of another cluster than " + contents.cluster() + ", which answered");
        }
        return contents;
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

    /** Those beside the days, the newest first. */
    List<Path> files(String suffix) throws IOException {
        return names().filter(name -> name.matches("\\d.*") && name.endsWith(suffix))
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
