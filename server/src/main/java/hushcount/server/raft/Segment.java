package hushcount.server.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * One file of Ratis's log: a header, then for each entry its length as a varint, its bytes, and a CRC32C of both.
 *
 * @param last the last index that a closed segment's name promises; the largest long for the open one
 */
record Segment(Path file, long first, long last) {
    private static final Pattern NAME = Pattern.compile("log_(?:(\\d+)-(\\d+)|inprogress_(\\d+))");

    /**
     * The entries that pass their checks, from the start.
     *
     * @param bytes where they end
     * @param whole nothing is missing, except perhaps a last write that a power cut tore
     */
    record Contents(List<TermIndex> entries, int bytes, boolean whole) {}

    static Optional<Segment> named(Path file) {
        Matcher name = NAME.matcher(file.getFileName().toString());
        if (!name.matches()) {
            return Optional.empty();
        }
        return Optional.of(
                name.group(3) == null
                        ? new Segment(file, Long.parseLong(name.group(1)), Long.parseLong(name.group(2)))
                        : new Segment(file, Long.parseLong(name.group(3)), Long.MAX_VALUE));
    }

    static Path closedName(Path directory, long first, long last) {
        return directory.resolve("log_" + first + "-" + last);
    }

    boolean isOpen() {
        return last == Long.MAX_VALUE;
    }

    Contents read() throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        List<TermIndex> entries = new ArrayList<>();
        int header = SegmentedRaftLogFormat.getHeaderLength();
        if (bytes.length < header || SegmentedRaftLogFormat.matchHeader(bytes, 0, header) < header) {
            return new Contents(entries, 0, isOpen() && isBlankFrom(bytes, header));
        }
        int offset = header;
        while (offset < bytes.length && first + entries.size() <= last) {
            var input = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
            int length = readLength(input);
            int start = offset + input.getTotalBytesRead();
            int end = start + length + Integer.BYTES;
            LogEntryProto entry = length > 0 && end <= bytes.length && checksumHolds(bytes, offset, start + length)
                    ? LogEntryProto.parser().parseFrom(bytes, start, length)
                    : null;
            if (entry == null || entry.getIndex() != first + entries.size()) {
                return new Contents(entries, offset, isOpen() && isBlankFrom(bytes, end));
            }
            entries.add(TermIndex.valueOf(entry));
            offset = end;
        }
        return new Contents(entries, offset, isOpen() || first + entries.size() > last);
    }

    /** Zero for a length that no entry can have. */
    private static int readLength(CodedInputStream input) throws IOException {
        try {
            int length = input.readRawVarint32();
            return length < 0 || length > RatisSettings.MOST_RECORD_BYTES ? 0 : length;
        } catch (InvalidProtocolBufferException e) {
            return 0;
        }
    }

    private static boolean checksumHolds(byte[] bytes, int from, int to) {
        var crc = new CRC32C();
        crc.update(bytes, from, to - from);
        return (int) crc.getValue() == ByteBuffer.wrap(bytes).getInt(to);
    }

    private static boolean isBlankFrom(byte[] bytes, int from) {
        return IntStream.range(from, bytes.length).allMatch(i -> bytes[i] == 0);
    }
}
