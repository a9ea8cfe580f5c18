package hushcount.server.ledger;

import hushcount.server.ledger.legacy.LedgerFile;
import hushcount.server.ledger.state.Ledger;
import hushcount.server.ledger.state.Twin;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A child's first state in the making: a twin of the parent's upper half, and a snapshot with the twin's records. */
final class Seed implements AutoCloseable {
    private final Twin twin;
    private final Path snapshot;
    private final LedgerFile out;

    /** Takes over the twin. */
    Seed(Twin twin, Path snapshot) throws IOException {
        this.twin = twin;
        this.snapshot = snapshot;
        try {
            out = new LedgerFile(Files.createDirectories(snapshot).resolve(LedgerFile.SEED));
        } catch (IOException | RuntimeException e) {
            twin.close();
            throw e;
        }
    }

    Twin twin() {
        return twin;
    }

    /** Returns whether there was a record to take. */
    boolean step() throws IOException {
        byte[] record = twin.step();
        if (record != null) {
            out.add(record);
        }
        return record != null;
    }

    /** Completes the snapshot, and returns the ledger that restoring it would give. */
    Ledger finish(Ledger.Split split) throws IOException {
        twin.become(split);
        while (step()) {}
        out.commit();
        Ledger state = twin.take();
        try {
            ArchivedBytes.write(snapshot, state.archivedBytes());
        } catch (IOException e) {
            state.close();
            throw e;
        }
        return state;
    }

    @Override
    public void close() throws IOException {
        twin.close();
        out.close();
        Directories.deleteTree(snapshot);
    }
}
