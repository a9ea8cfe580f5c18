package hushcount.cli.admin;

import hushcount.cli.api.Failure;
import hushcount.cli.setup.PrivateFiles;
import hushcount.formats.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import tools.jackson.core.JacksonException;

/** One day in a folder of backups. */
record DayFolder(LocalDate day, Path path) {
    /**
     * Lets a backup find damage without the key that opens the files. Days of stored formats 1 and 2 have none.
     *
     * @param releases the cluster's fingerprint of the day
     * @param crc32c by file name, of the bytes as they came from the cluster
     */
    record Manifest(int version, String releases, Map<String, Long> crc32c) {
        static final int VERSION = 1;

        boolean vouchesFor(Path file) {
            try (var in = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
                in.transferTo(OutputStream.nullOutputStream());
                return Long.valueOf(in.getChecksum().getValue()).equals(crc32c.get(String.valueOf(file.getFileName())));
            } catch (IOException missingOrUnreadable) {
                return false;
            }
        }
    }

    Path plan() {
        return path.resolve(day + ".plan");
    }

    /** No shard is of use without the plan, so it is kept twice. */
    Path sparePlan() {
        return path.resolve(day + ".plan.spare");
    }

    List<Path> shards(int count) {
        return IntStream.range(0, count)
                .mapToObj(shard -> path.resolve(day + "." + shard))
                .toList();
    }

    /** The name under which the cluster knows one of the files. */
    String nameOf(Path file) {
        return String.valueOf((file.equals(sparePlan()) ? plan() : file).getFileName());
    }

    Optional<Manifest> manifest() throws IOException {
        if (!Files.exists(manifestFile())) {
            return Optional.empty();
        }
        try {
            Manifest manifest = Json.read(Files.readAllBytes(manifestFile()), Manifest.class);
            if (manifest.version() == Manifest.VERSION && manifest.crc32c() != null) {
                return Optional.of(manifest);
            }
        } catch (JacksonException e) {
            // Reported below.
        }
        throw new Failure(manifestFile() + " is damaged. Move " + path + " elsewhere, and back up again.");
    }

    void write(Manifest manifest) throws IOException {
        PrivateFiles.writeJson(manifestFile(), manifest);
    }

    private Path manifestFile() {
        return path.resolve("manifest.json");
    }
}
