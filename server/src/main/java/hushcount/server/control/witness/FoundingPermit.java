package hushcount.server.control.witness;

import hushcount.formats.Json;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import hushcount.server.store.FileIdentity;
import hushcount.server.store.IdentifiedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Shows that a node's folder is the very one that {@code init} wrote, and has never been part of a cluster. A saved copy has
 * the same bytes, but not the same {@link FileIdentity}.
 */
public final class FoundingPermit {
    private static final FileFormat FORMAT = new FileFormat("HCFP", 1);

    /** An original that lies unused for longer has probably been copied, and the copies have run. */
    private static final Duration LIFE = Duration.ofDays(7);

    /**
     * @param identity null if copies are good too
     * @param folder tells a copy made of hard links, which shares the file's identity
     */
    private record Content(
            @Nullable FileIdentity identity, @Nullable FileIdentity folder) {}

    private final Path folder;
    private final Path file;
    private volatile Instant expiry;

    public FoundingPermit(NodeDirectory directory) throws IOException {
        folder = directory.root();
        file = directory.foundingPermit();
        expiry = Files.exists(file) ? readExpiry() : Instant.MIN;
    }

    public static void issue(NodeDirectory directory) throws IOException {
        FileIdentity folder = FileIdentity.of(directory.root());
        IdentifiedFile.write(directory.foundingPermit(), FORMAT, identity -> Json.write(new Content(identity, folder)));
    }

    /** For test clusters, whose folders scripts hand out to other machines. */
    public static void issueForCopiesToo(NodeDirectory directory) throws IOException {
        AtomicFile.write(directory.foundingPermit(), FORMAT, Json.write(new Content(null, null)));
    }

    public boolean isValidAt(Instant now) {
        return now.isBefore(expiry);
    }

    public void spend() throws IOException {
        expiry = Instant.MIN;
        if (Files.exists(file)) {
            // Emptied first, since a copy made of hard links has the same identity.
            Directories.sync(Files.write(file, new byte[0]));
            Files.delete(file);
        }
    }

    private Instant readExpiry() throws IOException {
        try {
            Content content = Json.read(AtomicFile.read(file, FORMAT), Content.class);
            FileIdentity named = content.identity();
            if (named == null) {
                return Instant.MAX;
            }
            return named.identifies(file)
                            && content.folder() != null
                            && content.folder().identifies(folder)
                    ? named.birth().plus(LIFE)
                    : Instant.MIN;
        } catch (DamagedFileException e) {
            return Instant.MIN;
        }
    }
}
