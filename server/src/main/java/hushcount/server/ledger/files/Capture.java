package hushcount.server.ledger.files;

import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.file.Path;

/** The state at one entry of the log, held until it has been written into a snapshot. */
public final class Capture implements AutoCloseable {
    private final ShardFiles owner;
    private final Reading reading;
    private final HashRange part;

    Capture(ShardFiles owner, Reading reading, HashRange part) {
        this.owner = owner;
        this.reading = reading;
        this.part = part;
    }

    /**
     * Writes what was pending as a run, and fills the directory with links to the files and with a manifest. It must be on the
     * same file system, and counts for nothing until {@link hushcount.server.store.Manifest#seal} has synced it. After a
     * failure, such as a full disk, the shard's files are as sound as before.
     */
    public void writeInto(Path snapshot) throws IOException {
        owner.writeSnapshot(reading.views(), part, snapshot);
    }

    /** Says which files a snapshot has, and what each slot is made of. */
    public static byte[] listingIn(Path snapshot) throws IOException {
        return ShardManifest.bytesIn(snapshot);
    }

    @Override
    public void close() {
        reading.close();
    }
}
