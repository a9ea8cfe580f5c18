package hushcount.server.store;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * Reads what {@link ChecksummedOutput} wrote. No byte is handed out before its checksum has passed; damage and truncation
 * raise {@link DamagedFileException}.
 */
public final class ChecksummedInput extends InputStream {
    private final Path file;
    private final InputStream source;
    private final ByteBuffer block =
            ByteBuffer.allocate(Blocks.MAX_CONTENT_BYTES).limit(0);
    private long blockNumber;
    private boolean ended;

    public ChecksummedInput(Path file, FileFormat format) throws IOException {
        this(file);
        try {
            format.expect(file, readInt(), readInt());
        } catch (IOException e) {
            source.close();
            throw e;
        }
    }

    private ChecksummedInput(Path file) throws IOException {
        this.file = file;
        this.source = DiskReads.open(file);
    }

    /** The format's tag with the version that the file has, for a reader that knows several. */
    public static FileFormat formatOf(Path file, FileFormat format) throws IOException {
        try (var input = new ChecksummedInput(file)) {
            format.expectTag(file, input.readInt());
            return new FileFormat(format.tag(), input.readInt());
        }
    }

    @Override
    public int read() throws IOException {
        return hasMore() ? Byte.toUnsignedInt(block.get()) : -1;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        if (length > 0 && !hasMore()) {
            return -1;
        }
        int step = Math.min(length, block.remaining());
        block.get(bytes, offset, step);
        return step;
    }

    public void readFully(MemorySegment target) throws IOException {
        for (long done = 0; done < target.byteSize(); ) {
            if (!hasMore()) {
                throw new EOFException("read past the end of " + file);
            }
            int step = (int) Math.min(block.remaining(), target.byteSize() - done);
            MemorySegment.copy(block.array(), block.position(), target, ValueLayout.JAVA_BYTE, done, step);
            block.position(block.position() + step);
            done += step;
        }
    }

    public int readInt() throws IOException {
        return block.remaining() >= Integer.BYTES
                ? block.getInt()
                : ByteBuffer.wrap(readExactly(Integer.BYTES)).getInt();
    }

    public long readLong() throws IOException {
        return (long) readInt() << Integer.SIZE | Integer.toUnsignedLong(readInt());
    }

    /** Reads what {@link ChecksummedOutput#writeSized} wrote. */
    public byte[] readSized() throws IOException {
        return readExactly(readInt());
    }

    public boolean hasMore() throws IOException {
        if (!block.hasRemaining() && !ended) {
            readBlock();
        }
        return block.hasRemaining();
    }

    @Override
    public void close() throws IOException {
        source.close();
    }

    private byte[] readExactly(int length) throws IOException {
        byte[] bytes = new byte[length];
        readFully(MemorySegment.ofArray(bytes));
        return bytes;
    }

    private void readBlock() throws IOException {
        ByteBuffer header = ByteBuffer.wrap(source.readNBytes(Blocks.HEADER_BYTES));
        if (header.remaining() < Blocks.HEADER_BYTES) {
            throw new DamagedFileException(file, "it ends early");
        }
        int length = header.getInt();
        if (length < 0
                || length > Blocks.MAX_CONTENT_BYTES
                || source.readNBytes(block.array(), 0, length) < length
                || header.getInt() != Blocks.checksum(blockNumber, block.array(), 0, length)) {
            throw new DamagedFileException(file, "block " + blockNumber + " fails its checksum");
        }
        blockNumber++;
        block.clear().limit(length);
        ended = length == 0;
    }
}
