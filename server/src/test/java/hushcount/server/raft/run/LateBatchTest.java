package hushcount.server.raft.run;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.standing.Membership;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A batch that timed out on one connection can still arrive after its repeat, and the next batch, on another. */
class LateBatchTest {
    private TestGroup group;
    private GroupLink link;
    private String follower;
    private TermIndex last;
    private LogEntryProto first;
    private LogEntryProto joint;

    @BeforeEach
    void speakForTheLeader(@TempDir Path root) {
        group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll();
        group.assertNothingLost();
        String leader = group.leader();
        follower = group.others(leader).getFirst();
        group.stop(group.others(follower).toArray(String[]::new));
        link = new GroupLink(group.network.join(leader), group.id, group.tuning);
        last = link.standing(follower, 0).join().orElseThrow().last();
        long term = group.status(follower).term() + 1;
        first = entry(term, last.getIndex() + 1, Membership.of(group.members()));
        joint = entry(term, last.getIndex() + 2, new Membership(List.of(leader, follower, "d"), group.members()));
    }

    @AfterEach
    void stop() {
        group.close();
    }

    @Test
    void aFollowerKeepsTheVotersOfItsLogWhenAnEarlierBatchComesAgain() {
        send(last, first);
        send(TermIndex.valueOf(first), joint);
        send(last, first);

        assertThat(group.status(follower).lastIndex()).isEqualTo(joint.getIndex());
        assertThat(group.status(follower).members()).containsExactly("a", "b", "c", "d");
    }

    @Test
    void itNeverTellsOfOlderVotersWhileItTakesABatchAgain() {
        send(last, first, joint);

        var repeats = CompletableFuture.runAsync(() -> IntStream.range(0, 500).forEach(_ -> send(last, first, joint)));
        Set<List<String>> told = new HashSet<>();
        do {
            told.add(group.status(follower).members());
        } while (!repeats.isDone());

        repeats.join();
        assertThat(told).containsExactly(List.of("a", "b", "c", "d"));
    }

    @Test
    void itTakesWhatIsNewInABatchThatItHoldsInPart() {
        send(last, first, joint);
        var replacement = entry(joint.getTerm() + 1, joint.getIndex(), Membership.of(group.members()));

        send(last, first, replacement);

        assertThat(group.status(follower).lastIndex()).isEqualTo(joint.getIndex());
        assertThat(group.status(follower).members()).containsExactly("a", "b", "c");
    }

    static LogEntryProto entry(long term, long index, Membership voters) {
        var sets = RaftConfigurationProto.newBuilder();
        Membership.peers(voters.current()).forEach(peer -> sets.addPeers(peer.getRaftPeerProto()));
        Membership.peers(voters.previous()).forEach(peer -> sets.addOldPeers(peer.getRaftPeerProto()));
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(sets)
                .build();
    }

    private void send(TermIndex previous, LogEntryProto... entries) {
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(link.route(link.self(), follower))
                .setLeaderTerm(List.of(entries).getLast().getTerm())
                .setPreviousLog(previous.toProto())
                .addAllEntries(List.of(entries))
                .build();
        var reply = link.call(GroupLink.Method.APPEND, follower, request, AppendEntriesReplyProto.parser());
        assertThat(reply.join().getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
    }
}
