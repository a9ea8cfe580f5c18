package hushcount.server.raft.log;

import hushcount.server.raft.Replica;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.DiskReads;
import hushcount.server.store.FileChannels;
import hushcount.server.store.UnreadableFileException;
import hushcount.wire.Crc;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/**
 * One file of a log: a header, then for each entry a mark, its length as a varint, its bytes, and a CRC32C of all three.
 * A mark says how much of the file was synced before its record was written, and can be found without the records before
 * it. That tells damage from a write that a power cut tore.
 *
 * @param last the last index that a closed segment's name promises; the largest long for the open one
 */
public record LogSegment(Path file, long first, long last) {
    /** An entry with Ratis's header. */
    public static final int MOST_RECORD_BYTES = Replica.MAX_ENTRY_BYTES + 1024;

    private static final Pattern NAME = Pattern.compile("log_(?:(\\d+)-(\\d+)|inprogress_(\\d+))");
    static final String SUMMARY = "summary_";
    /** A tag and the version. */
    private static final byte[] HEADER = {'H', 'C', 'R', 'L', 0, 0, 0, 2};

    static final int FIRST_OFFSET = HEADER.length;
    private static final int MARK_BYTES = Long.BYTES;
    /** The least that a disk writes whole. */
    private static final int SECTOR_BYTES = 512;

    /**
     * The entries that pass their checks, from the start.
     *
     * @param bytes where they end
     * @param whole nothing is missing, except perhaps a last write that a power cut tore
     * @param failedRead why nothing could be read, if so
     */
    public record Contents(
            List<TermIndex> entries,
            int bytes,
            boolean whole,
            @Nullable UnreadableFileException failedRead) {
        Contents(List<TermIndex> entries, int bytes, boolean whole) {
            this(entries, bytes, whole, null);
        }
    }

    public interface Visitor {
        void accept(LogEntryProto entry, int offset, int length);
    }

    static Optional<LogSegment> named(Path file) {
        Matcher name = NAME.matcher(file.getFileName().toString());
        if (!name.matches()) {
            return Optional.empty();
        }
        return Optional.of(
                name.group(3) == null
                        ? new LogSegment(file, Long.parseLong(name.group(1)), Long.parseLong(name.group(2)))
                        : new LogSegment(file, Long.parseLong(name.group(3)), Long.MAX_VALUE));
    }

    static LogSegment open(Path directory, long first) {
        return new LogSegment(directory.resolve("log_inprogress_" + first), first, Long.MAX_VALUE);
    }

    static LogSegment closed(Path directory, long first, long last) {
        return new LogSegment(directory.resolve("log_" + first + "-" + last), first, last);
    }

