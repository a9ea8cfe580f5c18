package hushcount.server.counter.journal;

import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.Section.Kind;
import hushcount.server.store.FileChannels;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Crc;
import hushcount.wire.LittleEndian;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;

/**
 * A piece of one shard's minute. The shards' entries are mixed in the file, and each points to its shard's previous one.
 *
 * <pre>
 * file  = entry*, and once it is sealed: an entry with the index, that entry's offset (8)
 * entry = its length (4), CRC32C of the rest (4), the previous one's offset (8), kind (1), content
 * index = version (1), (shard (4), the fingerprint of its log's keys (8), its last entry's offset (8))*
 * </pre>
 *
 * The content is part of a checkpoint's section of that kind. Only {@link Kind#RUN} differs: it has rows, each an ordinal (4) and a
 * number of events (varint).
 */
record Entry(long previous, Kind kind, ByteReader content) {
    static final int VERSION = 1;

    /** In place of an offset. */
    static final long NONE = -1;

    private static final int CHECKSUM = Integer.BYTES;
    private static final int PREVIOUS = CHECKSUM + Integer.BYTES;
    private static final int KIND = PREVIOUS + Long.BYTES;
    private static final List<Kind> KINDS = List.of(Kind.values());

    /** The caller adds the content, and then calls {@link #finish}. */
    static ByteWriter begin(Kind kind, int expectedBytes) {
        ByteWriter entry = new ByteWriter(KIND + 1 + expectedBytes);
        entry.reserve(KIND);
        return entry.writeByte(KINDS.indexOf(kind));
    }

    static ByteWriter finish(ByteWriter entry, long previous) {
        LittleEndian.putInt(entry.array(), 0, entry.size());
        LittleEndian.putLong(entry.array(), PREVIOUS, previous);
        LittleEndian.putInt(entry.array(), CHECKSUM, Crc.of(entry.array(), PREVIOUS, entry.size() - PREVIOUS));
        return entry;
    }

    /** Throws {@link DamageException} unless a whole entry starts there. */
    static Entry read(FileChannel file, long offset) throws IOException {
        int length = LittleEndian.getInt(bytes(file, offset, Integer.BYTES), 0);
        require(length > KIND);
        byte[] entry = bytes(file, offset, length);
        require(LittleEndian.getInt(entry, CHECKSUM) == Crc.of(entry, PREVIOUS, length - PREVIOUS));
        ByteReader in = new ByteReader(entry, PREVIOUS, length - PREVIOUS);
        return new Entry(in.readLong(), KINDS.get(in.readByte()), in);
    }

    /** Throws {@link DamageException} unless the file was sealed. */
    static Entry readIndex(FileChannel file) throws IOException {
        long end = file.size() - Long.BYTES;
        long offset = LittleEndian.getLong(bytes(file, end, Long.BYTES), 0);
        require(LittleEndian.getInt(bytes(file, offset, Integer.BYTES), 0) == end - offset);
        Entry index = read(file, offset);
        require(index.kind == Kind.KEY_DIRECTORY);
        return index;
    }

    private static byte[] bytes(FileChannel file, long offset, int length) throws IOException {
        require(offset >= 0 && offset <= file.size() - length);
        byte[] bytes = new byte[length];
        require(FileChannels.readFully(file, ByteBuffer.wrap(bytes), offset));
        return bytes;
    }

    private static void require(boolean whole) {
        if (!whole) {
            throw new DamageException("the journal is unfinished or damaged");
        }
    }
}
