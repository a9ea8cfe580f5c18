package hushcount.server.counter.journal;

import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import hushcount.server.store.DirectOutput;
import hushcount.server.store.Directories;
import hushcount.server.store.DiskGuard;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Writes one minute's {@linkplain Entry entries}, for all of a node's shards. It is open until it is sealed or given up. Thread-safe. */
final class MinuteFile {
    private final Path path;
    private final DiskGuard disk;
    private final long mostWaitingBytes;

    /** Held while the disk is waited for. The monitor guards the queue, and never is. */
    private final Lock writing = new ReentrantLock();

    private final Queue<ByteWriter> waiting = new ArrayDeque<>();
    private @Nullable DirectOutput output;
    private long waitingBytes;
    private long bytes;
    private volatile boolean open = true;
    private boolean sealed;

    MinuteFile(Path path, DiskGuard disk, long mostWaitingBytes) {
        this.disk = disk;
        this.path = path;
        this.mostWaitingBytes = mostWaitingBytes;
    }

    boolean isOpen() {
        return open;
    }

    synchronized long bytes() {
        return bytes;
    }

    /** Returns the entry's offset. A disk that has fallen too far behind makes it give the minute up. */
    synchronized long add(ByteWriter entry) {
        if (!open || waitingBytes > mostWaitingBytes) {
            giveUp();
            return Entry.NONE;
        }
        waiting.add(entry);
        waitingBytes += entry.size();
        bytes += entry.size();
        return bytes - entry.size();
    }

    /** Hands the entries so far to the disk, without a sync. It gives the minute up rather than take the room that the logs need. */
    void writeWaiting() throws IOException {
        writing.lock();
        try {
            for (List<ByteWriter> entries = waitingEntries(); !entries.isEmpty(); entries = waitingEntries()) {
                write(entries);
            }
        } catch (IOException | RuntimeException | Error e) {
            giveUp();
            throw e;
        } finally {
            writing.unlock();
        }
    }

    /** Ends the file, and returns whether those shards' minutes would now survive a power cut. */
    boolean seal(List<ClosedMinute> shards) throws IOException {
        writing.lock();
        try {
            ByteWriter index = Entry.begin(Kind.KEY_DIRECTORY, 0).writeByte(Entry.VERSION);
            for (ClosedMinute shard : shards) {
                for (Section listings : shard.listings()) {
                    shard.trail().add(listings);
                    writeWaiting();
                }
                shard.trail().add(shard.commit().toSection());
                index.writeInt(shard.commit().identity().shard())
                        .writeLong(shard.savedKeys())
                        .writeLong(shard.trail().lastOffset());
            }
            writeWaiting();
            if (!open) {
                return false;
            }
            Entry.finish(index, Entry.NONE).writeLong(output().size());
            output().write(index.array(), 0, index.size());
            output().finish();
            // By its name, which shows if the file was deleted meanwhile.
            Directories.sync(path);
            sealed = true;
            return true;
        } finally {
            writing.unlock();
            close();
        }
    }

    /** Deletes the file unless it is sealed, since checkpoints may need the room. */
    void close() throws IOException {
        giveUp();
        writing.lock();
        try (DirectOutput closing = output) {
            output = null;
            if (closing != null && !sealed) {
                Files.deleteIfExists(path);
            }
        } finally {
            writing.unlock();
        }
    }

    private synchronized void giveUp() {
        open = false;
        waiting.clear();
    }

    private synchronized List<ByteWriter> waitingEntries() {
        List<ByteWriter> entries = List.copyOf(waiting);
        waiting.clear();
        return entries;
    }

    private void write(List<ByteWriter> entries) throws IOException {
        long size = entries.stream().mapToLong(ByteWriter::size).sum();
        var _ = disk.writeAboveFloor(size, () -> {
            for (ByteWriter entry : entries) {
                output().write(entry.array(), 0, entry.size());
            }
            return size;
        });
        synchronized (this) {
            waitingBytes -= size;
        }
    }

    private DirectOutput output() throws IOException {
        if (output == null) {
            Directories.create(Objects.requireNonNull(path.getParent()));
            output = new DirectOutput(path);
            Directories.syncParentOf(path);
        }
        return output;
    }
}
