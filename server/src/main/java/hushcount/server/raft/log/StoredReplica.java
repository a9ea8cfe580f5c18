package hushcount.server.raft.log;

import hushcount.server.raft.standing.GateState;
import hushcount.server.raft.standing.IntactMark;
import hushcount.server.raft.standing.Membership;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.Manifest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;

/** Looks into the directory of a replica that does not run, and changes nothing. */
public final class StoredReplica {
    private StoredReplica() {}

    /** Whether a start would find a sound snapshot, or a log from its first entry on. */
    public static boolean hasState(Path directory) throws IOException {
        for (Path entry : Directories.list(directory)) {
            if (entry.getFileName().toString().startsWith(ReplicaFiles.SNAPSHOT) && isSound(entry)) {
                return true;
            }
            for (Path file : Directories.list(entry.resolve("current"))) {
                Optional<LogSegment> first = LogSegment.named(file).filter(segment -> segment.first() == 0);
                if (first.isPresent()
                        && !first.get().read((_, _, _) -> {}).entries().isEmpty()) {
                    return true;
                }
            }
        }
        return false;
    }

    /** The last entry that follows the newest snapshot without a gap. It trusts labels and summaries, as a quick start does. */
    public static TermIndex lastEntry(ReplicaFiles files) throws IOException {
        TermIndex last = ReplicaStanding.NOTHING;
        for (Path snapshot : files.snapshots()) {
            if (SnapshotLabel.checkedIndex(snapshot) > last.getIndex()) {
                last = SnapshotLabel.readFrom(snapshot).position();
            }
        }
        for (LogSegment segment : files.log().segments()) {
            if (segment.first() > last.getIndex() + 1) {
                break;
            }
            List<TermIndex> entries = segment.skim((_, _, _) -> {}).entries();
            if (!entries.isEmpty() && entries.getLast().compareTo(last) > 0) {
                last = entries.getLast();
            }
        }
        return last;
    }

    /**
     * What a start on these files would tell a gate, if it could write to them. Empty unless their mark has been loaded, and
     * they hold all that it vouches for, with nothing to mend.
     */
    public static Optional<ReplicaStanding> standing(ReplicaFiles files) throws IOException {
        if (files.markState() != IntactMark.State.INTACT) {
            return Optional.empty();
        }
        List<Path> snapshots = files.snapshots();
        SnapshotLabel snapshot = snapshots.isEmpty() ? SnapshotLabel.NONE : SnapshotLabel.readFrom(snapshots.getLast());
        long term = files.log().readTerm();
        return endOfWholeLog(files.log(), snapshot)
                .filter(end -> !end.isFold()
                        && !end.members().equals(Membership.NONE)
                        && end.index() >= files.syncedIndex()
                        && end.position().getTerm() <= term)
                .map(end -> new ReplicaStanding(
                        term,
                        end.position(),
                        end.members(),
                        false,
                        GateState.NO_FLOOR,
                        IntactMark.State.INTACT,
                        files.successions(),
                        true,
                        -1,
                        snapshot.index()));
    }

    /** Empty if the log is damaged, has a gap, or disagrees with the snapshot. */
    private static Optional<SnapshotLabel> endOfWholeLog(LogFiles log, SnapshotLabel snapshot) throws IOException {
        SnapshotLabel end = snapshot;
        for (LogSegment segment : log.segments()) {
            List<LogEntryProto> entries = new ArrayList<>();
            if (!segment.skim((entry, _, _) -> entries.add(LogSegment.withoutData(entry)))
                    .whole()) {
                return Optional.empty();
            }
            for (LogEntryProto entry : entries) {
                if (entry.getIndex() == end.index() + 1) {
                    end = end.after(entry);
                } else if (entry.getIndex() >= snapshot.index()
                        && !TermIndex.valueOf(entry).equals(snapshot.position())) {
                    return Optional.empty();
                }
            }
        }
        return Optional.of(end);
    }

    private static boolean isSound(Path snapshot) throws IOException {
        try {
            Manifest.verify(snapshot);
            return true;
        } catch (DamagedFileException | NoSuchFileException e) {
            return false;
        }
    }
}
