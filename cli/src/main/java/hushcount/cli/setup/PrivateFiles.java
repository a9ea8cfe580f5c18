package hushcount.cli.setup;

import hushcount.server.config.Json;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Files that only their owner can read, and that appear whole or not at all. */
public final class PrivateFiles {
    public static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private PrivateFiles() {}

    public static Path createDirectories(Path directory) throws IOException {
        return Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    public static void writeJson(Path file, Object value) throws IOException {
        write(file, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
    }

    public static void write(Path file, String text) throws IOException {
        Path directory =
                createDirectories(Objects.requireNonNull(file.toAbsolutePath().getParent()));
        Path draft = Files.createTempFile(directory, ".", ".tmp", OWNER_ONLY);
        Files.writeString(draft, text, StandardCharsets.UTF_8, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Directories.move(draft, file);
    }
}
