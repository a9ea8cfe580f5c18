package hushcount.server.counter.file;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import hushcount.server.store.MappedFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Zeroed memory that the system may page out to a file with no name, where it may be damaged. */
public final class ScratchFile implements AutoCloseable {
    /** The system caches a file in pieces as large as its writes, and writes back a whole piece for one changed byte. */
    public static final int PIECE_BYTES = 4096;

    private final Arena arena;
    private final MemorySegment memory;

    /**
     * Zeros are written first, so that a full disk is an exception here. Btrfs needs new room for each change all the same, and a store
     * that finds none throws {@link InternalError}.
     */
    @SuppressWarnings("MustBeClosedChecker") // This owns the arena.
    ScratchFile(Path directory, long bytes) {
        try (FileChannel file = FileChannel.open(
                Files.createTempFile(Files.createDirectories(directory), "scratch-", ""),
                READ,
                WRITE,
                DELETE_ON_CLOSE)) {
            ByteBuffer zeros = ByteBuffer.allocate(PIECE_BYTES);
            for (long at = 0; at < bytes; ) {
                at += file.write(zeros.clear(), at);
            }
            arena = Arena.ofShared();
            memory = MappedFiles.readAtRandom(file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, arena));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public MemorySegment memory() {
        return memory;
    }

    @Override
    public void close() {
        arena.close();
    }
}
