package hushcount.server.ledger.files;

import static hushcount.server.ledger.files.StoredFile.BLOCK_BYTES;
import static hushcount.server.ledger.files.StoredFile.CONTENT_BYTES_A_BLOCK;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import hushcount.server.store.DamagedFileException;
import hushcount.server.store.DayKey;
import hushcount.server.store.DirectInput;
import hushcount.wire.ByteReader;
import hushcount.wire.Crc;
import hushcount.wire.LittleEndian;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;

/** Reads parts of a {@link StoredFile}. No byte is handed out before its block has passed its checksum. */
final class BlockReader implements AutoCloseable {
    private final Path path;
    private final StoredFile file;
    private final DayKey key;
    private final Traffic traffic;
    private final DirectInput input;
    private final byte[] encrypted = new byte[BLOCK_BYTES];
    private final byte[] plain = new byte[BLOCK_BYTES];
    /** The block that {@link #plain} is to hold next. */
    private long block;

    BlockReader(Path path, StoredFile file, DayKey key, boolean direct, Traffic traffic) throws IOException {
        this.path = path;
        this.file = file;
        this.key = key;
        this.traffic = traffic;
        try {
            input = new DirectInput(path, direct);
        } catch (NoSuchFileException e) {
            throw new DamagedFileException(path, "it is missing");
        }
    }

    /** Also checks the file's format, so it comes before anything is made of the body. */
    ByteReader readIndex() throws IOException {
        byte[] end = new byte[file.indexBytes() + StoredFile.FORMAT_BYTES];
        readContent(file.bodyBytes(), MemorySegment.ofArray(end));
        var in = new ByteReader(end, file.indexBytes(), StoredFile.FORMAT_BYTES);
        file.kind().format.expect(path, in.readInt(), in.readInt());
        return new ByteReader(end, 0, file.indexBytes());
    }

    /** Fills the target from that place in the body. */
    void read(long offset, MemorySegment target) throws IOException {
        Objects.checkFromIndexSize(offset, target.byteSize(), file.bodyBytes());
        readContent(offset, target);
    }

    DamagedFileException damage(String finding) {
        return new DamagedFileException(path, finding);
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    private void readContent(long offset, MemorySegment target) throws IOException {
        long end = offset + target.byteSize();
        block = offset / CONTENT_BYTES_A_BLOCK;
        long count = Math.ceilDiv(end, CONTENT_BYTES_A_BLOCK) - block;
        traffic.noteRead(count * BLOCK_BYTES);
        try (DayKey.Stream cipher = key.stream(file.number(), block * BLOCK_BYTES)) {
            input.read(block, count, blocks -> {
                for (long at = 0; at < blocks.byteSize(); at += BLOCK_BYTES, block++) {
                    decrypt(cipher, blocks, at);
                    long start = block * CONTENT_BYTES_A_BLOCK;
                    long from = Math.max(offset, start);
                    int length = (int) (Math.min(end, start + CONTENT_BYTES_A_BLOCK) - from);
                    MemorySegment.copy(plain, (int) (from - start), target, JAVA_BYTE, from - offset, length);
                }
            });
        }
    }

    private void decrypt(DayKey.Stream cipher, MemorySegment blocks, long at) throws DamagedFileException {
        MemorySegment.copy(blocks, JAVA_BYTE, at, encrypted, 0, BLOCK_BYTES);
        cipher.apply(encrypted, 0, BLOCK_BYTES, plain, 0);
        if (Crc.of(plain, 0, CONTENT_BYTES_A_BLOCK) != LittleEndian.getInt(plain, CONTENT_BYTES_A_BLOCK)) {
            throw damage("block " + block + " fails its checksum");
        }
    }
}
