package hushcount.server.ledger.outbox;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import hushcount.server.store.DamagedFileException;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.LittleEndian;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A file of consecutive chunks. Nothing waits for it to be synced: the Raft log can make it again, and a snapshot syncs it.
 *
 * <pre>chunk: header length (4) | header checksum (4) | version (1), header | slices</pre>
 */
final class Segment implements AutoCloseable {
    static final String SUFFIX = ".chunks";

    private static final int VERSION = 1;
    private static final int PREFIX_BYTES = 2 * Integer.BYTES;

    /** A chunk's header, and where in the file its slices start. */
    record Stored(Chunk.Header header, long bodyPosition) {}

    private final Path file;
    private final FileChannel channel;
    private long[] positions = new long[16];
    private int count;
    private long firstSeq;
    private int lastMinute;
    private long bytes;
    private volatile @Nullable IOException flushFailure;

    private Segment(Path file, FileChannel channel) {
        this.file = file;
        this.channel = channel;
    }

    static Segment create(Path directory, long firstSeq) throws IOException {
        Path file = directory.resolve(String.format(Locale.ROOT, "%019d%s", firstSeq, SUFFIX));
        return new Segment(file, FileChannel.open(file, CREATE_NEW, READ, WRITE));
    }

    static Segment open(Path file) throws IOException {
        Segment segment = new Segment(file, FileChannel.open(file, READ));
        try {
            for (long size = segment.channel.size(); segment.bytes < size; ) {
                segment.index(segment.readAt(segment.bytes));
            }
        } catch (IOException e) {
            segment.close();
            throw e;
        }
        return segment;
    }

    long firstSeq() {
        return firstSeq;
    }

    /** The minute of the last chunk's rows. */
    int lastMinute() {
        return lastMinute;
    }

    long bytes() {
        return bytes;
    }

    void append(Chunk chunk) throws IOException {
        ByteWriter head = new ByteWriter().writeLong(0).writeByte(VERSION);
        chunk.header().writeTo(head);
        int length = head.size() - PREFIX_BYTES;
        LittleEndian.putInt(head.array(), 0, length);
        LittleEndian.putInt(head.array(), Integer.BYTES, Chunk.checksum(head.array(), PREFIX_BYTES, length));
        write(ByteBuffer.wrap(head.array(), 0, head.size()), bytes);
        write(ByteBuffer.wrap(chunk.body()), bytes + head.size());
        index(new Stored(chunk.header(), bytes + head.size()));
    }

    Stored read(long seq) throws IOException {
        return readAt(positions[Math.toIntExact(seq - firstSeq)]);
    }

    /** Appends one slice's bytes. */
    void copySlice(Stored chunk, int counterShard, ByteWriter out) throws IOException {
        int length = chunk.header().length(counterShard);
        int at = out.reserve(length);
        read(chunk.bodyPosition() + chunk.header().start(counterShard), out.array(), at, length);
        if (!chunk.header().vouchesFor(counterShard, out.array(), at)) {
            throw new DamagedFileException(file, "a slice fails its checksum");
        }
    }

    /** Writes the file out now, or the system would write many at once, and the logs' syncs would wait behind them. */
    void flush() {
        try {
            channel.force(false);
        } catch (IOException e) {
            // The system reports a failed write only once, so no snapshot may trust this file now.
            flushFailure = e;
        }
    }

    void linkInto(Path directory) throws IOException {
        if (flushFailure != null) {
            throw new IOException("cannot write " + file, flushFailure);
        }
        Files.createLink(directory.resolve(file.getFileName()), file);
    }

    void delete() throws IOException {
        close();
        Files.delete(file);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void index(Stored chunk) {
        if (count == 0) {
            firstSeq = chunk.header().from().seq();
        } else if (count == positions.length) {
            positions = Arrays.copyOf(positions, 2 * count);
        }
        positions[count++] = bytes;
        lastMinute = chunk.header().from().openMinute();
        bytes = chunk.bodyPosition() + chunk.header().bodyBytes();
    }

    private Stored readAt(long position) throws IOException {
        byte[] prefix = new byte[PREFIX_BYTES];
        read(position, prefix, 0, PREFIX_BYTES);
        int length = LittleEndian.getInt(prefix, 0);
        if (length <= 0 || length > channel.size() - position) {
            throw new DamagedFileException(file, "a chunk's header has an impossible length");
        }
        byte[] header = new byte[length];
        read(position + PREFIX_BYTES, header, 0, length);
        if (Chunk.checksum(header, 0, length) != LittleEndian.getInt(prefix, Integer.BYTES)) {
            throw new DamagedFileException(file, "a chunk's header fails its checksum");
        }
        ByteReader in = new ByteReader(header);
        in.expectVersion(VERSION, file.toString());
        return new Stored(Chunk.Header.readFrom(in), position + PREFIX_BYTES + length);
    }

    private void read(long position, byte[] target, int offset, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(target, offset, length);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, position + length - buffer.remaining()) < 0) {
                throw new DamagedFileException(file, "it ends early");
            }
        }
    }

    private void write(ByteBuffer buffer, long position) throws IOException {
        while (buffer.hasRemaining()) {
            channel.write(buffer, position + buffer.position());
        }
    }
}
