package hushcount.server.raft.link;

import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.protocol.TermIndex;

/** What a replica tells one that has folded. See {@code FoldElection}. */
public sealed interface FoldReport {
    /** The end of its snapshot, which is committed. */
    record Unfolded(TermIndex snapshot) implements FoldReport {}

    /**
     * The answer of one that has folded too.
     *
     * @param standing its gate is open if its process remembers that the fold holds all it has acknowledged
     * @param sitting drawn anew whenever it has recovered its files
     */
    record Folded(ReplicaStanding standing, Vote vote, long sitting) implements FoldReport {
        /** For a restart gate or the {@code SpareRule}. It has acknowledged no more than this, and takes no entries. */
        public ReplicaStanding testimony() {
            return standing.stoppedAt(standing.last());
        }
    }

    record Vote(long term, String candidate) {
        public static final Vote NONE = new Vote(-1, "");
    }

    /**
     * What a folded replica asks the others.
     *
     * @param fold where the asker's fold ends
     * @param wanted {@link Vote#NONE} unless the asker stands
     * @param sitting the voter's, so that a ballot which a relay passes on late cannot reach it after a restart
     */
    record Question(TermIndex fold, Vote wanted, long sitting) {
        /** From a replica that has not folded. It is before every snapshot, so it has nobody fold. */
        static final Question OF_ONLOOKER = plain(TermIndex.valueOf(-1, -1));

        public static Question plain(TermIndex fold) {
            return new Question(fold, Vote.NONE, 0);
        }

        /** Empty if the node is silent. A vote waits for its disk. */
        public CompletableFuture<Optional<FoldReport>> ask(GroupLink link, String node) {
            var header = ByteBuffer.allocate(GroupLink.HEADER_BYTES)
                    .put((byte) GroupLink.VERSION)
                    .putLong(link.groupId());
            byte[] request = write(wanted, write(fold, new ByteWriter().writeRaw(header.array())))
                    .writeLong(sitting)
                    .toByteArray();
            Duration timeout = wanted.equals(Vote.NONE)
                    ? link.tuning().electionTimeout()
                    : link.tuning().patience();
            return link.peers()
                    .call(Peers.Lane.CONTROL, node, PeerMethod.RAFT_FOLD, request, timeout)
                    .thenApply(reply -> Optional.of(FoldReport.decode(reply)))
                    .exceptionally(_ -> Optional.empty());
        }

        public static Question decode(byte[] request) {
            var in = new ByteReader(request);
            in.skip(GroupLink.HEADER_BYTES);
            return new Question(readPosition(in), readVote(in), in.readLong());
        }
    }

    default byte[] encode() {
        var out = new ByteWriter().writeBoolean(this instanceof Folded);
        return (switch (this) {
                    case Unfolded(TermIndex snapshot) -> write(snapshot, out);
                    case Folded(ReplicaStanding standing, Vote vote, long sitting) ->
                        write(vote, out.writeBytes(standing.encode())).writeLong(sitting);
                })
                .toByteArray();
    }

    static FoldReport decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        return in.readBoolean()
                ? new Folded(ReplicaStanding.decode(in.readBytes()), readVote(in), in.readLong())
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
