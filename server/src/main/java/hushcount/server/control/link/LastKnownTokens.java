package hushcount.server.control.link;

import hushcount.formats.Json;
import hushcount.server.identity.Token;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tokens' hashes as of a node's last view, kept so that it can still be monitored when it starts and finds no
 * controller. One of them may have been revoked since, so they must open nothing but the node's account of itself.
 */
public final class LastKnownTokens {
    private static final Logger LOG = LoggerFactory.getLogger(LastKnownTokens.class);
    private static final FileFormat FORMAT = new FileFormat("HCKT", 1);

    private record Saved(List<Token> tokens) {}

    private final Path file;
    private volatile List<Token> tokens;

    /** @param first those of a node that has never had a view */
    public LastKnownTokens(Path file, List<Token> first) throws IOException {
        this.file = file;
        try {
            tokens = Files.exists(file)
                    ? Json.read(AtomicFile.read(file, FORMAT), Saved.class).tokens()
                    : first;
        } catch (DamagedFileException e) {
            LOG.warn("{} is damaged, so no token is taken until the controller answers", file);
            tokens = List.of();
        }
    }

    public List<Token> get() {
        return tokens;
    }

    public void save(List<Token> newest) throws IOException {
        if (!newest.equals(tokens)) {
            AtomicFile.write(file, FORMAT, Json.write(new Saved(newest)));
            tokens = newest;
        }
    }
}
