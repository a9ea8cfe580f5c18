package hushcount.server.store;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/** Reads whole blocks of a file past the page cache, for files that would only push more useful pages out of it. */
public final class DirectInput implements AutoCloseable {
    public static final int BLOCK_BYTES = DirectOutput.BLOCK_BYTES;

    /** One for each thread that opens slots on a small node, and one for the upkeep. */
    private static final Queue<HugePages> SPARE_BUFFERS = new ArrayBlockingQueue<>(5);

    /** Many small reads run at once, and the system would clear a huge page for each that finds no spare buffer. */
    private static final Queue<HugePages> SPARE_SMALL_BUFFERS = new ArrayBlockingQueue<>(8);

    private static final int SMALL_BUFFER_BYTES = 64 << 10;

    private final Path file;
    private final FileChannel channel;

    /** Takes some blocks, which are only valid during the call. */
    public interface Taker {
        void take(MemorySegment blocks) throws IOException;
    }

    /** @param direct what {@link #worksFor} said of some file on the same disk */
    public DirectInput(Path file, boolean direct) throws IOException {
        this.file = file;
        this.channel = direct ? FileChannel.open(file, READ, DirectOutput.DIRECT) : FileChannel.open(file);
    }

    /** Some file systems work only through the cache. Asking costs more than a small read, so keep the answer. */
    public static boolean worksFor(Path file) {
        try (FileChannel _ = FileChannel.open(file, READ, DirectOutput.DIRECT)) {
            return Files.getFileStore(file).getBlockSize() <= BLOCK_BYTES;
        } catch (IOException | UnsupportedOperationException e) {
            return false;
        }
    }

    /** Hands the blocks over in order. Throws {@link DamagedFileException} if the file does not have them all. */
    public void read(long firstBlock, long blocks, Taker taker) throws IOException {
        boolean isSmall = blocks * BLOCK_BYTES <= SMALL_BUFFER_BYTES;
        Queue<HugePages> spare = isSmall ? SPARE_SMALL_BUFFERS : SPARE_BUFFERS;
        HugePages buffer = Objects.requireNonNullElseGet(
                spare.poll(), () -> new HugePages(isSmall ? SMALL_BUFFER_BYTES : HugePages.BYTES));
        try {
            long end = (firstBlock + blocks) * BLOCK_BYTES;
            for (long at = firstBlock * BLOCK_BYTES; at < end; at += HugePages.BYTES) {
                MemorySegment piece = buffer.memory().asSlice(0, Math.min(HugePages.BYTES, end - at));
                fill(piece.asByteBuffer(), at);
                taker.take(piece);
            }
        } finally {
            if (!spare.offer(buffer)) {
                buffer.close();
            }
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void fill(ByteBuffer piece, long position) throws IOException {
        while (piece.hasRemaining()) {
            int length = DiskReads.attempt(file, () -> channel.read(piece, position + piece.position()));
            if (length <= 0 || length % BLOCK_BYTES != 0) {
                throw new DamagedFileException(file, "it ends early");
            }
        }
    }
}
