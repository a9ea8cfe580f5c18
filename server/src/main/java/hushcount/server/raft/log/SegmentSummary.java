package hushcount.server.raft.log;

import hushcount.server.store.DamagedFileException;
import hushcount.server.store.DiskReads;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Crc;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * The lengths of a closed segment's records, in a small file beside it, so that a replica can start without reading its
 * log. Only a segment of one term's proposals has one. It is never synced, since the segment can stand in for it.
 */
record SegmentSummary(long term, List<Integer> lengths) {
    /** A tag and the version. */
    private static final byte[] HEADER = {'H', 'C', 'R', 'S', 0, 0, 0, 1};

    /** Follows the entries of a segment that is being written. */
    static final class Builder {
        private final List<Integer> lengths = new ArrayList<>();
        private long term;
        private boolean uniform = true;

        void add(LogEntryProto entry, int length) {
            uniform &= entry.hasStateMachineLogEntry() && (lengths.isEmpty() || entry.getTerm() == term);
            term = entry.getTerm();
            lengths.add(length);
        }

        void writeBeside(LogSegment segment) throws IOException {
            if (uniform) {
                ByteWriter out = new ByteWriter().writeRaw(HEADER).writeVarint(term);
                lengths.forEach(out::writeVarint);
                Files.write(
                        segment.summaryFile(),
                        out.writeInt(Crc.of(out.array(), 0, out.size())).toByteArray());
            }
        }
    }

    /**
     * Empty unless the segment ends in the very entry that the summary describes. By Raft's log matching, the entries
     * before it are then the same too, so a summary that an earlier segment left behind does no harm.
     */
    static Optional<SegmentSummary> of(LogSegment segment) throws IOException {
        byte[] bytes;
        try {
            bytes = DiskReads.attempt(segment.summaryFile(), () -> Files.readAllBytes(segment.summaryFile()));
        } catch (NoSuchFileException | DamagedFileException e) {
            return Optional.empty();
        }
        int end = bytes.length - Integer.BYTES;
        if (end <= HEADER.length
                || !Arrays.equals(bytes, 0, HEADER.length, HEADER, 0, HEADER.length)
                || new ByteReader(Arrays.copyOfRange(bytes, end, bytes.length)).readInt() != Crc.of(bytes, 0, end)) {
            return Optional.empty();
        }
        ByteReader in = new ByteReader(Arrays.copyOfRange(bytes, HEADER.length, end));
        SegmentSummary summary = new SegmentSummary(in.readVarlong(), new ArrayList<>());
        while (in.hasRemaining()) {
            summary.lengths.add(in.readVarint());
        }
        return summary.describes(segment) ? Optional.of(summary) : Optional.empty();
    }

    private boolean describes(LogSegment segment) throws IOException {
        if (segment.isOpen() || lengths.size() != segment.last() - segment.first() + 1) {
            return false;
        }
        int end = LogSegment.FIRST_OFFSET
                + lengths.stream().mapToInt(Integer::intValue).sum();
        try (FileChannel channel = FileChannel.open(segment.file())) {
            return segment.readRecord(channel, end - lengths.getLast(), lengths.getLast(), segment.last())
                    .filter(entry -> entry.getTerm() == term)
                    .isPresent();
        } catch (DamagedFileException e) {
            return false;
        }
    }
}
