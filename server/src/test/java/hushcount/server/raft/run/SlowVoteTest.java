package hushcount.server.raft.run;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.server.peer.PeerMethod;
import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.SlowAnswers;
import hushcount.server.raft.host.TestGroup;
import hushcount.server.raft.link.GroupLink;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowVoteTest {
    private final AtomicBoolean slow = new AtomicBoolean();

    @TempDir
    Path root;

    @Test
    void anElectionEndsAlthoughAVoteTakesLongerThanARoundToSync() {
        try (var group = restartedWithSlowVotes("a", "b", "c")) {
            Duration manyRounds = TestGroup.TUNING.electionTimeout().multipliedBy(20);
            assertThat(Eventually.holdsWithin(
                            manyRounds, () -> group.currentLeader().isPresent()))
                    .as("a leader while a majority is up")
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a b", "a b c d e"})
    void soItDoesInAGroupOfAnotherSize(String members) {
        try (var group = restartedWithSlowVotes(members.split(" "))) {
            group.assertNothingLost();
        }
    }

    private TestGroup restartedWithSlowVotes(String... members) {
        Rig ratis = Rig.ratis(root);
        Executor afterSync = ratis.env().after(TestGroup.TUNING.voteTimeout());
        var rig = new Rig(
                ratis.env(),
                root,
                (disk, peers, copier, tuning) ->
                        ratis.hosts().start(disk, new SlowAnswers(peers, this::isSlow, afterSync), copier, tuning));
        var group = new TestGroup(rig, members).startAll();
        group.assertNothingLost();
        slow.set(true);
        group.stopAll();
        return group.startAll();
    }

    /** A real vote waits for a sync. */
    private boolean isSlow(int method, byte[] request) {
        return slow.get()
                && method == PeerMethod.RAFT_VOTE
                && !GroupLink.parse(RequestVoteRequestProto.parser(), request, GroupLink.HEADER_BYTES)
                        .getPreVote();
    }
}
