package hushcount.server.raft.host;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Makes files fail every read for a while, and changes none of their bytes. */
public final class FailedReads {
    private final Path scratch;
    private final Map<Path, Path> soundFiles = new HashMap<>();

    public FailedReads(Path root) throws IOException {
        scratch = Files.createDirectory(root.resolve("failed-reads"));
    }

    public void strike(Path file) throws IOException {
        soundFiles.put(file, Files.createLink(scratch.resolve("sound-" + soundFiles.size()), file));
        // A directory opens as a file does, and then fails every read.
        Files.move(Files.createSymbolicLink(scratch.resolve("link"), scratch), file, ATOMIC_MOVE);
    }

    /** Files that were moved meanwhile stay so. */
    public void end() throws IOException {
        for (var file : soundFiles.entrySet()) {
            if (Files.isSymbolicLink(file.getKey())) {
                Files.move(file.getValue(), file.getKey(), ATOMIC_MOVE);
            }
        }
    }
}
