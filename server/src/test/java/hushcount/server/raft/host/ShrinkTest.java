package hushcount.server.raft.host;

import static hushcount.server.raft.host.TestGroup.LARGE;
import static hushcount.server.raft.host.TestGroup.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group with a dead member. */
public class ShrinkTest extends RaftContract {
    @Test
    void aSilentMemberIsLeftOutSoThatTheOthersCanRestartAndIsTakenBack() throws IOException {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.stop("c");
            group.awaitVoters(List.of("a", "b"));
            group.write(30, LARGE);
            group.stopAll();
            group.start("a");
            group.start("b");
            group.assertNothingLost();
            group.stop("b");
            group.wipe("b");
            group.start("b");
            group.assertNothingLost();

            group.start("c");
            group.awaitVoters(group.members());
            group.stop("a");
            group.assertNothingLost();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMemberThatIsToldToStopHasItsGroupShrinkFirst(boolean leads) {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String dead = group.leader();
            group.stop(dead);
            String leader = group.leader();
            String stopping = leads
                    ? leader
                    : group.others(dead).stream()
                            .filter(node -> !node.equals(leader))
                            .findFirst()
                            .orElseThrow();
            group.stopCleanly(stopping);
            group.start(stopping);
            group.assertNothingLost();
        }
    }

    /** Ratis closes a replica that hears no leader while its log leaves it out, as can happen on its way back in. */
    @Test
    void aReplicaThatIsClosedAsRemovedRemembersHowFarItWas() throws InterruptedException {
        try (var group = new TestGroup(rig, "a", "b").startAll()) {
            group.assertNothingLost();
            String leader = group.leader();
            String removed = group.others(leader).getFirst();
            group.changeMembers(leader);
            group.stop(leader);
            group.assertNoLeader();
            group.awaitOpen(removed);
        }
    }

    @Test
    @Lengthy
    void aMemberWhoseNodeAnswersIsLeftOutOnlyMuchLater() throws IOException {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            long since = rig.env().nanoTime();
            group.node("c").host().remove(group.id);
            group.awaitVoters(List.of("a", "b"));
            assertThat(rig.env().nanoTime() - since)
                    .isGreaterThanOrEqualTo(TestGroup.TUNING.longMending().toNanos());
        }
    }

    @Test
    void threeOfFiveOutliveARestart() {
        try (var group = new TestGroup(rig, "a", "b", "c", "d", "e").startAll()) {
            group.assertNothingLost();
            group.stop("d", "e");
            group.stopCleanly("a");
            group.start("a");
            group.assertNothingLost();
            assertThat(group.status("a").members()).hasSize(4);
        }
    }

    /** By its own disk, b would need only c, and the two would elect a leader that lacks the entries. */
    @Test
    void aDiskFromAnEarlierShrinkStillWaitsForThePresentVoters() throws Exception {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.stop("a");
            group.stopCleanly("b");
            group.backUp("b");
            group.start("a");
            group.start("b");
            group.awaitVoters(group.members());
            group.assertNothingLost();

            group.network.isolate("c");
            group.awaitVoters(List.of("a", "b"));
            group.write(5, SMALL);
            group.stop("a", "b");
            group.rollBack("b");
            group.start("b");
            group.network.heal();
            group.await("b's survey", () -> group.status("b").problem().equals("waiting to hear from a"));
            group.assertNoLeader();

            group.start("a");
            group.awaitVoters(group.members());
            group.assertNothingLost();
        }
    }

    @Test
    void afterAPowerCutThatOneDoesNotSurviveTheOperatorsWordLosesNothing() throws Exception {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.network.isolate("a");
            group.write(5, SMALL);
            group.stopAll();
            group.network.heal();
            group.start("a");
            group.start("b");
            group.assertNoLeader();

            group.declareDead("c");
            group.assertNothingLost();
        }
    }

    @Test
    void theOperatorsWordDoesNotCoverAnEmptiedDisk() throws Exception {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.stopAll();
            group.wipe("b");
            group.start("a");
            group.start("b");
            group.await("the refusal", () -> {
                group.tellOfDeaths("c");
                return group.running().stream()
                        .allMatch(node -> group.status(node).problem().startsWith("too few copies are intact"));
            });
            group.assertNoLeader();
        }
    }

    @Test
    void aShrunkGroupThatLosesAVoterGoesOnWithTheOneThatItLeftOut() throws Exception {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.stop("c");
            group.stopCleanly("b");
            group.start("b");
            group.write(30, LARGE);
            group.stop("a");
            group.start("c");
            group.await("b to give up leading", () -> group.currentLeader().isEmpty());
            group.assertNoLeader();

            group.declareDead("a");
            assertThat(group.status(group.leader()).members()).containsExactly("b", "c");
            group.assertNothingLost();
            group.start("a");
            group.awaitVoters(group.members());
            group.assertNothingLost();
        }
    }

    /** The two histories leave a and b with the same disks, so only c or the operator can tell them apart. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestartedVoterBesideAnEmptiedOneWaitsForTheLeftOutMember(boolean wasDeclaredDead) throws Exception {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.stop("c");
            group.awaitVoters(List.of("a", "b"));
            group.write(3, SMALL);
            group.stop("a");
            if (wasDeclaredDead) {
                group.start("c");
                group.declareDead("a");
                group.assertNothingLost();
            }
            group.stopAll();
            group.wipe("b");
            group.start("a");
            group.start("b");
            group.awaitProblem("a", "waiting to hear from c");
            group.assertNoLeader();

            if (wasDeclaredDead) {
                group.start("c");
                group.awaitVoters(group.members());
            } else {
                group.declareDead("c");
            }
            group.assertNothingLost();
        }
    }
}
