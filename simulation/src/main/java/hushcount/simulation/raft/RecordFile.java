package hushcount.simulation.raft;

import hushcount.env.Environment;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Crc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A file of checksummed records, written and synced in the background, with one sync for all who wait together. */
final class RecordFile {
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    private final Environment env;
    private final ReplicaFiles replica;
    private final Path path;
    private ByteWriter unwritten = new ByteWriter();
    private boolean startsOver;
    private CompletableFuture<Void> lastSync = CompletableFuture.completedFuture(null);
    private @Nullable CompletableFuture<Void> nextSync;
    private @Nullable Long writingSinceNanos;

    RecordFile(Environment env, ReplicaFiles replica) {
        this.env = env;
        this.replica = replica;
        path = replica.directory().resolve("log_0");
    }

    /** The records before a torn end. After damage, the replica no longer vouches for its past. */
    List<ByteReader> read() throws IOException {
        List<ByteReader> records = new ArrayList<>();
        ByteReader in = new ByteReader(Files.exists(path) ? Files.readAllBytes(path) : new byte[0]);
        while (in.remaining() >= HEADER_BYTES) {
            int length = in.readInt();
            boolean soundLength = in.readInt() == ~length;
            int checksum = in.readInt();
            if (soundLength && length > in.remaining()) {
                break;
            }
            if (!soundLength || Crc.of(in.array(), in.position(), length) != checksum) {
                replica.setAside(path, new DamagedFileException(path, "a record fails its checksum"), () -> false);
                break;
            }
            records.add(new ByteReader(in.readRaw(length)));
        }
        return records;
    }

    void append(byte[] record) {
        unwritten
                .writeInt(record.length)
                .writeInt(~record.length)
                .writeInt(Crc.of(record, 0, record.length))
                .writeRaw(record);
    }

    /** The records from here on will replace the file, in one step. */
    void startOver() {
        unwritten.clear();
        startsOver = true;
    }

    /** Once one has failed, all later ones do. */
    CompletableFuture<Void> sync() {
        if (nextSync == null && unwritten.size() > 0) {
            lastSync = lastSync.thenRunAsync(this::write, env::spawn);
            nextSync = lastSync;
        }
        return lastSync;
    }

    boolean hangs(Duration longest) {
        return writingSinceNanos != null && env.nanoTime() - writingSinceNanos > longest.toNanos();
    }

    private void write() {
        writingSinceNanos = env.nanoTime();
        byte[] bytes = unwritten.toByteArray();
        boolean replaces = startsOver;
        Path target = replaces ? path.resolveSibling("log.tmp") : path;
        unwritten = new ByteWriter();
        startsOver = false;
        nextSync = null;
        try {
            Files.write(
                    target,
                    bytes,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.WRITE,
                    replaces ? StandardOpenOption.TRUNCATE_EXISTING : StandardOpenOption.APPEND);
            Directories.sync(target);
            if (replaces) {
                Directories.move(target, path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            writingSinceNanos = null;
        }
    }
}
