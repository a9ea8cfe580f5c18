package hushcount.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateBatchTest {
    /** A batch that timed out on one connection can still arrive after its repeat, and the next batch, on another. */
    @Test
    void aFollowerKeepsTheVotersOfItsLogWhenAnEarlierBatchComesAgain(@TempDir Path root) {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String leader = group.leader();
            String follower = group.others(leader).getFirst();
            group.stop(group.others(follower).toArray(String[]::new));
            var link = new GroupLink(group.network.join(leader), group.id, group.tuning);
            TermIndex last = link.standing(follower, 0).join().orElseThrow().last();
            long term = group.status(follower).term() + 1;
            var first = entry(term, last.getIndex() + 1, Membership.of(group.members()));
            var joint =
                    entry(term, last.getIndex() + 2, new Membership(List.of(leader, follower, "d"), group.members()));

            send(link, follower, last, first);
            send(link, follower, TermIndex.valueOf(first), joint);
            send(link, follower, last, first);

            assertThat(group.status(follower).lastIndex()).isEqualTo(joint.getIndex());
            assertThat(group.status(follower).members()).containsExactly("a", "b", "c", "d");
        }
    }

    private static LogEntryProto entry(long term, long index, Membership voters) {
        var sets = RaftConfigurationProto.newBuilder();
        Membership.peers(voters.current()).forEach(peer -> sets.addPeers(peer.getRaftPeerProto()));
        Membership.peers(voters.previous()).forEach(peer -> sets.addOldPeers(peer.getRaftPeerProto()));
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(sets)
                .build();
    }

    private static void send(GroupLink link, String follower, TermIndex previous, LogEntryProto entry) {
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(link.route(link.self(), follower))
                .setLeaderTerm(entry.getTerm())
                .setPreviousLog(previous.toProto())
                .addEntries(entry)
                .build();
        var reply = link.call(GroupLink.Method.APPEND, follower, request, AppendEntriesReplyProto.parser());
        assertThat(reply.join().getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
    }
}
