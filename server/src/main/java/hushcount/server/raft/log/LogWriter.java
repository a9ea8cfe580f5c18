package hushcount.server.raft.log;

import hushcount.server.raft.standing.IntactMark;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.DirectOutput;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/** Changes the segments of a running log, so that a power cut at any point leaves a start of it. Not thread-safe. */
final class LogWriter {
    /** A segment's file, under whatever name it has now. */
    static final class File {
        private LogSegment segment;

        private File(LogSegment segment) {
            this.segment = segment;
        }

        private synchronized LogSegment segment() {
            return segment;
        }

        private synchronized FileChannel open() throws IOException {
            return FileChannel.open(segment.file());
        }

        private synchronized void endAt(Path directory, long last) throws IOException {
            LogSegment closed = LogSegment.closed(directory, segment.first(), last);
            // One that was deleted is left to the FileWatch, since a failure here would cost the state in memory too.
            if (!Files.notExists(segment.file())) {
                Files.move(segment.file(), closed.file(), StandardCopyOption.ATOMIC_MOVE);
            }
            segment = closed;
        }
    }

    /** Where an entry's record lies. */
    record Place(File file, int offset, int length, EntryCipher cipher) {
        /** Any thread may read a record that is synced. */
        LogEntryProto read(long index) throws IOException {
            try (FileChannel channel = file.open()) {
                LogSegment segment = file.segment();
                return cipher.decrypt(segment.readRecord(channel, offset, length, index)
                        .orElseThrow(() ->
                                new DamagedFileException(segment.file(), "entry " + index + " fails its checks")));
            }
        }

        /** Throws unless its segment is there, and begins as one. Returns the segment. */
        LogSegment checkSegment() throws IOException {
            try (FileChannel channel = file.open()) {
                LogSegment segment = file.segment();
                if (!segment.hasHeader(channel)) {
                    throw new DamagedFileException(segment.file(), "its header fails its checks");
                }
                return segment;
            }
        }
    }

    interface Visitor {
        void accept(LogEntryProto entry, Place place);
    }

    private final Path directory;
    private final int segmentBytes;
    private final IntactMark mark;
    private final EntryCipher cipher;
    private final Deque<File> files = new ArrayDeque<>();
    private @Nullable DirectOutput output;
    private SegmentSummary.Builder summary = new SegmentSummary.Builder();
    private long lastIndex;
    private int syncedBytes;
    private boolean unsynced;
    private boolean nameUnsynced;

    LogWriter(Path directory, int segmentBytes, IntactMark mark, EntryCipher cipher) {
        this.directory = directory;
        this.segmentBytes = segmentBytes;
        this.mark = mark;
        this.cipher = cipher;
    }

    /** Takes over a closed segment that follows the others. */
    void adopt(LogSegment segment, Visitor visitor) throws IOException {
        File file = new File(segment);
        if (!segment.skim((entry, offset, length) -> visitor.accept(entry, new Place(file, offset, length, cipher)))
                .whole()) {
            throw new DamagedFileException(segment.file(), "it has changed since it was checked");
        }
        files.add(file);
    }

    Place write(LogEntryProto entry) throws IOException {
        if (output != null && output.size() + entry.getSerializedSize() > segmentBytes) {
            closeSegment();
        }
        if (output == null) {
            LogSegment segment = LogSegment.open(directory, entry.getIndex());
            output = new DirectOutput(segment.file());
            files.add(new File(segment));
            LogSegment.writeHeader(output);
            summary = new SegmentSummary.Builder();
            syncedBytes = 0;
            nameUnsynced = true;
        }
        int offset = (int) output.size();
        LogSegment.writeRecord(cipher.encrypt(entry), offset, syncedBytes, output);
        lastIndex = entry.getIndex();
        unsynced = true;
        Place place = new Place(files.getLast(), offset, (int) output.size() - offset, cipher);
        summary.add(entry, place.length());
        return place;
    }

    void sync() throws IOException {
        if (output != null && unsynced) {
            output.sync();
            syncedBytes = (int) output.size();
            if (nameUnsynced) {
                Directories.sync(directory);
                nameUnsynced = false;
            }
            mark.noteSynced(lastIndex);
            unsynced = false;
        }
    }

    /** The next entry starts a new segment. Syncs first, since a closed segment's name promises all its entries. */
    void closeSegment() throws IOException {
        if (output != null) {
            sync();
            output.finish();
            release();
            files.getLast().endAt(directory, lastIndex);
            summary.writeBeside(files.getLast().segment());
        }
    }

    /** Removes the entries from an index on, durably. A segment's name decides where it ends, so none is rewritten. */
    void truncate(long index) throws IOException {
        closeSegment();
        mark.noteSynced(index - 1);
        while (!files.isEmpty() && files.getLast().segment().first() >= index) {
            Directories.deleteTree(files.removeLast().segment().file());
        }
        if (!files.isEmpty() && files.getLast().segment().last() >= index) {
            files.getLast().endAt(directory, index - 1);
        }
        Directories.sync(directory);
    }

    /** Gives up the closed segments that hold nothing after an index. The caller deletes them. */
    List<LogSegment> takeThrough(long index) {
        List<LogSegment> taken = new ArrayList<>();
        while (!files.isEmpty() && files.getFirst().segment().last() <= index) {
            taken.add(files.removeFirst().segment());
        }
        return taken;
    }

    /** Ends the writing. The open segment keeps its name, and loses its padding if it is synced. */
    void close() throws IOException {
        try {
            if (output != null && !unsynced) {
                output.finish();
            }
        } finally {
            release();
        }
    }

    private void release() throws IOException {
        try (var _ = output) {
            output = null;
        }
    }
}
