package hushcount.server.raft.gate;

import static hushcount.server.raft.host.TestGroup.LARGE;
import static hushcount.server.raft.host.TestGroup.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.peer.Peers;
import hushcount.server.raft.host.RaftContract;
import hushcount.server.raft.host.TestGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class GateTest extends RaftContract {
    /** Plain Raft would let the forgetful node and the lagging one elect a leader that lacks the entries. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aForgetfulNodeAndALaggingOneWaitForTheThird(boolean emptied) throws Exception {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.stop("a");
            group.backUp("a");
            group.start("a");
            group.assertNothingLost();

            group.network.isolate("c");
            group.write(20, LARGE);
            group.stop("a", "b");
            if (emptied) {
                group.wipe("a");
            } else {
                group.rollBack("a");
            }
            group.start("a");
            group.network.heal();
            group.await("c to give up leading", () -> group.currentLeader().isEmpty());
            group.assertNoLeader();
            group.awaitWholeProblem("a", "waiting to hear from b");

            group.start("b");
            group.assertNothingLost();
        }
    }

    @Test
    void aReplicaBelowItsFloorDoesNotVoteForALaggingOne() throws Exception {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.network.isolate("c");
            group.write(3, SMALL);
            group.stop("a", "b");
            group.wipe("a");

            // b answers a's questions, but has no floor itself, since it cannot reach c.
            group.network.cut((from, to) -> Set.of(from, to).equals(Set.of("b", "c")));
            group.start("b");
            group.start("a");
            group.await("a's floor", () -> group.status("a").problem().startsWith("catching up"));
            group.await("c to give up leading", () -> group.currentLeader().isEmpty());
            group.assertNoLeader();

            group.network.heal();
            group.assertNothingLost();
        }
    }

    @Test
    void aFloorSetByAnUncommittedEntryFallsWhenThatEntryIsLost() throws IOException {
        try (var group = new TestGroup(rig, "a", "b").startAll()) {
            group.assertNothingLost();
            String leader = group.leader();
            String follower = group.others(leader).getFirst();
            group.network.dropLane(Peers.Lane.REPLICATION);
            var _ = group.node(leader).replica().propose(new byte[SMALL]);
            group.stop(follower);
            group.start(follower);
            group.await("a floor", () -> group.status(follower).problem().startsWith("catching up"));
            group.await(
                    "a heartbeat",
                    () -> group.node(follower).replica().leaderHint().isPresent());

            group.stop(leader);
            group.wipe(leader);
            group.network.heal();
            group.start(leader);
            group.assertNothingLost();
        }
    }

    @Test
    void aFollowerThatReturnsEmptyCatchesUpUnderTheSameLeader() throws Exception {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String follower = group.others(group.leader()).getFirst();
            group.stop(follower);
            group.wipe(follower);
            group.start(follower);
            // With no new entry to reveal the loss.
            group.awaitOpen(follower);
            group.assertNothingLost();
        }
    }

    /** A candidate saves its term before it asks for votes, so after a kill in between only its own disk knows it. */
    @Test
    void aReplicaThatReturnsWithALaterTermThanTheLeadersCatchesUp() throws Exception {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String follower = group.others(group.leader()).getFirst();
            group.stop(follower);
            group.write(3, SMALL);
            long term = group.status(group.leader()).term() + 1;
            Files.writeString(
                    group.files(follower, "raft-meta").getFirst(), "term=" + term + "\nvotedFor=" + follower + "\n");
            group.start(follower);
            group.awaitOpen(follower);
            group.assertNothingLost();
        }
    }

    @Test
    void fourOfFiveComeBackWithoutTheFifth() throws Exception {
        try (var group = new TestGroup(rig, "a", "b", "c", "d", "e").startAll()) {
            group.assertNothingLost();
            group.stopAll();
            group.wipe("a");
            List.of("a", "b", "c", "d").forEach(group::start);
            group.assertNothingLost();
        }
    }

    @Test
    void withTwoDisksEmptiedOnlyTheOperatorCanGoOn() throws Exception {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.write(20, LARGE);
            group.assertNothingLost();
            group.stopAll();
            group.wipe("a");
            group.wipe("b");
            group.startAll().assertNoLeader();
            group.awaitWholeProblem("a", "too few copies are intact.*");

            group.node("c").replica().continueAlone().join();
            group.announce("c");
            group.assertNothingLost();
            group.changeMembers("a", "b", "c");
            group.assertNothingLost();
        }
    }

    @Test
    void aGroupThatHasRunDoesNotStartAgainFromNothing() throws Exception {
        try (var group = new TestGroup(rig, "a")) {
            group.mayStartEmpty = false;
            group.startAll().assertNoLeader();
            group.awaitWholeProblem("a", "no member holds the group's state");
            group.node("a").replica().continueAlone().join();
            group.assertNothingLost();
        }
    }

    @Test
    void aDeadMemberIsReplacedAndItsOldDiskChangesNothing() throws Exception {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.stop("c");
            group.write(30, LARGE);
            group.start("d");
            group.changeMembers("a", "b", "d");
            group.assertNothingLost();

            // The new members restart without c, while their caller still names the old ones.
            group.stopAll();
            group.announce("a", "b", "c");
            List.of("a", "b", "d").forEach(group::start);
            group.write(1, SMALL);
            group.start("c");
            group.announce("a", "b", "d");
            group.assertNothingLost();
            group.await(
                    "c to learn that it is behind",
                    () -> group.status("c").problem().startsWith("catching up"));

            group.changeMembers("b", "c", "d");
            group.assertNothingLost();
        }
    }

    @Test
    void aLaggingMemberVotesForOneThatItHasNeverHeardOf() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.network.isolate("b");
            group.start("d");
            group.changeMembers("a", "b", "d");
            group.write(1, SMALL);
            group.stop("a", "c");
            group.network.heal();
            group.assertNothingLost();
        }
    }

    @Test
    void aDiskFromWhenItWasTheOnlyMemberDoesNotElectItself() throws Exception {
        try (var group = new TestGroup(rig, "a").startAll()) {
            group.write(1, SMALL);
            group.stop("a");
            group.backUp("a");
            List.of("a", "b", "c").forEach(group::start);
            group.changeMembers("a", "b", "c");
            group.assertNothingLost();

            group.stopAll();
            group.rollBack("a");
            group.start("a");
            group.assertNoLeader();
            group.start("b");
            group.start("c");
            group.assertNothingLost();
        }
    }

    @Test
    void aSoleReplicaMovesToAnotherNode() throws IOException {
        try (var group = new TestGroup(rig, "a").startAll()) {
            group.write(20, LARGE);
            group.start("b");
            group.changeMembers("b");
            assertThat(group.node("a").host().storedGroups()).containsExactly(group.id);
            group.node("a").host().remove(group.id);
            assertThat(group.node("a").host().storedGroups()).isEmpty();
            group.assertNothingLost();
        }
    }
}
