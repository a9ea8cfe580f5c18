package hushcount.server.raft.run;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.standing.Membership;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One replica runs, and the test speaks for the others, of which a was the last leader. */
class PreVoteTest {
    private static final long TERM = 1000;
    private static final String NEWCOMER = "z";

    private TestGroup group;

    @BeforeEach
    void start(@TempDir Path root) {
        group = new TestGroup(Rig.ratis(root), "a", "b", "c", "d").startAll();
        group.assertNothingLost();
    }

    @AfterEach
    void stop() {
        group.close();
    }

    @Test
    void aNewcomerGrantsThePreVoteThatWakesIt() {
        group.start(NEWCOMER);
        group.awaitProblem(NEWCOMER, "catching up");
        group.stop("a", "b", "c", "d");
        lead(linkOf("a"), NEWCOMER, LateBatchTest.entry(TERM, 0, Membership.of(group.members())));

        assertThat(isGranted(linkOf("b"), NEWCOMER)).isTrue();
    }

    @Test
    void aVoterThatGrantsOneGrantsTheNextCandidatesToo() {
        group.stop("a", "b", "c");
        GroupLink first = linkOf("b");
        GroupLink second = linkOf("c");
        lead(linkOf("a"), "d");

        group.await("a pre-vote", () -> isGranted(first, "d"));

        assertThat(isGranted(second, "d")).isTrue();
    }

    @Test
    void aCandidateThatAsksInVainDoesNotKeepItsVoterFromStanding() {
        group.stop("a", "b", "c");
        GroupLink candidate = linkOf("a");
        lead(candidate, "d");
        var rounds = new AtomicInteger();
        candidate.peers().register(GroupLink.Method.VOTE.number, _ -> {
            rounds.incrementAndGet();
            return CompletableFuture.failedFuture(new IOException("no vote"));
        });

        // One round may have begun before the leader's word.
        group.await("the voter to stand", () -> isGranted(candidate, "d") && rounds.get() > 1);
    }

    @Test
    void aVoterThatHearsItsLeaderAgainRefusesAgain() {
        group.stop("a", "b", "c");
        GroupLink leader = linkOf("a");
        GroupLink candidate = linkOf("b");
        lead(leader, "d");
        group.await("a pre-vote", () -> isGranted(candidate, "d"));

        group.await("a refusal", () -> {
            lead(leader, "d");
            return !isGranted(candidate, "d");
        });
    }

    /** The leader's words keep the timer from running out, but it answers no call. */
    @Test
    void aFollowerWhoseLeadersConnectionBreaksStandsWithoutWaitingForItsTimer() {
        group.stop("a", "b", "c");
        GroupLink leader = linkOf("a");
        group.node("d")
                .host()
                .open(
                        group.id,
                        List.of("a", "d", "b", "c"),
                        true,
                        group.node("d").machine());
        lead(leader, "d");
        var rounds = new AtomicInteger();
        linkOf("b").peers().register(GroupLink.Method.VOTE.number, _ -> {
            rounds.incrementAndGet();
            return CompletableFuture.failedFuture(new IOException("no vote"));
        });

        group.await("the follower to stand", () -> {
            lead(leader, "d");
            group.network.breakConnection("d", "a");
            Thread.sleep(group.tuning.heartbeat());
            return rounds.get() > 3;
        });
    }

    private GroupLink linkOf(String node) {
        return new GroupLink(group.network.join(node), group.id, group.tuning);
    }

    private static void lead(GroupLink leader, String to, LogEntryProto... entries) {
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(leader.route(leader.self(), to))
                .setLeaderTerm(TERM)
                .setLeaderCommit(-1)
                .setInitializing(to.equals(NEWCOMER))
                .addAllEntries(List.of(entries))
                .build();
        var reply = leader.call(GroupLink.Method.APPEND, to, request, AppendEntriesReplyProto.parser());
        assertThat(reply.join().getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
    }

    private static boolean isGranted(GroupLink candidate, String voter) {
        var request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(candidate.route(candidate.self(), voter))
                .setPreVote(true)
                .setCandidateTerm(TERM)
                .setCandidateLastEntry(TermIndex.valueOf(TERM, TERM).toProto())
                .build();
        return candidate
                .call(GroupLink.Method.VOTE, voter, request, RequestVoteReplyProto.parser())
                .join()
                .getServerReply()
                .getSuccess();
    }
}
