package hushcount.cli.setup;

import hushcount.server.identity.NodeDirectory;
import hushcount.server.store.DayKeys;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the removed members that ran from a folder have left in it. Nothing is deleted, since a node that was given up may hold the
 * last copy of a day.
 */
final class FormerMembers {
    private static final Logger LOG = LoggerFactory.getLogger(FormerMembers.class);
    private static final String PREFIX = "removed-";

    private FormerMembers() {}

    /** The data stays within {@code data}, which may be a disk of its own. A link to it keeps the former folder whole. */
    static void setAside(NodeDirectory directory, String id) throws IOException {
        Path aside = Files.createTempDirectory(directory.root(), PREFIX + id + "-");
        Path dataAside = directory.data().resolve(aside.getFileName());
        LOG.warn("{} has left the cluster, so its files are moved to {} and {}", id, aside, dataAside);
        PrivateFiles.makePrivate(directory.data());
        moveInto(
                Directories.create(dataAside),
                Directories.list(directory.data()).stream()
                        .filter(entry -> !isSetAside(entry) && !entry.endsWith("lost+found"))
                        .toList());
        Files.createSymbolicLink(new NodeDirectory(aside).data(), aside.relativize(dataAside));
        // The configuration goes last, so that a folder without it holds nothing of the old member.
        moveInto(
                aside,
                List.of(
                        directory.witness(),
                        directory.knownTokens(),
                        directory.startMark(),
                        directory.roster(),
                        directory.config()));
    }

    /** A removed member's ledgers never serve again, and no erasure would find them here. Its counts stay readable. */
    static void eraseListeners(NodeDirectory directory) throws IOException {
        // 4.0.0 moved the data beside the other files.
        for (Path parent : List.of(directory.root(), directory.data())) {
            for (Path entry : Directories.list(parent)) {
                if (isSetAside(entry)) {
                    DayKeys.destroyBefore(entry, Integer.MAX_VALUE);
                }
            }
        }
    }

    private static boolean isSetAside(Path entry) {
        return entry.getFileName().toString().startsWith(PREFIX);
    }

    private static void moveInto(Path folder, List<Path> paths) throws IOException {
        for (Path path : paths) {
            if (Files.exists(path)) {
                Directories.move(path, folder.resolve(path.getFileName()));
            }
        }
    }
}
