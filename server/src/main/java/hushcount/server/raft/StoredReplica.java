package hushcount.server.raft;

import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.Manifest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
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
    static TermIndex lastEntry(ReplicaFiles files) throws IOException {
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

    private static boolean isSound(Path snapshot) throws IOException {
        try {
            Manifest.verify(snapshot);
            return true;
        } catch (DamagedFileException | NoSuchFileException e) {
            return false;
        }
    }
}
