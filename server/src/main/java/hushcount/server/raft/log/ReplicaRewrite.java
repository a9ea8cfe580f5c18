package hushcount.server.raft.log;

import hushcount.server.raft.LogRewriter;
import hushcount.server.raft.Replica;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.DirectOutput;
import hushcount.server.store.Directories;
import hushcount.server.store.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * Runs a {@link LogRewriter} over a stopped replica's files. All new files are written before any replaces an old one. The segments
 * are then replaced from the last to the first, and the snapshot after them, so that no entry of the old form ever follows a state of
 * the new.
 */
public final class ReplicaRewrite {
    private final ReplicaFiles files;
    private final LogRewriter rewriter;

    public ReplicaRewrite(ReplicaFiles files, LogRewriter rewriter) {
        this.files = files;
        this.rewriter = rewriter;
    }

    /** Changes nothing, so the replica may run. */
    public boolean isWanted() throws IOException {
        List<Path> snapshots = files.snapshots();
        if (Files.exists(files.replacement())) {
            return true;
        }
        if (!snapshots.isEmpty() || Files.exists(files.seed())) {
            Path snapshot = snapshots.isEmpty() ? files.seed() : snapshots.getLast();
            Optional<byte[]> packed = PackedEntries.firstOfWholeLog(snapshot);
            return packed.isPresent() ? rewriter.wantsLog(packed.get()) : rewriter.wantsSnapshot(snapshot);
        }
        for (LogSegment segment : files.log().segments()) {
            List<LogEntryProto> entries = new ArrayList<>();
            var _ = segment.read((entry, _, _) -> entries.add(entry));
            Optional<LogEntryProto> first = entries.stream()
                    .filter(LogEntryProto::hasStateMachineLogEntry)
                    .findFirst();
            if (first.isPresent()) {
                return rewriter.wantsLog(bytesOf(first.get()));
            }
        }
        return false;
    }

    public void run() throws IOException {
        recover();
        try {
            Path snapshot = Files.createDirectories(files.draft().resolve("snapshot"));
            if (files.snapshot().isPresent()) {
                draftSnapshot(files.snapshot().get(), snapshot);
            }
            List<LogSegment> segments = files.log().segments();
            for (LogSegment segment : segments) {
                draftSegment(segment);
            }
            rewriter.finish();
            for (LogSegment segment : segments.reversed()) {
                Files.deleteIfExists(segment.summaryFile());
                files.log().syncNames();
                Directories.move(draftOf(segment), segment.file());
            }
            files.deleteDamaged();
            if (files.snapshot().isPresent()) {
                Directories.move(snapshot, files.replacement());
                files.adopt(files.replacement());
            }
        } finally {
            Directories.deleteTree(files.draft());
        }
    }

    /** Leaves at most a snapshot and the entries after it. Nobody is asked whether the copy can be spared, so a failed read ends this. */
    private void recover() throws IOException {
        files.markErasing();
        long lastIndex = files.recover(() -> false).getIndex();
        if (SnapshotLabel.checkedIndex(files.seed()) > lastIndex) {
            files.adopt(files.seed());
            var _ = files.recover(() -> false);
        } else if (lastIndex >= SnapshotLabel.SEED.index()) {
            Directories.deleteTree(files.seed());
        }
    }

    private void draftSnapshot(Path snapshot, Path draft) throws IOException {
        for (Manifest.Entry entry : Manifest.entriesOf(snapshot)) {
            Path link = draft.resolve(snapshot.relativize(entry.file()));
            if (!link.endsWith(SnapshotLabel.NAME)) {
                Files.createDirectories(Objects.requireNonNull(link.getParent()));
                Files.createLink(link, entry.file());
            }
        }
        rewriter.rewriteSnapshot(draft);
        PackedEntries.rewrite(snapshot, draft, rewriter);
        files.snapshotLabel().seal(draft);
    }

    private void draftSegment(LogSegment segment) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        if (!segment.read((entry, _, _) -> entries.add(entry)).whole()) {
            throw new DamagedFileException(segment.file(), "it has changed since it was checked");
        }
        try (var output = new DirectOutput(draftOf(segment))) {
            LogSegment.writeHeader(output);
            for (LogEntryProto entry : entries) {
                LogSegment.writeRecord(rewrite(entry), (int) output.size(), 0, output);
            }
            output.finish();
        }
        Directories.sync(draftOf(segment));
    }

    /** An encrypted entry needs no rewriting, since destroying its key erases it. */
    private LogEntryProto rewrite(LogEntryProto entry) throws IOException {
        if (!entry.hasStateMachineLogEntry() || EntryCipher.isEncrypted(entry)) {
            return entry;
        }
        byte[] bytes = rewriter.rewriteEntry(bytesOf(entry));
        if (bytes.length > Replica.MAX_ENTRY_BYTES) {
            throw new IOException("entry " + entry.getIndex() + " would grow too large for the log");
        }
        return entry.toBuilder()
                .setStateMachineLogEntry(
                        entry.getStateMachineLogEntry().toBuilder().setLogData(ByteString.copyFrom(bytes)))
                .build();
    }

    private Path draftOf(LogSegment segment) {
        return files.draft().resolve(segment.file().getFileName());
    }

    private static byte[] bytesOf(LogEntryProto entry) {
        return entry.getStateMachineLogEntry().getLogData().toByteArray();
    }
}
