package hushcount.server.shuffle.outbox;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import hushcount.rpc.RpcException;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.DirectOutput;
import hushcount.server.store.FileChannels;
import hushcount.server.store.HugePages;
import hushcount.server.store.Manifest;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Crc;
import hushcount.wire.LittleEndian;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file of consecutive chunks. It is filled and first read in memory, and saved whole if at all. Until a snapshot holds it,
 * the Raft log can make it again. One thread at a time changes it, while any may read. Its lock is never held
 * while the disk is waited for.
 *
 * <pre>chunk: header length (4) | header checksum (4) | version (1), header | slices</pre>
 */
final class ChunkSegment implements AutoCloseable {
    static final String SUFFIX = ".chunks";

    private static final int VERSION = 1;
    private static final int PREFIX_BYTES = 2 * Integer.BYTES;
    private static final int CACHED_HEADERS = 16;

    /**
     * A chunk's header, and where in the file its slices start.
     *
     * @param body the array that it was cut into. Most chunks are sent before the next collection, and so without a
     *     copy. Holding it strongly would have the collector copy it instead.
     */
    record Stored(Chunk.Header header, long bodyPosition, WeakReference<byte[]> body) {}

    private final Path file;
    private @Nullable HugePages memory;
    private final Stored[] recent = new Stored[CACHED_HEADERS];
    private @Nullable FileChannel channel;
    private boolean closed;
    private long[] positions = new long[16];
    private int count;
    private long firstSeq;
    private int firstMinute;
    private int lastMinute;
    private long bytes;
    /** Gives the file's checksum. Null until it is to be saved. */
    private @Nullable CompletableFuture<Integer> saving;

    private boolean inSnapshot;

    private ChunkSegment(Path file) {
        this.file = file;
    }

    /** The file stays empty until it is saved. */
    static ChunkSegment create(Path directory, long firstSeq) throws IOException {
        return new ChunkSegment(
                Files.createFile(directory.resolve(String.format(Locale.ROOT, "%019d%s", firstSeq, SUFFIX))));
    }

    /** Owns the memory until {@link #leaveMemory}. */
    ChunkSegment fillingIn(HugePages pages) {
        memory = pages;
        return this;
    }

    /** Takes a snapshot's file with the checksum that it was written with, and adds its chunks to the sums. */
    static ChunkSegment open(Path directory, Manifest.Entry found, MinuteSums sums) throws IOException {
        Path file = Files.createLink(directory.resolve(found.file().getFileName()), found.file());
        ChunkSegment segment = new ChunkSegment(file);
        segment.saving = CompletableFuture.completedFuture(found.checksum());
        segment.inSnapshot = true;
        try {
            for (long size = Files.size(file); segment.bytes < size; ) {
                Stored chunk = segment.readAt(segment.bytes, size);
                segment.index(chunk);
                sums.add(chunk.header());
            }
        } catch (IOException e) {
            segment.close();
            throw e;
        }
        return segment;
    }

    /** A chunk's bytes up to its slices. */
    static byte[] headOf(Chunk chunk) {
        ByteWriter head = new ByteWriter().writeLong(0).writeByte(VERSION);
        chunk.header().writeTo(head);
        int length = head.size() - PREFIX_BYTES;
        LittleEndian.putInt(head.array(), 0, length);
        LittleEndian.putInt(head.array(), Integer.BYTES, Crc.of(head.array(), PREFIX_BYTES, length));
        return head.toByteArray();
    }

    long firstSeq() {
        return firstSeq;
    }

    int firstMinute() {
        return firstMinute;
    }

    /** The minute of the last chunk's rows. */
    int lastMinute() {
        return lastMinute;
    }

    synchronized boolean isInMemory() {
        return memory != null;
    }

    synchronized long bytes() {
        return bytes;
    }

    boolean hasRoomFor(int more) {
        return bytes + more <= pages().byteSize();
    }

    void append(byte[] head, Chunk chunk) {
        MemorySegment.copy(head, 0, pages(), JAVA_BYTE, bytes, head.length);
        MemorySegment.copy(chunk.body(), 0, pages(), JAVA_BYTE, bytes + head.length, chunk.body().length);
        Stored stored = new Stored(chunk.header(), bytes + head.length, new WeakReference<>(chunk.body()));
        synchronized (this) {
            recent[count % CACHED_HEADERS] = stored;
            index(stored);
        }
    }

    Stored read(long seq) throws IOException {
        int index = Math.toIntExact(seq - firstSeq);
        long position;
        synchronized (this) {
            Stored cached = recent[index % CACHED_HEADERS];
            if (cached != null && cached.header().from().seq() == seq) {
                return cached;
            }
            position = positions[index];
        }
        Stored chunk = readAt(position, bytes());
        synchronized (this) {
            recent[index % CACHED_HEADERS] = chunk;
        }
        return chunk;
    }

