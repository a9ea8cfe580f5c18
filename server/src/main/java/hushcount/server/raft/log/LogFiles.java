package hushcount.server.raft.log;

import hushcount.server.raft.ErasableEntries;
import hushcount.server.raft.standing.IntactMark;
import hushcount.server.raft.standing.Membership;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.DirectOutput;
import hushcount.server.store.Directories;
import hushcount.server.store.DiskReads;
import hushcount.server.store.FileChannels;
import hushcount.server.store.UnreadableFileException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of a log, term and vote, which are checked and mended before every start. Its monitor guards the writer. */
public final class LogFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogFiles.class);
    private static final String VOTE_FILE = "raft-meta";
    private static final String DRAFT_FILE = "segment.tmp";
    private static final String MEMBERS_FILE = "raft-meta.conf";
    private static final String KEYS_FOLDER = "keys";
    /** Puts a survivor's log ahead of any that the lost members may come back with. */
    private static final long TERM_LEAP = 1 << 20;

    private static final LogSegment.Visitor UNSEEN = (_, _, _) -> {};

    interface Quarantine {
        /** Moves the file away, and returns where to. Throws if the file must stay. */
        Path setAside(Path file, IOException why) throws IOException;
    }

    public interface EntrySource {
        /** Those of the segment's entries that follow an index. */
        List<LogEntryProto> entriesAfter(LogSegment segment, long index) throws IOException;
    }

    private final Path directory;
    private final IntactMark mark;
    private final EntryCipher cipher;

    LogFiles(Path directory, IntactMark mark) {
        this.directory = directory;
        this.mark = mark;
        this.cipher = new EntryCipher(directory.resolve(KEYS_FOLDER));
    }

    /** Has those parts of the entries encrypted that are written from now on. */
    public void encrypt(ErasableEntries entries) {
        cipher.goBy(entries);
    }

    /**
     * Leaves only synced, closed segments that continue the snapshot without a gap. Returns the last entry.
     *
     * @param readsAll whether it also checks the segments that have a summary
     */
    TermIndex recover(SnapshotLabel snapshot, boolean readsAll, Quarantine quarantine) throws IOException {
        Files.deleteIfExists(Directories.create(directory).resolve(DRAFT_FILE));
        TermIndex last = keepWhatContinues(snapshot.position(), readsAll, quarantine);
        if (last.getIndex() < mark.syncedIndex() && mark.state() != IntactMark.State.ABSENT) {
            LOGGER.error("{} lacks synced entries after {}, to be replaced from the other copies", directory, last);
            mark.clear();
        }
        deleteStraySummaries();
        // Ratis keeps these two without checksums. The snapshot knows the members, and the gate covers a lost vote.
        Files.deleteIfExists(directory.resolve(MEMBERS_FILE));
        if (snapshot.membersEntry().hasConfigurationEntry()) {
            Files.write(directory.resolve(MEMBERS_FILE), snapshot.membersEntry().toByteArray());
        }
        long leastTerm = snapshot.equals(SnapshotLabel.SEED) && last.equals(snapshot.position()) ? 0 : last.getTerm();
        if (readTerm() < leastTerm) {
            writeTerm(leastTerm);
        }
        // After a kill, entries may be in the page cache only, and all that is found counts as synced.
        Directories.syncTree(directory);
        mark.noteSynced(last.getIndex());
        return last;
    }

    boolean isSound() throws IOException {
        for (LogSegment segment : segments()) {
            if (!readWithKeys(segment, UNSEEN).whole()) {
                return false;
            }
        }
        return true;
    }

    boolean voteFailsToRead() throws IOException {
        return DiskReads.failFor(directory.resolve(VOTE_FILE));
    }

    /** Extends a recovered log with a change of members, as if the group had agreed on it. */
    public void appendMembers(TermIndex last, List<String> voters) throws IOException {
        long term = readTerm() + TERM_LEAP;
        long index = last.getIndex() + 1;
        var members = RaftConfigurationProto.newBuilder();
        Membership.peers(voters).forEach(peer -> members.addPeers(peer.getRaftPeerProto()));
        var entry = LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(members)
                .build();
        writeTerm(term);
        writeSegment(List.of(entry));
    }

    /** Rewrites the first segment of a recovered log without the entries up to an index. Recovery ends it after a crash. */
    void trimThrough(long index) throws IOException {
        trimThrough(index, LogFiles::readAfter);
    }

    /** The same for the closed segments of a log that may be damaged up to there. */
    public void trimThrough(long index, EntrySource source) throws IOException {
        for (LogSegment segment : segments()) {
            if (segment.first() <= index && !segment.isOpen()) {
                if (segment.last() > index) {
                    writeSegment(source.entriesAfter(segment, index));
                }
                segment.delete();
                Directories.sync(directory);
            }
        }
    }

    private static List<LogEntryProto> readAfter(LogSegment segment, long index) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        LogSegment.Visitor keepLater = (entry, _, _) -> {
            if (entry.getIndex() > index) {
                entries.add(entry);
            }
        };
        if (!segment.read(keepLater).whole()) {
            throw new DamagedFileException(segment.file(), "it has changed since it was checked");
        }
        return entries;
    }

    private void writeSegment(List<LogEntryProto> entries) throws IOException {
        Path draft = directory.resolve(DRAFT_FILE);
        try (var output = new DirectOutput(draft)) {
            LogSegment.writeHeader(output);
            for (LogEntryProto entry : entries) {
                LogSegment.writeRecord(cipher.encrypt(entry), (int) output.size(), 0, output);
            }
            output.finish();
        }
        Directories.sync(draft);
        long first = entries.getFirst().getIndex();
        Directories.move(
                draft,
                LogSegment.closed(directory, first, entries.getLast().getIndex())
                        .file());
    }

    LogWriter writer(int segmentBytes) {
        return new LogWriter(directory, segmentBytes, mark, cipher);
    }

    /** Ratis replaces the file of its term and vote without syncing the directory. */
    public void syncNames() throws IOException {
        Directories.sync(directory);
    }

    private TermIndex keepWhatContinues(TermIndex snapshot, boolean readsAll, Quarantine quarantine)
            throws IOException {
        TermIndex last = snapshot;
        List<LogSegment> segments = segments();
        for (int i = 0; i < segments.size(); i++) {
            LogSegment segment = segments.get(i);
            LogSegment trimmed = LogSegment.closed(directory, snapshot.getIndex() + 1, segment.last());
            if (segment.last() < snapshot.getIndex() || (!segment.equals(trimmed) && segments.contains(trimmed))) {
                Files.delete(segment.file());
                continue;
            }
            boolean follows = segment.first() == last.getIndex() + 1
                    || (last.equals(snapshot) && segment.first() <= snapshot.getIndex());
            if (!follows) {
                quarantine.setAside(segment.file(), new IOException("the entries before it are missing"));
                continue;
            }
            List<Integer> unsyncedOffsets = new ArrayList<>();
            SegmentSummary.Builder summary = new SegmentSummary.Builder();
            LogSegment.Visitor note = (entry, offset, length) -> {
                summary.add(entry, length);
                if (entry.getIndex() > mark.syncedIndex()) {
                    unsyncedOffsets.add(offset);
                }
            };
            LogSegment.Contents contents = readsAll ? readWithKeys(segment, note) : segment.skim(note);
            List<TermIndex> entries = contents.entries();
            if (entries.stream()
                    .anyMatch(entry -> entry.getIndex() == snapshot.getIndex() && !entry.equals(snapshot))) {
                // A deposed leader's entries, overtaken by a copied snapshot. The evidence goes last.
                mark.noteSynced(snapshot.getIndex());
                for (LogSegment overtaken : segments.subList(i, segments.size()).reversed()) {
                    Directories.deleteTree(overtaken.file());
                }
                break;
            }
            long next = segment.first() + entries.size();
            if (!contents.whole() || (segment.isOpen() && Math.max(next, last.getIndex() + 1) <= mark.syncedIndex())) {
                IOException why = Objects.requireNonNullElse(
                        contents.failedRead(), new IOException("entry " + next + " is damaged or missing"));
                Path aside = quarantine.setAside(segment.file(), why);
                if (entries.isEmpty()) {
                    continue;
                }
                Files.copy(aside, segment.file());
            }
            if (entries.isEmpty() || entries.getLast().getIndex() <= snapshot.getIndex()) {
                Files.delete(segment.file());
            } else {
                last = entries.getLast();
                if (segment.isOpen() && !unsyncedOffsets.isEmpty()) {
                    // Their sync may have failed, and some file systems write only through the cache.
                    FileChannels.writeAgain(segment.file(), unsyncedOffsets.getFirst(), contents.bytes());
                }
                if (segment.isOpen() || !contents.whole()) {
                    close(segment, contents.bytes(), last.getIndex());
                }
                if (segment.isOpen() && contents.whole()) {
                    summarize(LogSegment.closed(directory, segment.first(), last.getIndex()), summary);
                }
            }
        }
        return last;
    }

    /** Spares the run that follows a second reading. */
    private static void summarize(LogSegment segment, SegmentSummary.Builder summary) {
        try {
            summary.writeBeside(segment);
        } catch (IOException e) {
            LOGGER.debug("{} gets no summary", segment.file(), e);
        }
    }

    /** An entry whose key is lost is as good as damaged, so the segment's sound part ends before it. */
    private LogSegment.Contents readWithKeys(LogSegment segment, LogSegment.Visitor visitor) throws IOException {
        record Lost(long index, int offset, DamagedFileException cause) {}
        List<Lost> lost = new ArrayList<>();
        LogSegment.Contents contents = segment.read((entry, offset, length) -> {
            try {
                if (lost.isEmpty()) {
                    var _ = cipher.decrypt(entry);
                    visitor.accept(entry, offset, length);
                }
            } catch (DamagedFileException e) {
                lost.add(new Lost(entry.getIndex(), offset, e));
            }
        });
        if (lost.isEmpty() || contents.failedRead() != null) {
            return contents;
        }
        Lost first = lost.getFirst();
        return new LogSegment.Contents(
                contents.entries().subList(0, Math.toIntExact(first.index() - segment.first())),
                first.offset(),
                false,
                first.cause() instanceof UnreadableFileException failedRead ? failedRead : null);
    }

    private void deleteStraySummaries() throws IOException {
        Set<Path> wanted = segments().stream().map(LogSegment::summaryFile).collect(Collectors.toSet());
        for (Path file : Directories.list(directory)) {
            if (file.getFileName().toString().startsWith(LogSegment.SUMMARY) && !wanted.contains(file)) {
                Files.delete(file);
            }
        }
    }

    private void close(LogSegment segment, int bytes, long lastIndex) throws IOException {
        try (var channel = FileChannel.open(segment.file(), StandardOpenOption.WRITE)) {
            channel.truncate(bytes);
            channel.force(true);
        }
        Files.move(
                segment.file(),
                LogSegment.closed(directory, segment.first(), lastIndex).file(),
                StandardCopyOption.ATOMIC_MOVE);
    }

    public List<LogSegment> segments() throws IOException {
        return Directories.list(directory).stream()
                .flatMap(file -> LogSegment.named(file).stream())
                .sorted(Comparator.comparingLong(LogSegment::first))
                .toList();
    }

    /** -1 if the file is missing or unreadable to Ratis. */
    public long readTerm() throws IOException {
        var vote = new Properties();
        try (var input = DiskReads.open(directory.resolve(VOTE_FILE))) {
            vote.load(input);
            return vote.containsKey("votedFor") ? Long.parseLong(vote.getProperty("term", "-1")) : -1;
        } catch (NoSuchFileException | DamagedFileException | IllegalArgumentException e) {
            return -1;
        }
    }

    private void writeTerm(long term) throws IOException {
        writeVote(term, "");
    }

    /** Ratis must not be running. */
    public void writeVote(long term, String candidate) throws IOException {
        Path draft = directory.resolve(VOTE_FILE + ".tmp");
        Files.writeString(draft, "term=" + term + "\nvotedFor=" + candidate + "\n");
        Directories.sync(draft);
        Directories.move(draft, directory.resolve(VOTE_FILE));
    }
}
