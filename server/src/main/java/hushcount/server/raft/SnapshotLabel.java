package hushcount.server.raft;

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
 * @param folds 0 unless it is a {@linkplain Folding fold}; then how often it was folded at this position
 */
record SnapshotLabel(TermIndex position, LogEntryProto membersEntry, long erasureIndex, int folds) {
    static final SnapshotLabel NONE = new SnapshotLabel(ReplicaStanding.NOTHING, LogEntryProto.getDefaultInstance());
    static final SnapshotLabel SEED = new SnapshotLabel(TermIndex.valueOf(1, 0), LogEntryProto.getDefaultInstance());

    static final String NAME = ".label";
    private static final FileFormat FORMAT = new FileFormat("HCSL", 1);

    SnapshotLabel(TermIndex position, LogEntryProto membersEntry) {
        this(position, membersEntry, -1, 0);
    }

    static SnapshotLabel readFrom(Path snapshot) throws IOException {
        try (var input = new ChecksummedInput(snapshot.resolve(NAME), FORMAT)) {
            return new SnapshotLabel(
                    TermIndex.valueOf(input.readLong(), input.readLong()),
                    LogEntryProto.parseFrom(input.readSized()),
                    input.hasMore() ? input.readLong() : -1,
                    input.hasMore() ? (int) input.readLong() : 0);
        }
    }

    /** The index of a snapshot, or of nothing if it is missing or its label is damaged. */
    static long checkedIndex(Path snapshot) throws IOException {
        try {
            return readFrom(snapshot).position().getIndex();
        } catch (DamagedFileException | NoSuchFileException e) {
            return ReplicaStanding.NOTHING.getIndex();
        }
    }

    static boolean failsToRead(Path snapshot) throws IOException {
        return DiskReads.failFor(snapshot.resolve(NAME));
    }

    long index() {
        return position.getIndex();
    }

    SnapshotLabel after(LogEntryProto next) {
        return new SnapshotLabel(
                TermIndex.valueOf(next), next.hasConfigurationEntry() ? next : membersEntry, erasureIndex, folds);
    }

    SnapshotLabel withErasureAt(long index) {
        return new SnapshotLabel(position, membersEntry, index, folds);
    }

    SnapshotLabel foldedAt(TermIndex end, int times) {
        return new SnapshotLabel(end, membersEntry, end.getIndex(), times);
    }

    boolean isFold() {
        return folds > 0;
    }

    Membership members() {
        var entry = membersEntry.getConfigurationEntry();
        return new Membership(
                Membership.ids(ProtoUtils.toRaftPeers(entry.getPeersList())),
                Membership.ids(ProtoUtils.toRaftPeers(entry.getOldPeersList())));
    }

    /** Makes a written directory into a synced, checkable snapshot. */
    void seal(Path snapshot) throws IOException {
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