    SliceBytes slice(Stored chunk, int counterShard) throws IOException {
        int start = chunk.header().start(counterShard);
        int length = chunk.header().length(counterShard);
        byte[] body = chunk.body().get();
        if (body != null) {
            return new SliceBytes(body, start, length);
        }
        byte[] slice = new byte[length];
        read(chunk.bodyPosition() + start, slice, 0, length);
        if (!chunk.header().vouchesFor(counterShard, slice)) {
            throw new DamagedFileException(file, "a slice fails its checksum");
        }
        return new SliceBytes(slice, 0, length);
    }

    /** Writes the file in the background, once other work has ended in any way. The filling must be over. */
    CompletableFuture<?> saveAfter(CompletableFuture<?> earlier, Executor saver) {
        HugePages source = Objects.requireNonNull(memory);
        int length = (int) bytes;
        saving = earlier.handleAsync((_, _) -> write(file, source, length), saver);
        return saving;
    }

    boolean isBeingSaved() {
        return saving != null && !saving.isDone();
    }

    boolean isSaved() {
        return saving != null && saving.state() == Future.State.SUCCESS;
    }

    /** Waits until the file is saved, and hands the memory on. Later reads go to the file. */
    HugePages leaveMemory() throws IOException {
        awaitSaved();
        synchronized (this) {
            HugePages left = Objects.requireNonNull(memory);
            memory = null;
            Arrays.fill(recent, null);
            return left;
        }
    }

    boolean isInSnapshot() {
        return inSnapshot;
    }

    /** The segment must no longer be filling. */
    void linkInto(Path snapshot) throws IOException {
        Files.createLink(snapshot.resolve(name()), file);
        inSnapshot = true;
    }

    String name() {
        return file.getFileName().toString();
    }

    /** Hands its memory on, if it still has that. */
    void delete(Consumer<HugePages> heir) throws IOException {
        close(heir);
        Files.delete(file);
    }

    @Override
    public void close() throws IOException {
        close(HugePages::close);
    }

    private void close(Consumer<HugePages> heir) throws IOException {
        if (saving != null) {
            saving.exceptionally(_ -> 0).join();
        }
        FileChannel opened;
        synchronized (this) {
            closed = true;
            opened = channel;
            if (memory != null) {
                heir.accept(memory);
                memory = null;
            }
        }
        if (opened != null) {
            opened.close();
        }
    }

    private static int write(Path file, HugePages source, int length) {
        try {
            DirectOutput.writeWhole(file, source, length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        CRC32C crc = new CRC32C();
        crc.update(source.memory().asSlice(0, length).asByteBuffer());
        return (int) crc.getValue();
    }

    /** Returns the file's checksum, once it is synced. */
    int awaitSaved() throws IOException {
        try {
            return Objects.requireNonNull(saving).join();
        } catch (CompletionException e) {
            throw new IOException("cannot write " + file + ": " + RpcException.describe(e), e);
        }
    }

    private MemorySegment pages() {
        return Objects.requireNonNull(memory).memory();
    }

    private synchronized void index(Stored chunk) {
        if (count == 0) {
            firstSeq = chunk.header().from().seq();
            firstMinute = chunk.header().from().openMinute();
        } else if (count == positions.length) {
            positions = Arrays.copyOf(positions, 2 * count);
        }
        positions[count++] = bytes;
        lastMinute = chunk.header().from().openMinute();
        bytes = chunk.bodyPosition() + chunk.header().bodyBytes();
    }

    private Stored readAt(long position, long size) throws IOException {
        byte[] prefix = new byte[PREFIX_BYTES];
        read(position, prefix, 0, PREFIX_BYTES);
        int length = LittleEndian.getInt(prefix, 0);
        if (length <= 0 || length > size - position) {
            throw new DamagedFileException(file, "a chunk's header has an impossible length");
        }
        byte[] header = new byte[length];
        read(position + PREFIX_BYTES, header, 0, length);
        if (Crc.of(header, 0, length) != LittleEndian.getInt(prefix, Integer.BYTES)) {
            throw new DamagedFileException(file, "a chunk's header fails its checksum");
        }
        ByteReader in = new ByteReader(header);
        in.expectVersion(VERSION, file.toString());
        return new Stored(Chunk.Header.readFrom(in), position + PREFIX_BYTES + length, new WeakReference<>(null));
    }

    private void read(long position, byte[] target, int offset, int length) throws IOException {
        if (!readMemory(position, target, offset, length)
                && !FileChannels.readFully(channel(), ByteBuffer.wrap(target, offset, length), position)) {
            throw new DamagedFileException(file, "it ends early");
        }
    }

    private synchronized boolean readMemory(long position, byte[] target, int offset, int length) {
        if (memory != null) {
            MemorySegment.copy(memory.memory(), JAVA_BYTE, position, target, offset, length);
        }
        return memory != null;
    }

    private FileChannel channel() throws IOException {
        synchronized (this) {
            if (channel != null) {
                return channel;
            }
        }
        FileChannel opened = FileChannel.open(file);
        synchronized (this) {
            if (channel == null && !closed) {
                channel = opened;
                return opened;
            }
        }
        opened.close();
        synchronized (this) {
            if (channel == null) {
                throw new ClosedChannelException();
            }
            return channel;
        }
    }
}
