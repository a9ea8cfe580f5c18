package hushcount.server.raft.fold;

import hushcount.server.raft.Tuning;
import hushcount.server.raft.log.LogSegment;
import hushcount.server.raft.log.PackedEntries;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.log.SnapshotLabel;
import hushcount.server.raft.run.RatisRun;
import hushcount.server.raft.run.ReplicaParts;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.function.CheckedConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a running replica join the {@link FoldElection} of peers that an older release has folded, if its group can elect no
 * leader without them. Its own fold is its snapshot with the rest of its log {@linkplain PackedEntries packed} beside it. The
 * last entry may not be committed, so nothing uses the fold until the election has chosen it, or the operator has. Only the
 * supervising thread gives it orders.
 */
public final class Folding {
    private static final Logger LOGGER = LoggerFactory.getLogger(Folding.class);

    private final ReplicaParts parts;
    private final ReplicaFiles files;
    private final Tuning tuning;

    /** By a folded replica that this one's snapshot cannot bring back. */
    private final AtomicBoolean awaited = new AtomicBoolean();

    private long nextLookNanos;
    /** After a failure, since each try stops the replica. */
    private long nextTryNanos = System.nanoTime();

    public Folding(ReplicaParts parts) {
        this.parts = parts;
        this.files = parts.files();
        this.tuning = parts.link().tuning();
        awaitLeader();
    }

    /** For any thread. */
    void askedBy(TermIndex fold) {
        if (files.snapshotLabel().position().compareTo(fold) <= 0) {
            awaited.set(true);
        }
    }

    /** Gives the group time to elect a leader. */
    public void awaitLeader() {
        awaited.set(false);
        nextLookNanos = System.nanoTime() + tuning.patience().toNanos();
    }

    /**
     * A leader writes a snapshot for a folded replica that awaits one. Without a leader, this replica joins their election by
     * folding too.
     */
    public boolean isDue(RatisRun run) throws IOException {
        if (run.leaderHint().isPresent()) {
            if (awaited.get() && run.isLeader()) {
                parts.snapshotter().request();
            }
            awaitLeader();
        }
        if (System.nanoTime() - nextLookNanos < 0 || System.nanoTime() - nextTryNanos < 0) {
            return false;
        }
        nextLookNanos = System.nanoTime() + tuning.rollCall().toNanos();
        return awaited.getAndSet(false) && parts.snapshotter().mayFit();
    }

    /** The files must be recovered and checked. They are as before if it fails, and the next recovery deletes the log. */
    public void fold(TermIndex last) throws IOException {
        nextTryNanos = System.nanoTime() + tuning.longMending().toNanos();
        SnapshotLabel[] end = {files.snapshotLabel()};
        Path draft = draftOfSnapshot();
        try (var packed = new PackedEntries(draft)) {
            readLog(entry -> {
                packed.add(entry);
                end[0] = end[0].after(entry);
            });
            packed.commit();
        }
        if (!end[0].position().equals(last)) {
            throw new IOException("its fold ends at " + end[0].position() + ", and its log at " + last);
        }
        end[0].foldedAt(last, files.snapshotLabel().folds() + 1).seal(draft);
        files.adopt(draft);
        files.deleteDamaged();
        LOGGER.warn(
                "Group {} has no leader, so this copy joins the election among its folded copies",
                parts.link().groupId());
        nextTryNanos = System.nanoTime();
        awaitLeader();
    }

    /** Makes the fold an ordinary snapshot. */
    public void unfold() throws IOException {
        SnapshotLabel label = files.snapshotLabel();
        files.adopt(relabel(label.foldedAt(label.position(), 0)));
    }

    /** Returns a sealed draft with the same state as the fold. */
    Path relabel(SnapshotLabel label) throws IOException {
        Path draft = draftOfSnapshot();
        label.seal(draft);
        return draft;
    }

    private void readLog(CheckedConsumer<LogEntryProto, IOException> reader) throws IOException {
        for (LogSegment segment : files.log().segments()) {
            List<LogEntryProto> entries = new ArrayList<>();
            if (!segment.read((entry, _, _) -> entries.add(entry)).whole()) {
                throw new DamagedFileException(segment.file(), "it has changed since it was checked");
            }
            for (LogEntryProto entry : entries) {
                if (entry.getIndex() > files.snapshotLabel().index()) {
                    reader.accept(entry);
                }
            }
        }
    }

    /** Links to all of the snapshot's files but its label. */
    private Path draftOfSnapshot() throws IOException {
        Directories.deleteTree(files.draft());
        Path draft = Files.createDirectory(files.draft());
        Optional<Path> snapshot = files.snapshot();
        if (snapshot.isPresent()) {
            for (Manifest.Entry entry : Manifest.entriesOf(snapshot.get())) {
                Path link = draft.resolve(entry.file().getFileName());
                if (!link.endsWith(SnapshotLabel.NAME)) {
                    Manifest.vouch(Files.createLink(link, entry.file()), entry.checksum());
                }
            }
        }
        return draft;
    }
}
