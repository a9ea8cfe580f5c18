package hushcount.server.ledger.legacy;

import hushcount.server.store.DamagedFileException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Remembers, outside the Raft log, that a node's copy of a shard has come to an {@link Erasure}. The copy must then store no earlier entry
 * with events, even while it is not loaded. It could help to commit one that no surviving copy can judge.
 */
public final class ErasureNote {
    private final Path file;

    public ErasureNote(Path directory, int shard) {
        file = directory.resolve("erased-" + shard);
    }

    /** For each entry, before the log takes it. */
    public synchronized void requireStorable(byte[] entry) throws IOException {
        if (ErasedEntry.isOne(entry)) {
            write(ErasedEntry.decode(entry).erasure());
        } else if (OlderEntries.holdsEvents(entry)) {
            Optional<Erasure> noted = read();
            if (noted.isPresent()) {
                noted.get().requireApplicable(entry);
            }
        }
    }

    public synchronized void write(Erasure erasure) throws IOException {
        if (read().filter(noted -> noted.sinceMillis() >= erasure.sinceMillis()).isEmpty()) {
            erasure.writeTo(file);
        }
    }

    /** A lost note can cost time but no count, since the ledger refuses to apply such entries too. */
    private Optional<Erasure> read() throws IOException {
        try {
            return Erasure.readFrom(file);
        } catch (DamagedFileException e) {
            return Optional.empty();
        }
    }
}
