package hushcount.server.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/**
 * Writes a new file past the page cache, for a fifth of the CPU time. It suits files that are seldom read. Until {@link
 * #finish}, the file may end in up to a block of zeros. Not thread-safe.
 */
public final class DirectOutput extends OutputStream {
    static final OpenOption DIRECT = directOption();
    static final int BLOCK_BYTES = 4096;
    private static final byte[] ZEROS = new byte[BLOCK_BYTES];
    /** Other files' syncs wait behind a write, so it should be short. */
    private static final int WRITE_BYTES = HugePages.BYTES;

    /** The system clears a whole buffer for even the smallest file, which costs more than writing that. */
    private static final Queue<HugePages> SPARE_BUFFERS = new ArrayBlockingQueue<>(2);

    private final FileChannel channel;
    private final HugePages memory =
            Objects.requireNonNullElseGet(SPARE_BUFFERS.poll(), () -> new HugePages(WRITE_BYTES));
    private final ByteBuffer buffer = memory.memory().asByteBuffer();
    /** Where in the file the buffer starts: a whole number of blocks. */
    private long bufferStart;

    private boolean closed;

    public DirectOutput(Path file) throws IOException {
        this(file, hasSmallBlocks(file));
    }

    /** @param direct what {@link DirectInput#worksFor} said of some file on the same disk. Asking reads the table of mounts. */
    public DirectOutput(Path file, boolean direct) throws IOException {
        try {
            channel = open(file, direct);
        } catch (IOException e) {
            memory.close();
            throw e;
        }
    }

    /** The JDK exports this option, but the compiler's warning about its package cannot be suppressed. */
    private static OpenOption directOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK has no direct I/O", e);
        }
    }

    private static boolean hasSmallBlocks(Path file) {
        try {
            return Files.getFileStore(Directories.parentOf(file)).getBlockSize() <= BLOCK_BYTES;
        } catch (IOException | UnsupportedOperationException e) {
            return false;
        }
    }

    private static FileChannel open(Path file, boolean direct) throws IOException {
        try {
            if (direct) {
                return FileChannel.open(file, CREATE, TRUNCATE_EXISTING, WRITE, DIRECT);
            }
        } catch (IOException | UnsupportedOperationException e) {
            // Some file systems work only through the cache. Any other trouble will come again below.
        }
        return FileChannel.open(file, CREATE, TRUNCATE_EXISTING, WRITE);
    }

    /** Writes and syncs a new file from the start of some memory, which must reach to the end of the last block. */
    public static void writeWhole(Path file, HugePages source, int length) throws IOException {
        try (FileChannel channel = open(file, hasSmallBlocks(file))) {
            int padded = Math.ceilDiv(length, BLOCK_BYTES) * BLOCK_BYTES;
            for (int at = 0; at < padded; at += WRITE_BYTES) {
                FileChannels.writeFully(
                        channel,
                        source.memory()
                                .asSlice(at, Math.min(WRITE_BYTES, padded - at))
                                .asByteBuffer(),
                        at);
            }
            channel.truncate(length).force(false);
        }
    }

    /** The bytes taken so far. */
    public long size() {
        return bufferStart + buffer.position();
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        requireOpen();
        for (int done = 0; done < length; ) {
            int step = Math.min(buffer.remaining(), length - done);
            buffer.put(bytes, offset + done, step);
            done += step;
            if (!buffer.hasRemaining()) {
                writeBuffer();
            }
        }
    }

    /** Waits until all bytes so far are on the disk. The file's name is not, until its directory is synced. */
    public void sync() throws IOException {
        writeBuffer();
        channel.force(false);
    }

    /** Writes the rest, without syncing, and gives the file its exact length. */
    public void finish() throws IOException {
        writeBuffer();
        channel.truncate(size());
    }

    /** Drops what was neither synced nor finished. */
    @Override
    public void close() throws IOException {
        if (!closed && !SPARE_BUFFERS.offer(memory)) {
            memory.close();
        }
        closed = true;
        channel.close();
    }

    /** A last block that is not full is padded, and stays in the buffer to be written again. */
    private void writeBuffer() throws IOException {
        requireOpen();
        int rest = buffer.position() % BLOCK_BYTES;
        int whole = buffer.position() - rest;
        ByteBuffer blocks = buffer.duplicate()
                .put(ZEROS, 0, rest == 0 ? 0 : BLOCK_BYTES - rest)
                .flip();
        FileChannels.writeFully(channel, blocks, bufferStart);
        buffer.put(0, buffer, whole, rest).position(rest);
        bufferStart += whole;
    }

    /** The buffer is gone after closing, and nothing else would stop its use. */
    private void requireOpen() throws ClosedChannelException {
        if (!channel.isOpen()) {
            throw new ClosedChannelException();
        }
    }
}
