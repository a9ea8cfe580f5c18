package hushcount.simulation.raft;

import hushcount.env.Environment;
import hushcount.server.peer.Peers;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.link.Detour;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.protocol.TermIndex;

/** One replica's way to the others of its group. Every request starts with the group, the sender and a term. */
record ModelLink(Environment env, Peers peers, long groupId, Tuning tuning) {
    String self() {
        return peers.self();
    }

    ModelLink through(String relay) {
        return new ModelLink(env, new Detour(peers, relay), groupId, tuning);
    }

    CompletableFuture<Optional<ReplicaStanding>> standing(String node, long leastTerm) {
        return call(node, GroupLink.Method.STANDING, request(leastTerm))
                .thenApply(answer -> Optional.of(ReplicaStanding.decode(answer)))
                .exceptionally(_ -> Optional.empty());
    }

    ByteWriter request(long term) {
        return new ByteWriter().writeVarint(groupId).writeString(self()).writeVarint(term);
    }

    CompletableFuture<byte[]> call(String node, GroupLink.Method method, ByteWriter request) {
        Duration timeout = switch (method) {
            case APPEND -> tuning.patience();
            case VOTE -> tuning.voteTimeout();
            default -> tuning.electionTimeout();
        };
        Peers.Lane lane = method == GroupLink.Method.APPEND ? Peers.Lane.REPLICATION : Peers.Lane.CONTROL;
        return peers.call(lane, node, method.number, request.toByteArray(), timeout);
    }

    static ByteWriter write(ByteWriter out, TermIndex position) {
        return out.writeVarint(position.getTerm()).writeSignedVarint(position.getIndex());
    }

    static TermIndex readPosition(ByteReader in) {
        return TermIndex.valueOf(in.readVarlong(), in.readSignedVarint());
    }
}
