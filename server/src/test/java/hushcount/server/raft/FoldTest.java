package hushcount.server.raft;

import static hushcount.server.raft.TestGroup.SMALL;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.fixtures.KnownBug;
import hushcount.fixtures.Lengthy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Replicas erase without a leader, and come back with all that was acknowledged. */
@Lengthy
@Execution(ExecutionMode.CONCURRENT)
class FoldTest {
    private static final String FOLDED = "has erased";

    @TempDir
    Path root;

    private TestGroup group;
    private String leader;
    private String follower;
    private String laggard;

    /** The last acknowledged entries are on two disks, and the leader has one more that is on no other. */
    @BeforeEach
    void cutAllApart() throws IOException {
        group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll();
        group.assertNothingLost();
        group.mayStartEmpty = false;
        group.node(group.leader())
                .replica()
                .propose("12345678 a listener".getBytes(US_ASCII))
                .join();
        group.assertNothingLost();
        laggard = group.others(group.leader()).getLast();
        group.network.isolate(laggard);
        group.write(5, SMALL);
        leader = group.leader();
        follower = group.others(leader).stream()
                .filter(node -> !node.equals(laggard))
                .findFirst()
                .orElseThrow();
        group.network.cut((_, _) -> true);
        var _ = group.node(leader).replica().propose(NumberList.entry(-7, SMALL));
    }

    @AfterEach
    void stop() {
        group.close();
    }

    @Test
    void aGroupThatHasFoldedEverywhereHealsByItself() {
        fold(leader, follower, laggard);
        group.network.heal();
        group.assertNothingLost();
    }

    @Test
    void twoThatKeptRunningGoOnWithoutTheThirdWhoseLastEntryIsDropped() {
        fold(leader, follower, laggard);
        group.stop(leader);
        group.network.heal();
        group.assertNothingLost();
        group.start(leader);
        group.assertNothingLost();
        assertThat(group.node(leader).machine().numbers()).doesNotContain(-7L);
    }

    /** The restart gate asks through the third in this case. */
    @Test
    @KnownBug(ids = "H79", shownBy = "a leader beside one cut link")
    void foldsThatRestartBesideOneCutLinkGoOn() {
        fold(leader, follower, laggard);
        group.stopAll();
        Set<String> apart = Set.of(leader, laggard);
        group.network.cut((from, to) -> !from.equals(to) && apart.contains(from) && apart.contains(to));
        group.startAll();

        assertThat(Eventually.holdsWithin(
                        TestGroup.TUNING.electionTimeout().multipliedBy(60),
                        () -> group.currentLeader().isPresent()))
                .as("a leader beside one cut link")
                .isTrue();
    }

    @Test
    void aLoneFoldGivesWayToTheOthersHistory() {
        fold(leader);
        group.network.heal();
        group.network.isolate(leader);
        group.write(3, SMALL);
        group.network.heal();
        group.assertNothingLost();
        assertThat(group.node(leader).machine().numbers()).doesNotContain(-7L);
    }

    @Test
    void aCopyWithNothingOverdueJoinsTheElection() {
        fold(follower);
        group.stop(leader);
        group.network.heal();
        group.assertNothingLost();
    }

    @Test
    void twoThatRestartAndCannotFoldGoOnBesideAFold() {
        fold(laggard);
        group.stop(leader, follower);
        group.network.heal();
        for (String node : List.of(leader, follower)) {
            var machine = new NumberList();
            machine.failsFolds = true;
            group.start(node, machine);
        }
        group.assertNothingLost();
    }

    @Test
    void restartedFoldsWaitForTheThirdUntilItIsDeclaredDead() throws InterruptedException {
        fold(leader, follower, laggard);
        group.stopAll();
        group.network.heal();
        group.start(follower);
        group.start(laggard);
        group.awaitProblem(follower, "waiting to hear from " + leader);
        group.assertNoLeader();
        group.declareDead(leader);
        group.assertNothingLost();
        group.start(leader);
        group.assertNothingLost();
    }

    @Test
    void anEmptiedCopyDoesNotHelpAShortFoldToWin() throws Exception {
        fold(leader, follower, laggard);
        group.stop(leader, follower);
        group.wipe(follower);
        group.network.heal();
        group.start(follower);
        group.awaitProblem(follower, FOLDED);
        group.tellOfDeaths(leader);
        group.assertNoLeader();
        assertThat(group.status(laggard).problem()).contains(FOLDED);
        group.start(leader);
        group.assertNothingLost();
    }

    @Test
    void theOperatorCanGoOnFromALoneFold() {
        fold(follower);
        group.stop(leader, laggard);
        group.announce(follower);
        group.node(follower).replica().continueAlone().join();
        group.assertNothingLost();
    }

    /** Faults strike while the folds elect. One disk at a time forgets. It takes the settings of {@link SoakTest}. */
    @Test
    void losesNothingUnderRandomFaults() throws Exception {
        var random = new Random(Long.getLong("soak.seed", 1));
        try (var writers = new Writers(group)) {
            writers.start();
            for (int round = Integer.getInteger("soak.rounds", 25) / 5; round > 0; round--) {
                String forgetful = pick(random);
                group.network.cut((_, _) -> true);
                fold(pick(random), pick(random), pick(random));
                for (int step = 0; step < 6; step++) {
                    strike(pick(random), forgetful, random);
                    Thread.sleep(random.nextInt(500));
                }
                group.network.heal();
                group.write(1, SMALL);
                group.members().forEach(group::awaitOpen);
            }
            writers.stop();
        }
        group.assertNothingLost();
    }

    private void strike(String node, String forgetful, Random random) throws IOException {
        group.network.heal();
        switch (random.nextInt(7)) {
            case 0 -> group.network.isolate(node);
            case 1 -> group.network.cut((from, _) -> from.equals(node));
            case 2 -> group.node(node).machine().overdue = true;
            case 3 -> {
                group.stop(node);
                group.backUp(node);
                group.start(node);
            }
            case 4 -> {
                group.stop(forgetful);
                if (Files.exists(group.disk(forgetful + "-old"))) {
                    group.rollBack(forgetful);
                } else {
                    group.wipe(forgetful);
                }
                group.start(forgetful);
            }
            default -> {}
        }
    }

    private String pick(Random random) {
        return group.members().get(random.nextInt(group.members().size()));
    }

    private void fold(String... nodes) {
        List.of(nodes).forEach(node -> group.node(node).machine().overdue = true);
        for (String node : nodes) {
            group.awaitProblem(node, FOLDED);
            assertThat(group.logHolds(node, "listener")).isFalse();
        }
    }
}
