package hushcount.server.counter.copy;

import hushcount.server.counter.file.Archive;
import hushcount.server.counter.file.DayContents;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;

/** The node's most recently read archives, so that mappings and memory stay level however many days it keeps. */
public final class OpenArchives implements AutoCloseable {
    private static final int MOST_OPEN = 512;

    private final LinkedHashMap<Path, Archive> open = new LinkedHashMap<>(16, 0.75f, true);

    synchronized DayContents contents(Path path) throws IOException {
        Archive archive = open.get(path);
        if (archive == null) {
            archive = Archive.open(path);
            open.put(path, archive);
            if (open.size() > MOST_OPEN) {
                open.pollFirstEntry().getValue().close();
            }
        }
        return archive.contents();
    }

    /** For a file that was replaced or deleted. */
    synchronized void forget(Path path) {
        Archive archive = open.remove(path);
        if (archive != null) {
            archive.close();
        }
    }

    @Override
    public synchronized void close() {
        open.values().forEach(Archive::close);
        open.clear();
    }
}
