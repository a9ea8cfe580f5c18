package hushcount.cli.setup;

import hushcount.cli.api.Failure;
import hushcount.formats.Json;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;

/** Files that only their owner can read, and that appear whole or not at all. */
public final class PrivateFiles {
    public static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private static final Set<PosixFilePermission> PRIVATE_FOLDER = PosixFilePermissions.fromString("rwx------");

    private PrivateFiles() {}

    public static Path createDirectories(Path directory) throws IOException {
        return Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(PRIVATE_FOLDER));
    }

    /**
     * Creates a folder, or closes it to other users. It may be a link or a mount point, and then the folder around it
     * protects nothing.
     */
    static void makePrivate(Path directory) throws IOException {
        if (Files.isSymbolicLink(directory) && !Files.exists(directory)) {
            throw new Failure(directory + " is a link to " + Files.readSymbolicLink(directory)
                    + ", which does not exist. Is its disk mounted?");
        }
        Path real = createDirectories(directory).toRealPath();
        try {
            Files.setPosixFilePermissions(real, PRIVATE_FOLDER);
        } catch (FileSystemException e) {
            throw new Failure(
                    real + " must be writable and belong to the user " + System.getProperty("user.name")
                            + ", so that it can be closed to other users",
                    e);
        }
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
