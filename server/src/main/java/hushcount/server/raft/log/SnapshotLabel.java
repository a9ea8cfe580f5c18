package hushcount.server.raft.log;

import hushcount.server.raft.standing.Membership;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.server.store.ChecksummedInput;
import hushcount.server.store.ChecksummedOutput;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.DiskReads;
import hushcount.server.store.FileFormat;
import hushcount.server.store.Manifest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;

/**
 * Where in the log a snapshot stands.
 *
 * @param membersEntry the last change of members up to there; the default instance before the first
 * @param erasureIndex where the latest snapshot stood that was taken to erase what came before it; -1 if none was
 * @param folds 0 unless it is a fold; then how often it was folded at this position
 */
public record SnapshotLabel(TermIndex position, LogEntryProto membersEntry, long erasureIndex, int folds) {
    public static final SnapshotLabel NONE =
            new SnapshotLabel(ReplicaStanding.NOTHING, LogEntryProto.getDefaultInstance());
    public static final SnapshotLabel SEED =
            new SnapshotLabel(TermIndex.valueOf(1, 0), LogEntryProto.getDefaultInstance());

    public static final String NAME = ".label";
    private static final FileFormat FORMAT = new FileFormat("HCSL", 1);

    public SnapshotLabel(TermIndex position, LogEntryProto membersEntry) {
        this(position, membersEntry, -1, 0);
    }

    public static SnapshotLabel readFrom(Path snapshot) throws IOException {
        try (var input = new ChecksummedInput(snapshot.resolve(NAME), FORMAT)) {
            return new SnapshotLabel(
                    TermIndex.valueOf(input.readLong(), input.readLong()),
                    LogEntryProto.parseFrom(input.readSized()),
                    input.hasMore() ? input.readLong() : -1,
                    input.hasMore() ? (int) input.readLong() : 0);
        }
    }

    /** The index of a snapshot, or of nothing if it is missing or its label is damaged. */
    public static long checkedIndex(Path snapshot) throws IOException {
        try {
            return readFrom(snapshot).position().getIndex();
        } catch (DamagedFileException | NoSuchFileException e) {
            return ReplicaStanding.NOTHING.getIndex();
        }
    }

    public static boolean failsToRead(Path snapshot) throws IOException {
        return DiskReads.failFor(snapshot.resolve(NAME));
    }

    public long index() {
        return position.getIndex();
    }

    public SnapshotLabel after(LogEntryProto next) {
        return new SnapshotLabel(
                TermIndex.valueOf(next), next.hasConfigurationEntry() ? next : membersEntry, erasureIndex, folds);
    }

    public SnapshotLabel withErasureAt(long index) {
        return new SnapshotLabel(position, membersEntry, index, folds);
    }

    public SnapshotLabel foldedAt(TermIndex end, int times) {
        return new SnapshotLabel(end, membersEntry, end.getIndex(), times);
    }

    public boolean isFold() {
        return folds > 0;
    }

    public Membership members() {
        var entry = membersEntry.getConfigurationEntry();
        return new Membership(
                Membership.ids(ProtoUtils.toRaftPeers(entry.getPeersList())),
                Membership.ids(ProtoUtils.toRaftPeers(entry.getOldPeersList())));
    }

    /** Makes a written directory into a synced, checkable snapshot. */
    public void seal(Path snapshot) throws IOException {
        try (var output = new ChecksummedOutput(snapshot.resolve(NAME), FORMAT)) {
            output.writeLong(position.getTerm());
            output.writeLong(position.getIndex());
            output.writeSized(membersEntry.toByteArray());
            output.writeLong(erasureIndex);
            if (isFold()) {
                output.writeLong(folds);
            }
            output.commitUnsynced();
        }
        Manifest.seal(snapshot);
    }
}
