package hushcount.cli.api;

import hushcount.server.store.Directories;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.UUID;
import java.util.zip.GZIPOutputStream;

/** Writes a user's file so that it appears only once it is complete. It is compressed if its name says so. */
public final class WholeFile {
    public interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    private WholeFile() {}

    public static void write(Path file, Content content) throws IOException {
        // Renaming onto a device or a link would replace it.
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS) && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
            throw new Failure(file + " is not a plain file. Name one, or leave out --out to write to standard output.");
        }
        // A process's id would not do: in containers that share the folder, each may be 1.
        Path draft = file.resolveSibling("." + file.getFileName() + "." + UUID.randomUUID() + ".part");
        Files.createDirectories(draft.toAbsolutePath().resolveSibling("."));
        try {
            boolean compress = new OutputName(file).isCompressed();
            try (OutputStream stored = Files.newOutputStream(draft);
                    OutputStream body = compress ? new GZIPOutputStream(stored, 1 << 16) : stored) {
                content.writeTo(body);
            }
            Directories.sync(draft);
            Directories.move(draft, file);
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}
