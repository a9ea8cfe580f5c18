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
        void accept(LogEntryProto entry, int offset, int length) throws IOException;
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

    static LogEntryProto withoutData(LogEntryProto entry) {
        return entry.hasStateMachineLogEntry() ? outline(entry.getTerm(), entry.getIndex()) : entry;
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
        try (SegmentWindow window = new SegmentWindow(file, Math.toIntExact(Files.size(file)))) {
            return read(window, visitor);
        } catch (UnreadableFileException e) {
            return new Contents(List.of(), 0, false, e);
        }
    }

    private Contents read(SegmentWindow window, Visitor visitor) throws IOException {
        List<TermIndex> entries = new ArrayList<>();
        int offset = HEADER.length;
        if (!window.at(0, offset).equals(ByteBuffer.wrap(HEADER))) {
            return new Contents(entries, 0, isOpen() && isTorn(window, 0, offset));
        }
        while (offset < window.size() && first + entries.size() <= last) {
            int length = Frame.of(window.at(offset, Frame.MOST_HEAD_BYTES)).recordBytes();
            LogEntryProto entry = parse(window.at(offset, length), first + entries.size());
            if (entry == null) {
                return new Contents(entries, offset, isOpen() && isTorn(window, offset, offset + length));
            }
            visitor.accept(entry, offset, length);
            entries.add(TermIndex.valueOf(entry));
            offset += length;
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
                ? Optional.ofNullable(parse(ByteBuffer.wrap(bytes), index))
                : Optional.empty();
    }

    /** Where a record claims to have its entry. */
    private record Frame(int entryAt, int entryBytes) {
        /** The mark, and the longest varint. */
        static final int MOST_HEAD_BYTES = MARK_BYTES + 10;

        static Frame of(ByteBuffer record) throws IOException {
            int lengthAt = Math.min(MARK_BYTES, record.limit());
            var input = CodedInputStream.newInstance(
                    record.array(), record.arrayOffset() + lengthAt, record.limit() - lengthAt);
            int length = readLength(input);
            return new Frame(lengthAt + input.getTotalBytesRead(), length);
        }

        int checksumAt() {
            return entryAt + entryBytes;
        }

        int recordBytes() {
            return checksumAt() + Integer.BYTES;
        }
    }

    /** Null if the record fails its checks. */
    private static @Nullable LogEntryProto parse(ByteBuffer record, long index) throws IOException {
        Frame frame = Frame.of(record);
        if (frame.entryBytes() == 0
                || frame.recordBytes() > record.limit()
                || Crc.of(record.array(), record.arrayOffset(), frame.checksumAt())
                        != record.getInt(frame.checksumAt())) {
            return null;
        }
        LogEntryProto entry = LogEntryProto.parser()
                .parseFrom(record.array(), record.arrayOffset() + frame.entryAt(), frame.entryBytes());
        return entry.getIndex() == index ? entry : null;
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

    /** The synced bytes, and a hash of them and of the mark's own place. */
    private static long mark(int offset, int syncedBytes) {
        long high = (long) syncedBytes << Integer.SIZE;
        return high | ((high | offset) * 0x9e37_79b9_7f4a_7c15L) >>> Integer.SIZE;
    }

    /** Whether a bad record can belong to a last write that was cut short, or of which only some sectors arrived. */
    private static boolean isTorn(SegmentWindow window, int from, int to) throws IOException {
        boolean hasHole = false;
        for (int at = from; at < Math.min(to, window.size()) && !hasHole; at = sectorEnd(at)) {
            hasHole = window.isBlank(at, sectorEnd(at));
        }
        return (hasHole || window.isBlank(to, window.size())) && !wasSynced(window, from);
    }

    private static boolean wasSynced(SegmentWindow window, int offset) throws IOException {
        for (int at = offset; at <= window.size() - MARK_BYTES; at++) {
            long found = window.at(at, MARK_BYTES).getLong();
            int syncedBytes = (int) (found >>> Integer.SIZE);
            if (syncedBytes > offset && syncedBytes <= at && found == mark(at, syncedBytes)) {
                return true;
            }
        }
        return false;
    }

    private static int sectorEnd(int offset) {
        return (offset / SECTOR_BYTES + 1) * SECTOR_BYTES;
    }
}
