package hushcount.server.raft.log;

import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Looks at the headers of a stopped node's logs. */
public final class LogVersions {
    private LogVersions() {}

    /** A log file that only a newer release can read, of any group in a {@code RatisHost}'s directory. */
    public static Optional<Path> findNewer(Path directory) throws IOException {
        for (Path file : Files.exists(directory) ? Directories.filesUnder(directory) : List.<Path>of()) {
            Optional<LogSegment> segment = LogSegment.named(file);
            boolean setAside = file.endsWith("damaged/" + file.getFileName());
            if (segment.isPresent() && !setAside && segment.get().isOfNewerVersion()) {
                return Optional.of(file);
            }
        }
        return Optional.empty();
    }
}
