package hushcount.server.ingest;

import hushcount.formats.Json;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest start that each other node has told this one of. A folder that was put back or installed again has forgotten
 * a start, and nothing in that folder can show it. For one thread.
 */
final class StartRegister {
    private static final Logger LOG = LoggerFactory.getLogger(StartRegister.class);
    private static final FileFormat FORMAT = new FileFormat("VSTA", 1);

    /**
     * @param number by the node's own count
     * @param run tells two starts with one number apart
     */
    record Start(String node, int number, long run) {}

    private record Saved(Map<String, Start> latest) {}

    private final Path file;
    private Map<String, Start> latest = Map.of();

    StartRegister(Path file) throws IOException {
        this.file = file;
        try {
            if (Files.exists(file)) {
                latest = Json.read(AtomicFile.read(file, FORMAT), Saved.class).latest();
            }
        } catch (DamagedFileException e) {
            LOG.warn("{} is damaged, and is written anew", file);
        }
    }

    /** The node's latest start, which is that one unless its number was reached before. */
    Start enter(Start start) {
        Start known = latest.get(start.node());
        if (known != null && known.number() >= start.number()) {
            return known;
        }
        Map<String, Start> next = new TreeMap<>(latest);
        next.put(start.node(), start);
        try {
            AtomicFile.write(file, FORMAT, Json.write(new Saved(next)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        latest = next;
        return start;
    }
}
