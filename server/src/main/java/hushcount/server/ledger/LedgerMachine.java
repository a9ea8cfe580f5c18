package hushcount.server.ledger;

import hushcount.server.cluster.Origin;
import hushcount.server.config.Genesis;
import hushcount.server.ledger.outbox.Chunk;
import hushcount.server.ledger.outbox.Outbox;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Image;
import hushcount.server.ledger.state.Ledger;
import hushcount.server.ledger.state.Standing;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.store.ChecksummedInput;
import hushcount.server.store.ChecksummedOutput;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import hushcount.server.store.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Joins a {@link Ledger} to Raft and the disk. A snapshot is its image in one file, and links to the outbox's files. */
final class LedgerMachine implements ReplicatedMachine, AutoCloseable {
    private static final String IMAGE_FILE = "ledger";
    private static final FileFormat IMAGE_FORMAT = new FileFormat("HCLI", 3);

    /** What the machine needs of its node. It calls these while it applies an entry. */
    interface Surroundings {
        void chunkAdded();

        /** The log and the last snapshot hold listeners whose day is over, or who went to a child. */
        void listenersDropped(int shard);

        /** Takes over a directory with the first snapshot of a new shard, durably. */
        void childBorn(int child, Path snapshot) throws IOException;
    }

    private final Genesis genesis;
    private final Origin origin;
    private final int shard;
    private final Path directory;
    private final Surroundings surroundings;
    private final Outbox outbox;
    /** Fair, so that entries and the pieces of a snapshot take turns. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private final Condition imageMoved = lock.newCondition();
    private final long mostUndoBytes;

    private @Nullable Ledger ledger;
    private @Nullable Image unfinished;
    private volatile @Nullable Standing standing;
    private volatile long listenerBytes;
    private volatile long fenceFloor;

    /** @param mostUndoBytes the heap that events may take while a snapshot is being written */
    LedgerMachine(
            Genesis genesis, Origin origin, int shard, Path directory, Surroundings surroundings, long mostUndoBytes) {
        this.mostUndoBytes = mostUndoBytes;
        this.genesis = genesis;
        this.origin = origin;
        this.shard = shard;
        this.directory = directory;
        this.surroundings = surroundings;
        this.outbox = new Outbox(directory.resolve("outbox"));
    }

    Outbox outbox() {
        return outbox;
    }

    /** Null while the machine has no state. */
    @Nullable
    Standing standing() {
        return standing;
    }

    long fenceFloor() {
        return fenceFloor;
    }

    long listenerBytes() {
        return listenerBytes;
    }

    @Override
    public byte[] apply(long index, byte[] entry) throws IOException {
        try (var _ = takeTurn()) {
            while (unfinished != null && unfinished.isOvertaken(mostUndoBytes)) {
                imageMoved.awaitUninterruptibly();
            }
            Ledger.Effects effects = current().apply(Entry.decode(entry));
            try (Ledger.Split split = effects.split()) {
                for (Chunk chunk : effects.chunks()) {
                    outbox.append(chunk);
                    surroundings.chunkAdded();
                }
                publish(current());
                if (split != null) {
                    seed(split);
                }
            }
            if (effects.forgotDay() || effects.split() != null) {
                surroundings.listenersDropped(shard);
            }
            return Entry.encodeAnswer(effects.verdicts());
        }
    }

    @Override
    public Remainder snapshot(Path snapshot) throws IOException {
        try (var _ = takeTurn()) {
            dropUnfinished();
            outbox.linkInto(snapshot);
            Image image = current().image();
            unfinished = image;
            return () -> write(image, snapshot);
        }
    }

    @Override
    public void restore(Path snapshot) throws IOException {
        try (var _ = takeTurn();
                var in = new ChecksummedInput(snapshot.resolve(IMAGE_FILE), IMAGE_FORMAT)) {
            close();
            Ledger restored = Ledger.restore(genesis, in.readSized());
            ledger = restored;
            while (in.hasMore()) {
                restored.load(in.readSized());
            }
            outbox.restart(restored.end(), snapshot);
            publish(restored);
        }
    }

    /** A shard that was split from another stays without state until it gets a snapshot. */
    @Override
    public void reset() throws IOException {
        try (var _ = takeTurn()) {
            close();
            for (Origin.Shard first : origin.shards()) {
                if (first.id() == shard) {
                    ledger = Ledger.empty(genesis, origin, first);
                    outbox.restart(ledger.end(), null);
                    publish(ledger);
                }
            }
        }
    }

    /** Frees the state and deletes the outbox. */
    @Override
    public void close() throws IOException {
        try (var _ = takeTurn()) {
            standing = null;
            listenerBytes = 0;
            dropUnfinished();
            if (ledger != null) {
                ledger.close();
                ledger = null;
            }
            outbox.close();
            Directories.deleteTree(directory);
        }
    }

    private Ledger current() throws IOException {
        if (ledger == null) {
            throw new IOException("ledger " + shard + " has no state here");
        }
        return ledger;
    }

    private void publish(Ledger changed) {
        listenerBytes = changed.listenerBytes();
        fenceFloor = changed.fenceFloor();
        standing = changed.standing();
    }

    private void dropUnfinished() {
        if (unfinished != null) {
            unfinished.close();
            imageMoved.signalAll();
            unfinished = null;
        }
    }

    /** Entries wait for this, or a snapshot of the parent could pass the split while the child's state is not safe. */
    private void seed(Ledger.Split split) throws IOException {
        Path snapshot = Files.createDirectories(directory.resolve("child-" + split.child()));
        write(split.image(), snapshot);
        // Before the child takes its own memory.
        dropChildsListeners();
        surroundings.childBorn(split.child(), snapshot);
    }

    /** The tables cannot delete, so the listeners that stay are copied to new ones. */
    private void dropChildsListeners() throws IOException {
        try (Ledger whole = current();
                Image image = whole.image()) {
            Ledger half = Ledger.restore(genesis, Objects.requireNonNull(image.next()));
            ledger = half;
            for (byte[] piece = image.next(); piece != null; piece = image.next()) {
                half.load(piece);
            }
            publish(half);
        }
    }

    private void write(Image image, Path snapshot) throws IOException {
        try (var out = new ChecksummedOutput(snapshot.resolve(IMAGE_FILE), IMAGE_FORMAT)) {
            for (byte[] piece = next(image); piece != null; piece = next(image)) {
                out.writeSized(piece);
            }
            out.commitUnsynced();
            Manifest.vouch(snapshot.resolve(IMAGE_FILE), out.checksum());
        } finally {
            try (var _ = takeTurn()) {
                image.close();
                imageMoved.signalAll();
            }
        }
    }

    private byte @Nullable [] next(Image image) {
        try (var _ = takeTurn()) {
            imageMoved.signalAll();
            return image.next();
        }
    }

    private interface Turn extends AutoCloseable {
        @Override
        void close();
    }

    @SuppressWarnings("LockNotBeforeTry") // The caller's try-with-resources unlocks.
    private Turn takeTurn() {
        lock.lock();
        return lock::unlock;
    }
}
