package hushcount.cli.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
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
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** One day in a folder of backups. */
record DayFolder(LocalDate day, Path path) {
    static final String MANIFEST = "manifest.json";

    record Checksum(long bytes, long crc32c) {}

    /**
     * Lets a backup find damage without the key that opens the files. Days of stored formats 1 and 2 have none.
     *
     * @param releases the cluster's fingerprint of the day
     * @param wholeReleases if the day was cut back, its fingerprint once its end has returned
     * @param files by name, of the bytes as they came from the cluster, and of their parity
     */
    record Manifest(
            int version,
            String releases,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String wholeReleases,

            Map<String, Checksum> files) {
        static final int VERSION = 1;

        boolean vouchesFor(Path file) {
            try (var in = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
                long bytes = in.transferTo(OutputStream.nullOutputStream());
                return new Checksum(bytes, in.getChecksum().getValue()).equals(files.get(nameOf(file)));
            } catch (IOException missingOrUnreadable) {
                return false;
            }
        }
    }

    static String nameOf(Path file) {
        return String.valueOf(file.getFileName());
    }

    /**
     * Where a day without a manifest is saved again. Its own files stay, since they may hold releases that the cluster has
     * lost.
     */
    DayFolder secondCopy() {
        return new DayFolder(day, path.resolve("checked"));
    }

    Path plan() {
        return path.resolve(day + ".plan");
    }

    Path shard(int number) {
        return path.resolve(day + "." + number);
    }

    /** Rankings need every shard, and estimates nearly all, so the loss of one file would cost most of the day's reads. */
    Path parity() {
        return path.resolve(day + ".parity");
    }

    /** Writes a file anew from the others and their parity, if the day has one. Only its seal can tell whether they were sound. */
    boolean rebuild(Path file, Path into) throws IOException {
        Optional<Manifest> manifest = manifest().filter(found -> found.files().containsKey(nameOf(file)));
        if (manifest.isPresent()) {
            try (OutputStream out = Files.newOutputStream(into)) {
                rebuild(manifest.get(), file, out);
            }
        }
        return manifest.isPresent();
    }

    private void rebuild(Manifest manifest, Path file, OutputStream out) throws IOException {
        List<Path> others = manifest.files().keySet().stream()
                .map(path::resolve)
                .filter(other -> !other.equals(file))
                .toList();
        Parity.write(
                others,
                Objects.requireNonNull(manifest.files().get(nameOf(file))).bytes(),
                out);
    }

    /** For a day that the cluster can no longer send. Returns whether a file was damaged, and fails if that cannot be mended. */
    boolean mendFromParity() throws IOException {
        Optional<Manifest> manifest = manifest();
        if (manifest.isEmpty()) {
            return Files.exists(secondCopy().path()) && secondCopy().mendFromParity();
        }
        List<Path> unsound = manifest.get().files().keySet().stream()
                .map(path::resolve)
                .filter(file -> !manifest.get().vouchesFor(file))
                .toList();
        if (unsound.isEmpty()) {
            return false;
        }
        Path file = unsound.getFirst();
        if (unsound.size() > 1 || !manifest.get().files().containsKey(nameOf(parity()))) {
            throw new Failure("the cluster no longer has it, and these files are damaged or missing: "
                    + unsound.stream().map(DayFolder::nameOf).collect(Collectors.joining(", "))
                    + ". Take them from another copy, or remove the day's folder.");
        }
        Backup.write(file, out -> rebuild(manifest.get(), file, out));
        if (!manifest.get().vouchesFor(file)) {
            throw new Failure("the cluster no longer has it, and " + file + " does not match its manifest.");
        }
        System.err.println(file + " was damaged or missing, and is rebuilt.");
        return true;
    }

    Optional<Manifest> manifest() throws IOException {
        if (!Files.exists(manifestFile())) {
            return Optional.empty();
        }
        try {
            Manifest manifest = Json.read(Files.readAllBytes(manifestFile()), Manifest.class);
            if (manifest.version() == Manifest.VERSION && manifest.files() != null) {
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
        return path.resolve(MANIFEST);
    }
}
