package hushcount.simulation.raft;

import hushcount.server.raft.log.SnapshotLabel;
import hushcount.server.raft.standing.Membership;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.protocol.TermIndex;

/** A replica's term, vote and entries. Changes take effect at once, and are durable after a {@link #sync}. */
final class ModelLog {
    private static final int VOTE = 0;
    private static final int ENTRY = 1;

    private final RecordFile file;
    private final List<ModelEntry> entries = new ArrayList<>();

    /** What precedes the first entry. */
    private SnapshotLabel base;

    private Membership members;
    private long membersIndex;
    private TermIndex synced;
    private long term;
    private String votedFor = "";

    /** Keeps those of the file's entries that go on from the snapshot. Blocks. */
    ModelLog(RecordFile file, SnapshotLabel snapshot) throws IOException {
        this.file = file;
        base = snapshot;
        boolean continues = true;
        for (ByteReader in : file.read()) {
            if (in.readByte() == VOTE) {
                term = in.readVarlong();
                votedFor = in.readString();
                continue;
            }
            long index = in.readVarlong();
            ModelEntry entry = ModelEntry.readFrom(in);
            if (index <= baseIndex()) {
                entries.clear();
                continues =
                        index == baseIndex() && entry.term() == base.position().getTerm();
            } else if (continues && index <= lastIndex() + 1) {
                entries.subList(offset(index), entries.size()).clear();
                entries.add(entry);
            }
        }
        if (last().getTerm() > term && !last().equals(SnapshotLabel.SEED.position())) {
            term = last().getTerm();
            votedFor = "";
        }
        synced = last();
        membersIndex = membersIndexThrough(lastIndex());
        members = membersAt(membersIndex);
        rewriteAfter(baseIndex());
    }

    long term() {
        return term;
    }

    /** Empty if for nobody. */
    String votedFor() {
        return votedFor;
    }

    long baseIndex() {
        return base.position().getIndex();
    }

    long lastIndex() {
        return baseIndex() + entries.size();
    }

    TermIndex last() {
        return position(lastIndex());
    }

    TermIndex synced() {
        return synced;
    }

    /** Of an index from the base to the last. */
    TermIndex position(long index) {
        return index == baseIndex()
                ? base.position()
                : TermIndex.valueOf(entry(index).term(), index);
    }

    ModelEntry entry(long index) {
        return entries.get(offset(index));
    }

    /** The newest, committed or not. */
    Membership members() {
        return members;
    }

    long membersIndex() {
        return membersIndex;
    }

    /** Whether the log leads through a leader's entry. What a snapshot covers is committed, and so the same everywhere. */
    boolean holds(TermIndex entry) {
        return entry.getIndex() <= baseIndex()
                || (entry.getIndex() <= lastIndex() && entry(entry.getIndex()).term() == entry.getTerm());
    }

    void vote(long newTerm, String candidate) {
        term = newTerm;
        votedFor = candidate;
        file.append(voteRecord());
    }

    /** Drops the entries from that index on, and adds this one. */
    void put(long index, ModelEntry entry) {
        if (index <= synced.getIndex()) {
            synced = position(index - 1);
        }
        entries.subList(offset(index), entries.size()).clear();
        entries.add(entry);
        file.append(entryRecord(index));
        if (!entry.isData() || index <= membersIndex) {
            membersIndex = membersIndexThrough(index);
            members = membersAt(membersIndex);
        }
    }

    CompletableFuture<Void> sync() {
        TermIndex through = last();
        return file.sync().thenRun(() -> {
            if (holds(through) && through.getIndex() > synced.getIndex()) {
                synced = through;
            }
        });
    }

    boolean diskHangs(Duration longest) {
        return file.hangs(longest);
    }

    SnapshotLabel labelAt(long index) {
        Membership then = membersAt(membersIndexThrough(index));
        return new SnapshotLabel(
                position(index),
                LogEntryProto.newBuilder()
                        .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                                .addAllPeers(protos(then.current()))
                                .addAllOldPeers(protos(then.previous())))
                        .build());
    }

    /** Takes what a durable snapshot covers off the disk. */
    void rewriteAfter(long index) {
        file.startOver();
        file.append(voteRecord());
        for (long kept = index + 1; kept <= lastIndex(); kept++) {
            file.append(entryRecord(kept));
        }
    }

    /** Takes it out of memory too, after which a follower that lacks it must copy the snapshot. */
    void purgeThrough(SnapshotLabel snapshot) {
        if (snapshot.position().getIndex() > baseIndex()) {
            entries.subList(0, offset(snapshot.position().getIndex()) + 1).clear();
            base = snapshot;
        }
    }

    private int offset(long index) {
        return (int) (index - baseIndex() - 1);
    }

    private long membersIndexThrough(long last) {
        long index = last;
        while (index > baseIndex() && entry(index).isData()) {
            index--;
        }
        return index;
    }

    private Membership membersAt(long index) {
        RaftConfigurationProto logged = base.membersEntry().getConfigurationEntry();
        return index > baseIndex()
                ? entry(index).members()
                : new Membership(ids(logged.getPeersList()), ids(logged.getOldPeersList()));
    }

    private byte[] voteRecord() {
        return new ByteWriter()
                .writeByte(VOTE)
                .writeVarint(term)
                .writeString(votedFor)
                .toByteArray();
    }

    private byte[] entryRecord(long index) {
        ByteWriter out = new ByteWriter().writeByte(ENTRY).writeVarint(index);
        entry(index).writeTo(out);
        return out.toByteArray();
    }

    private static List<RaftPeerProto> protos(List<String> ids) {
        return Membership.peers(ids).stream().map(RaftPeer::getRaftPeerProto).toList();
    }

    private static List<String> ids(List<RaftPeerProto> peers) {
        return peers.stream().map(peer -> peer.getId().toStringUtf8()).toList();
    }
}
