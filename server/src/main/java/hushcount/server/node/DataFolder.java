package hushcount.server.node;

import hushcount.formats.Json;
import hushcount.server.raft.log.LogVersions;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.ChecksummedInput;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.FileFormat;
import hushcount.wire.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Marks a data directory with its stored format, which keeps older releases out, and with its cluster, since another
 * cluster's Raft logs could pass for this one's.
 */
final class DataFolder {
    /** The mark's version is the whole folder's stored format, which is a level of the cluster. This is the newest. */
    static final FileFormat FORMAT = new FileFormat("HCOW", Program.LEVELS.newest());

    private record Owner(String cluster, String node) {}

    private DataFolder() {}

    /** Refuses what a newer release has written. It changes nothing. */
    static void requireReadable(Path data) throws IOException {
        int format = formatOf(data).map(FileFormat::version).orElse(0);
        if (format > FORMAT.version()) {
            throw newer(data + " has stored format " + format);
        }
        // A log's header has no checksum, so it is believed only for want of a mark.
        Optional<Path> log = format == 0 ? LogVersions.findNewer(data.resolve("raft")) : Optional.empty();
        if (log.isPresent()) {
            throw newer(log.get() + " is a log of a newer format");
        }
    }

    /**
     * Marks the folder with at least that level, and returns the level that it has. This must precede every write at that level, so
     * that no older release meets a folder that is half converted.
     */
    static int claim(Path data, String cluster, String node, int leastLevel) throws IOException {
        Owner self = new Owner(cluster, node);
        Optional<FileFormat> format = formatOf(data);
        Optional<Owner> marked = format.isPresent() ? ownerOf(data, format.get()) : Optional.empty();
        if (marked.isPresent()) {
            Owner owner = marked.get();
            if (!owner.equals(self)) {
                throw new IOException(data + " belongs to node " + owner.node() + " of cluster " + owner.cluster()
                        + ", and this is node " + node + " of cluster " + cluster
                        + ". Move it away to start with an empty disk.");
            }
        }
        int found = marked.isPresent() ? format.orElseThrow().version() : 0;
        if (found < leastLevel) {
            Files.createDirectories(data);
            AtomicFile.write(mark(data), new FileFormat(FORMAT.tag(), leastLevel), Json.write(self));
        }
        return Math.max(found, leastLevel);
    }

    static boolean hasLostItsMark(Path data) {
        return Files.notExists(mark(data));
    }

    /** A damaged mark is written anew, as any damaged file of the folder is replaced. */
    private static Optional<Owner> ownerOf(Path data, FileFormat format) throws IOException {
        try {
            return Optional.of(Json.read(AtomicFile.read(mark(data), format), Owner.class));
        } catch (DamagedFileException e) {
            return Optional.empty();
        }
    }

    private static Optional<FileFormat> formatOf(Path data) throws IOException {
        try {
            return Files.exists(mark(data))
                    ? Optional.of(ChecksummedInput.formatOf(mark(data), FORMAT))
                    : Optional.empty();
        } catch (DamagedFileException e) {
            return Optional.empty();
        }
    }

    private static IOException newer(String finding) {
        return new IOException(
                "%s, and hushcount %s reads folders up to format %d. Nothing was changed. Run the release that last used this folder, or a later one."
                        .formatted(finding, Program.VERSION, FORMAT.version()));
    }

    private static Path mark(Path data) {
        return data.resolve("owner");
    }
}
