package hushcount.server.raft;

import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.protocol.TermIndex;

/** What a replica tells one that has folded. See {@link FoldElection}. */
sealed interface FoldReport {
    /** The end of its snapshot, which is committed. */
    record Unfolded(TermIndex snapshot) implements FoldReport {}

    /** Its gate is open if its process remembers that the fold holds all it has acknowledged */
    record Folded(ReplicaStanding standing, Vote vote) implements FoldReport {}

    record Vote(long term, String candidate) {
        static final Vote NONE = new Vote(-1, "");
    }

    /**
     * What a folded replica asks the others.
     *
     * @param fold where the asker's fold ends
     * @param wanted {@link Vote#NONE} unless the asker stands
     */
    record Question(TermIndex fold, Vote wanted) {
        /** Empty if the node is silent. A vote waits for its disk. */
        CompletableFuture<Optional<FoldReport>> ask(GroupLink link, String node) {
            var header = ByteBuffer.allocate(GroupLink.HEADER_BYTES)
                    .put((byte) GroupLink.VERSION)
                    .putLong(link.groupId());
            byte[] request = write(wanted, write(fold, new ByteWriter().writeRaw(header.array())))
                    .toByteArray();
            Duration timeout = wanted.equals(Vote.NONE)
                    ? link.tuning().electionTimeout()
                    : link.tuning().patience();
            return link.peers()
                    .call(Peers.Lane.CONTROL, node, PeerMethod.RAFT_FOLD, request, timeout)
                    .thenApply(reply -> Optional.of(FoldReport.decode(reply)))
                    .exceptionally(_ -> Optional.empty());
        }

        static Question decode(byte[] request) {
            var in = new ByteReader(request);
            in.skip(GroupLink.HEADER_BYTES);
            return new Question(readPosition(in), readVote(in));
        }
    }

    default byte[] encode() {
        var out = new ByteWriter().writeBoolean(this instanceof Folded);
        return (switch (this) {
                    case Unfolded(TermIndex snapshot) -> write(snapshot, out);
                    case Folded(ReplicaStanding standing, Vote vote) -> write(vote, out.writeBytes(standing.encode()));
                })
                .toByteArray();
    }

    static FoldReport decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        return in.readBoolean()
                ? new Folded(ReplicaStanding.decode(in.readBytes()), readVote(in))
                : new Unfolded(readPosition(in));
    }

    private static ByteWriter write(TermIndex position, ByteWriter out) {
        return out.writeLong(position.getTerm()).writeLong(position.getIndex());
    }

    private static ByteWriter write(Vote vote, ByteWriter out) {
        return out.writeLong(vote.term()).writeString(vote.candidate());
    }

    private static TermIndex readPosition(ByteReader in) {
        return TermIndex.valueOf(in.readLong(), in.readLong());
    }

    private static Vote readVote(ByteReader in) {
        return new Vote(in.readLong(), in.readString());
    }
}
