package hushcount.server.store;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Room on disk for what a state machine would rather not hold in memory. Its files have no names, so nothing outlasts the
 * process. They may use the disk's reserve down to its floor, since a state that ran with them may not fit without.
 */
public class Scratch {
    private static final Logger LOG = LoggerFactory.getLogger(Scratch.class);

    /** One file. A buffer's position must be 0. */
    public interface Space {
        /** Returns false if the disk did not take them. What was appended before can still be read. */
        boolean append(ByteBuffer bytes);

        void read(ByteBuffer into, long offset) throws IOException;

        void close();
    }

    private final Path directory;
    private final DiskGuard disk;
    private final Map<Object, Long> expectedBytes = new HashMap<>();
    private volatile boolean failed;
    private volatile boolean warned;

    /** The directory is made if need be. */
    public Scratch(Path directory, DiskGuard disk) {
        this.directory = directory;
        this.disk = disk;
    }

    /** Without a reserve. */
    public Scratch(Path directory) {
        this(directory, DiskGuard.none());
    }

    /** A file for so many bytes. There is none if they do not fit, or from a failed write until {@link #forgetFailure}. */
    public Optional<Space> open(long bytes) {
        Object claimant = new Object();
        if (failed || !disk.claimAboveFloor(claimant, bytes)) {
            return Optional.empty();
        }
        try {
            Path file = Files.createTempFile(Directories.create(directory), "scratch-", "");
            return Optional.of(new File(FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE), claimant, bytes));
        } catch (IOException e) {
            disk.release(claimant);
            fail(e);
            return Optional.empty();
        }
    }

    public void forgetFailure() {
        failed = false;
    }

    /** How much of so many bytes would find no room, beside those that are expected. */
    public synchronized long overflowOf(long bytes) {
        long expected =
                expectedBytes.values().stream().mapToLong(Long::longValue).sum();
        return bytes == 0 ? 0 : bytes - Math.clamp(disk.unclaimedAboveFloorBytes() - expected, 0, bytes);
    }

    /** Returns the overflow of a load, and keeps other loads from counting on its room until {@link #expectNothing}. */
    public synchronized long expect(Object loader, long bytes) {
        expectNothing(loader);
        long overflow = overflowOf(bytes);
        expectedBytes.put(loader, bytes - overflow);
        return overflow;
    }

    public synchronized void expectNothing(Object loader) {
        expectedBytes.remove(loader);
    }

    private void fail(IOException cause) {
        failed = true;
        if (!warned) {
            warned = true;
            LOG.warn("Cannot write a scratch file, so memory holds its content for now: {}", cause.toString());
        }
    }

    private final class File implements Space {
        private final FileChannel channel;
        private final Object claimant;
        private final long fullBytes;
        private long writtenBytes;

        File(FileChannel channel, Object claimant, long fullBytes) {
            this.channel = channel;
            this.claimant = claimant;
            this.fullBytes = fullBytes;
            releaseIfFull();
        }

        @Override
        public boolean append(ByteBuffer bytes) {
            try {
                while (bytes.hasRemaining()) {
                    channel.write(bytes, writtenBytes + bytes.position());
                }
            } catch (IOException e) {
                fail(e);
                return false;
            }
            writtenBytes += bytes.limit();
            disk.noteWritten(claimant, bytes.limit());
            releaseIfFull();
            return true;
        }

        @Override
        public void read(ByteBuffer into, long offset) throws IOException {
            while (into.hasRemaining()) {
                if (channel.read(into, offset + into.position()) < 0) {
                    throw new EOFException("a scratch file is cut short");
                }
            }
        }

        @Override
        public void close() {
            disk.release(claimant);
            try {
                channel.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void releaseIfFull() {
            if (writtenBytes == fullBytes) {
                disk.release(claimant);
                warned = false;
            }
        }
    }
}
