package hushcount.server.raft.fold;

import static hushcount.server.raft.fold.OlderFolds.FOLDED;
import static hushcount.server.raft.host.TestGroup.SMALL;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import hushcount.fixtures.Eventually;
import hushcount.fixtures.KnownBug;
import hushcount.fixtures.Lengthy;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.host.FailedReads;
import hushcount.server.raft.host.NumberList;
import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that an older release has folded come back with all that was acknowledged. */
@Lengthy
@Execution(ExecutionMode.CONCURRENT)
class FoldTest {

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
    void twoGoOnWithoutADeadThirdWhoseLastEntryIsDropped() {
        fold(leader, follower, laggard);
        group.stop(leader);
        group.network.heal();
        group.declareDead(leader);
        group.assertNothingLost();
        group.start(leader);
        group.assertNothingLost();
        assertThat(group.node(leader).machine().numbers()).doesNotContain(-7L);
    }

    @Test
    void foldsThatRestartBesideOneCutLinkGoOn() {
        fold(leader, follower, laggard);
        group.stopAll();
        Set<String> apart = Set.of(leader, laggard);
        group.network.cut((from, to) -> apart.contains(from) && apart.contains(to));
        // Long enough that the bound counts elections, and not a busy machine's delays.
        group.tuning = new Tuning(Duration.ofSeconds(1), TestGroup.TUNING.leastLogBytes(), Duration.ZERO);
        group.startAll();
        Eventually.await(
                "a write beside one cut link",
                group.tuning.electionTimeout().multipliedBy(60),
                () -> group.tryWrite(SMALL));
        group.network.heal();
        group.assertNothingLost();
    }

    @Test
    void restartedFoldsPassOverAnEqualOneThatCannotCall() {
        foldAtOnePlace();
        group.stopAll();
        group.startAll();
        goOnWhileMute("a");
    }

    /** Its first voter can never copy it. */
    @Test
    void anElectedFoldTakesInALateVoter() {
        foldAtOnePlace();
        group.stop("c");
        group.network.dropCallsFrom("a");
        group.network.cut((_, _) -> false);
        group.await("b to be elected", () -> {
            group.tellOfDeaths("c");
            return group.status("b").problem().contains("waiting for the others to copy");
        });
        group.start("c");
        goOnWhileMute("a");
    }

    @Test
    @KnownBug(ids = "H79", shownBy = "a leader beside a fold that nobody can call")
    void foldsGoOnBesideOneThatNobodyCanCall() {
        restartFoldsWithoutCallsTo(laggard);

        assertThat(Eventually.holdsWithin(
                        TestGroup.TUNING.longMending(),
                        () -> group.currentLeader().isPresent()))
                .as("a leader beside a fold that nobody can call")
                .isTrue();
    }

    @Test
    void foldsNameTheOneThatNobodyCanCallAndLoseNothingOnceItAnswers() {
        restartFoldsWithoutCallsTo(laggard);
        group.awaitProblem(follower, "waiting to hear from " + laggard);

        group.network.heal();
        group.assertNothingLost();
    }

    @Test
    void aFoldHelpsToReplaceACopyThatCannotReadItsLog() throws IOException {
        fold(leader);
        restartWithUnreadableLog(follower);
        group.start(leader);
        group.start(laggard);
        group.assertNothingLost();
    }

    @Test
    void aCopyThatCannotReadItsLogIsKeptWhileAFoldAloneAnswers() throws IOException {
        fold(laggard);
        FailedReads reads = restartWithUnreadableLog(follower);
        group.start(laggard);
        group.awaitProblem(laggard, FOLDED);
        group.stop(follower);
        group.start(follower);
        group.awaitProblem(follower, "it keeps its files");

        reads.end();
        group.declareDead(leader);
        group.assertNothingLost();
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
    void aCopyThatWasNotFoldedJoinsTheElection() {
        fold(follower);
        group.stop(leader);
        group.network.heal();
        group.declareDead(leader);
        group.assertNothingLost();
    }

    @ParameterizedTest(name = "it has a snapshot: {0}")
    @ValueSource(booleans = {false, true})
    void theNewestLogWinsAgainstTwoFolds(boolean withSnapshot) {
        if (withSnapshot) {
            group.node(leader).replica().snapshotSoon();
            group.await("a snapshot", () -> group.status(leader).snapshotIndex() >= 0);
        }
        fold(follower, laggard);
        group.stopAll();
        group.network.heal();

        group.startAll().assertNothingLost();
    }

    @Test
    void twoThatWereNotFoldedGoOnBesideAFold() {
        fold(laggard);
        group.stop(leader, follower);
        group.network.heal();
        group.start(leader);
        group.start(follower);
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

    private void restartFoldsWithoutCallsTo(String node) {
        fold(leader, follower, laggard);
        group.stopAll();
        group.network.heal();
        group.network.dropCalls((_, to) -> to.equals(node));
        group.startAll();
    }

    private void goOnWhileMute(String node) {
        group.network.dropCallsFrom(node);
        group.network.cut((_, _) -> false);
        group.write(1, SMALL);
        group.network.heal();
        group.assertNothingLost();
    }

    /** The others stay stopped. */
    private FailedReads restartWithUnreadableLog(String node) throws IOException {
        group.stopAll();
        group.network.heal();
        var reads = new FailedReads(root);
        for (Path segment : group.files(node, "log_.*")) {
            reads.strike(segment);
        }
        group.start(node);
        return reads;
    }

    /** The names then rank the folds. */
    private void foldAtOnePlace() {
        group.await("equal logs", () -> {
            group.network.heal();
            group.assertNothingLost();
            group.network.cut((_, _) -> true);
            group.await("no leader", () -> group.currentLeader().isEmpty());
            return group.members().stream()
                            .map(node -> group.status(node).lastIndex())
                            .distinct()
                            .count()
                    == 1;
        });
        fold("a", "b", "c");
    }

    private void fold(String... nodes) {
        group.stop(nodes);
        for (String node : nodes) {
            assertThatCode(() -> OlderFolds.leaveOn(group, node)).doesNotThrowAnyException();
            group.start(node);
            group.awaitProblem(node, FOLDED);
            assertThat(group.logHolds(node, "listener")).isFalse();
        }
    }
}
