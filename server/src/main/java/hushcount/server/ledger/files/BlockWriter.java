package hushcount.server.ledger.files;

import static hushcount.server.ledger.files.StoredFile.BLOCK_BYTES;
import static hushcount.server.ledger.files.StoredFile.CONTENT_BYTES_A_BLOCK;

import hushcount.server.store.DayKey;
import hushcount.server.store.DirectOutput;
import hushcount.wire.ByteWriter;
import hushcount.wire.Crc;
import hushcount.wire.LittleEndian;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Writes a new {@link StoredFile}. Closing it unfinished leaves nothing. */
final class BlockWriter implements AutoCloseable {
    /** Keeps the disk's own cache short, since the logs' syncs wait for all of it. */
    private static final int BLOCKS_A_SYNC = (8 << 20) / BLOCK_BYTES;

    private final StoredFile.Kind kind;
    private final long number;
    private final DayKey.Stream cipher;
    private final Path path;
    private final DirectOutput output;
    private final Traffic traffic;
    private final CRC32C whole = new CRC32C();
    private final byte[] plain = new byte[BLOCK_BYTES];
    private final byte[] encrypted = new byte[BLOCK_BYTES];
    private int filled;
    private long blocks;
    private boolean finished;

    BlockWriter(Path folder, DayKey key, StoredFile.Kind kind, long number, boolean direct, Traffic traffic)
            throws IOException {
        this.kind = kind;
        this.number = number;
        this.cipher = key.stream(number, 0);
        this.traffic = traffic;
        this.path = folder.resolve(kind.fileName(number));
        this.output = new DirectOutput(path, direct);
    }

    /** Where in the content the next byte goes. */
    long position() {
        return blocks * CONTENT_BYTES_A_BLOCK + filled;
    }

    void write(byte[] bytes, int from, int length) throws IOException {
        for (int done = 0; done < length; ) {
            int step = Math.min(CONTENT_BYTES_A_BLOCK - filled, length - done);
            System.arraycopy(bytes, from + done, plain, filled, step);
            done += step;
            advance(step);
        }
    }

    void write(MemorySegment source) throws IOException {
        for (long done = 0; done < source.byteSize(); ) {
            int step = (int) Math.min(CONTENT_BYTES_A_BLOCK - filled, source.byteSize() - done);
            MemorySegment.copy(source, ValueLayout.JAVA_BYTE, done, plain, filled, step);
            done += step;
            advance(step);
        }
    }

    /** Ends the body, and waits until the content is on the disk. The file's name is not, until its folder is synced. */
    StoredFile finish(byte[] index) throws IOException {
        long bodyBytes = position();
        ByteWriter end =
                new ByteWriter().writeRaw(index).writeInt(kind.format.tagBits()).writeInt(kind.format.version());
        write(end.array(), 0, end.size());
        if (filled > 0) {
            Arrays.fill(plain, filled, CONTENT_BYTES_A_BLOCK, (byte) 0);
            writeBlock();
        }
        output.sync();
        finished = true;
        traffic.noteWritten(blocks * BLOCK_BYTES);
        return new StoredFile(kind, number, bodyBytes, index.length, (int) whole.getValue());
    }

    @Override
    public void close() throws IOException {
        cipher.close();
        output.close();
        if (!finished) {
            Files.deleteIfExists(path);
        }
    }

    private void advance(int bytes) throws IOException {
        filled += bytes;
        if (filled == CONTENT_BYTES_A_BLOCK) {
            writeBlock();
        }
    }

    private void writeBlock() throws IOException {
        LittleEndian.putInt(plain, CONTENT_BYTES_A_BLOCK, Crc.of(plain, 0, CONTENT_BYTES_A_BLOCK));
        cipher.apply(plain, 0, BLOCK_BYTES, encrypted, 0);
        whole.update(encrypted, 0, BLOCK_BYTES);
        output.write(encrypted, 0, BLOCK_BYTES);
        filled = 0;
        if (++blocks % BLOCKS_A_SYNC == 0) {
            output.sync();
        }
    }
}