    /** A proposed entry without its bytes, which is all that Ratis needs of it. */
    static LogEntryProto outline(long term, long index) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                        .setClientId(ClientId.emptyClientId().toByteString())
                        .setCallId(index))
                .build();
    }

    static void writeHeader(OutputStream output) throws IOException {
        output.write(HEADER);
    }

    static void writeRecord(LogEntryProto entry, int offset, int syncedBytes, OutputStream output) throws IOException {
        var crc = new CRC32C();
        var checked = new CheckedOutputStream(output, crc);
        checked.write(ByteBuffer.allocate(MARK_BYTES)
                .putLong(mark(offset, syncedBytes))
                .array());
        entry.writeDelimitedTo(checked);
        output.write(
                ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array());
    }

    Path summaryFile() {
        return file.resolveSibling(SUMMARY + first);
    }

    void delete() throws IOException {
        Files.deleteIfExists(summaryFile());
        Files.deleteIfExists(file);
    }

    boolean isOpen() {
        return last == Long.MAX_VALUE;
    }

    boolean isOfNewerVersion() throws IOException {
        try (InputStream in = DiskReads.open(file)) {
            byte[] header = in.readNBytes(HEADER.length);
            int version = HEADER.length - 1;
            return header.length == HEADER.length
                    && Arrays.mismatch(header, HEADER) == version
                    && header[version] > HEADER[version];
        } catch (DamagedFileException e) {
            return false;
        }
    }

    boolean hasHeader(FileChannel channel) throws IOException {
        byte[] header = new byte[HEADER.length];
        return DiskReads.attempt(file, () -> FileChannels.readFully(channel, ByteBuffer.wrap(header), 0))
                && Arrays.equals(header, HEADER);
    }

    /** Shows the visitor each entry that passes its checks. */
    public Contents read(Visitor visitor) throws IOException {
        List<TermIndex> entries = new ArrayList<>();
        byte[] bytes;
        try {
            bytes = DiskReads.attempt(file, () -> FileChannels.readInPieces(file));
        } catch (UnreadableFileException e) {
            return new Contents(entries, 0, false, e);
        }
        int offset = HEADER.length;
        if (bytes.length < offset || !Arrays.equals(bytes, 0, offset, HEADER, 0, offset)) {
            return new Contents(entries, 0, isOpen() && isTorn(bytes, 0, offset));
        }
        while (offset < bytes.length && first + entries.size() <= last) {
            Parsed record = parse(bytes, offset, first + entries.size());
            if (record.entry() == null) {
                return new Contents(entries, offset, isOpen() && isTorn(bytes, offset, record.end()));
            }
            visitor.accept(record.entry(), offset, record.end() - offset);
            entries.add(TermIndex.valueOf(record.entry()));
            offset = record.end();
        }
        return new Contents(entries, offset, isOpen() || first + entries.size() > last);
    }

    /** As {@link #read}, but with a summary it shows only {@linkplain #outline outlines}, and checks only the last entry. */
    Contents skim(Visitor visitor) throws IOException {
        SegmentSummary summary = SegmentSummary.of(this).orElse(null);
        if (summary == null) {
            return read(visitor);
        }
        List<TermIndex> entries = new ArrayList<>();
        int offset = FIRST_OFFSET;
        for (int length : summary.lengths()) {
            LogEntryProto entry = outline(summary.term(), first + entries.size());
            visitor.accept(entry, offset, length);
            entries.add(TermIndex.valueOf(entry));
            offset += length;
        }
        return new Contents(entries, offset, true);
    }

    /** Empty if the record fails its checks. */
    Optional<LogEntryProto> readRecord(FileChannel channel, int offset, int length, long index) throws IOException {
        byte[] bytes = new byte[length];
        return DiskReads.attempt(file, () -> FileChannels.readFully(channel, ByteBuffer.wrap(bytes), offset))
                ? Optional.ofNullable(parse(bytes, 0, index).entry())
                : Optional.empty();
    }

    /** A record's entry, if it is sound, and where the record claims to end. */
    private record Parsed(@Nullable LogEntryProto entry, int end) {}

    private static Parsed parse(byte[] bytes, int offset, long index) throws IOException {
        int lengthAt = Math.min(offset + MARK_BYTES, bytes.length);
        var input = CodedInputStream.newInstance(bytes, lengthAt, bytes.length - lengthAt);
        int length = readLength(input);
        int start = lengthAt + input.getTotalBytesRead();
        int end = start + length + Integer.BYTES;
        LogEntryProto entry = length > 0 && end <= bytes.length && checksumHolds(bytes, offset, start + length)
                ? LogEntryProto.parser().parseFrom(bytes, start, length)
                : null;
        return new Parsed(entry != null && entry.getIndex() == index ? entry : null, end);
    }

    /** Zero for a length that no entry can have. */
    private static int readLength(CodedInputStream input) throws IOException {
        try {
            int length = input.readRawVarint32();
            return length < 0 || length > MOST_RECORD_BYTES ? 0 : length;
        } catch (InvalidProtocolBufferException e) {
            return 0;
        }
    }

    private static boolean checksumHolds(byte[] bytes, int from, int to) {
        return Crc.of(bytes, from, to - from) == ByteBuffer.wrap(bytes).getInt(to);
    }

    /** The synced bytes, and a hash of them and of the mark's own place. */
    private static long mark(int offset, int syncedBytes) {
        long high = (long) syncedBytes << Integer.SIZE;
        return high | ((high | offset) * 0x9e37_79b9_7f4a_7c15L) >>> Integer.SIZE;
    }

    /** Whether a bad record can belong to a last write that was cut short, or of which only some sectors arrived. */
    private static boolean isTorn(byte[] bytes, int from, int to) {
        boolean hasHole = IntStream.iterate(from, at -> at < Math.min(to, bytes.length), at -> sectorEnd(at))
                .anyMatch(at -> isBlank(bytes, at, sectorEnd(at)));
        return (hasHole || isBlank(bytes, to, bytes.length)) && !wasSynced(bytes, from);
    }

    private static boolean wasSynced(byte[] bytes, int offset) {
        ByteBuffer file = ByteBuffer.wrap(bytes);
        return IntStream.rangeClosed(offset, bytes.length - MARK_BYTES).anyMatch(at -> {
            int syncedBytes = file.getInt(at);
            return syncedBytes > offset && syncedBytes <= at && file.getLong(at) == mark(at, syncedBytes);
        });
    }

    private static int sectorEnd(int offset) {
        return (offset / SECTOR_BYTES + 1) * SECTOR_BYTES;
    }

    private static boolean isBlank(byte[] bytes, int from, int to) {
        return IntStream.range(from, Math.min(to, bytes.length)).allMatch(i -> bytes[i] == 0);
    }
}
