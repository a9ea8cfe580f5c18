package hushcount.server.store;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;

/** Writes a checksummed file of any size. The file appears whole at a commit; closing without one leaves nothing. */
public final class ChecksummedOutput extends OutputStream {
    /** Keeps the disk's own cache short, since the logs' syncs wait for all of it. */
    static final int SYNC_BYTES = 8 << 20;

    private final Path file;
    private final Path draft;
    private final DirectOutput output;
    private final CRC32C whole = new CRC32C();
    private final ByteBuffer block = ByteBuffer.allocate(Blocks.HEADER_BYTES + Blocks.MAX_CONTENT_BYTES);
    private long blockNumber;
    private int unsyncedBytes;

    public ChecksummedOutput(Path file, FileFormat format) throws IOException {
        this.file = file.toAbsolutePath();
        this.draft = file.resolveSibling(file.getFileName() + ".tmp");
        this.output = new DirectOutput(draft);
        block.position(Blocks.HEADER_BYTES).putInt(format.tagBits()).putInt(format.version());
    }

    @Override
    public void write(int value) throws IOException {
        blockWithRoom().put((byte) value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        write(MemorySegment.ofArray(bytes).asSlice(offset, length));
    }

    public void write(MemorySegment source) throws IOException {
        for (long done = 0; done < source.byteSize(); ) {
            int step = (int) Math.min(blockWithRoom().remaining(), source.byteSize() - done);
            MemorySegment.copy(source, ValueLayout.JAVA_BYTE, done, block.array(), block.position(), step);
            block.position(block.position() + step);
            done += step;
        }
    }

    public void writeInt(int value) throws IOException {
        if (block.remaining() >= Integer.BYTES) {
            block.putInt(value);
        } else {
            write(ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
        }
    }

    public void writeLong(long value) throws IOException {
        writeInt((int) (value >>> Integer.SIZE));
        writeInt((int) value);
    }

    /** Writes the array's length and then its bytes. */
    public void writeSized(byte[] bytes) throws IOException {
        writeInt(bytes.length);
        write(bytes);
    }

    /** The file that is being written, which a commit renames. */
    public Path draft() {
        return draft;
    }

    /** Puts the file in place, replacing any other, so that it survives a power cut. */
    public void commit() throws IOException {
        end();
        Directories.sync(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        Directories.syncParentOf(file);
    }

    /** Puts the file in place without waiting for the disk, for a directory that is synced as a whole later. */
    public void commitUnsynced() throws IOException {
        end();
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** The CRC32C of the committed file, for {@link Manifest#vouch}. */
    public int checksum() {
        return (int) whole.getValue();
    }

    @Override
    public void close() throws IOException {
        output.close();
        Files.deleteIfExists(draft);
    }

    private ByteBuffer blockWithRoom() throws IOException {
        if (!block.hasRemaining()) {
            writeBlock();
        }
        return block;
    }

    private void end() throws IOException {
        writeBlock();
        writeBlock();
        output.finish();
    }

    private void writeBlock() throws IOException {
        int length = block.position() - Blocks.HEADER_BYTES;
        block.putInt(0, length);
        block.putInt(Integer.BYTES, Blocks.checksum(blockNumber++, block.array(), Blocks.HEADER_BYTES, length));
        whole.update(block.array(), 0, block.position());
        output.write(block.array(), 0, block.position());
        block.clear().position(Blocks.HEADER_BYTES);
        unsyncedBytes += length;
        if (unsyncedBytes >= SYNC_BYTES) {
            output.sync();
            unsyncedBytes = 0;
        }
    }
}
