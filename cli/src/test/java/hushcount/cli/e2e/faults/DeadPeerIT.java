package hushcount.cli.e2e.faults;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.e2e.Cli;
import hushcount.cli.e2e.Drill;
import hushcount.cli.e2e.Play;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Lengthy;
import hushcount.server.admin.Status;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One of three nodes is dead, and others restart. */
@Lengthy
class DeadPeerIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    private Drill drill;

    @BeforeEach
    void publishAMinute() throws IOException {
        drill = new Drill(work, 3, Drill.EXACT, Instant.parse("2026-03-06T05:00:00Z"));
        drill.playMinute();
        drill.awaitSettled();
    }

    @AfterEach
    void stop() {
        drill.close();
    }

    @Test
    void aCleanRestartNeedsNoOperator() {
        drill.node("n3").kill();
        List<Play> counted = drill.send(200);
        drill.node("n2").stop();
        drill.node("n2").start();
        assertGoesOnWith(counted);
        assertThat(drill.api(Role.OPERATOR).status().problems())
                .anyMatch(problem -> problem.startsWith("n3 is left out of the controller, ledger"));
    }

    @Test
    void aLongSilenceLetsBothOthersCrashAndTheReturnLetsAnotherDie() throws IOException {
        drill.node("n3").kill();
        drill.awaitStatus("every group to shrink", DeadPeerIT::hasShrunkEveryGroup);
        List<Play> counted = drill.send(200);
        drill.restartAll(_ -> {});
        assertGoesOnWith(counted);
        drill.restart(List.of(drill.node("n2")), LocalNode::wipe);
        assertGoesOnWith(counted);

        drill.node("n3").start();
        drill.awaitSettled();
        drill.node("n1").kill();
        assertGoesOnWith(counted);
    }

    @Test
    void aRestartBesideAnEmptiedDiskAndADeadNodeWaitsForTheOperatorAndLosesNothing() throws IOException {
        drill.node("n3").kill();
        drill.awaitStatus("every group to shrink", DeadPeerIT::hasShrunkEveryGroup);
        List<Play> counted = drill.send(200);
        drill.running().forEach(LocalNode::kill);
        drill.node("n2").wipe();
        drill.node("n1").start();
        drill.node("n2").start();
        drill.await(
                "status to name the way out", () -> drill.run("status").err().matches("(?s).*n3.*declare-dead.*"));
        declareDead("n3").ok();
        assertGoesOnWith(counted);
    }

    @Test
    void afterAPowerCutThatOneDoesNotSurviveTheOperatorDeclaresItDead() {
        List<Play> counted = drill.send(200);
        drill.running().forEach(LocalNode::kill);
        drill.node("n1").start();
        drill.node("n2").start();
        drill.await(
                "status to name the way out",
                () -> drill.run("status").err().matches("(?s).*waiting to hear from n3.*declare-dead.*"));
        assertThat(declareDead("n4").err()).contains("there is no node n4");
        assertThat(declareDead("n2").err()).contains("n2 answers");
        declareDead("n3").ok();
        assertGoesOnWith(counted);
        drill.await("the order's entry", () -> drill.run("admin", "audit").ok().contains("declare-dead n3"));
        assertThat(drill.run("admin", "audit").ok()).containsOnlyOnce("declare-dead");

        drill.join("replace", "n3");
        drill.playUntilSettled(3);
        drill.assertUnchanged();
    }

    private static boolean hasShrunkEveryGroup(Status status) {
        int groups = 1 + status.nodes().getFirst().ledgerCopies();
        return status.problems().stream()
                .filter(problem -> problem.startsWith("n3 is left out"))
                .anyMatch(problem -> problem.split(", ", -1).length == groups);
    }

    private Cli.Run declareDead(String node) {
        return Cli.in(work)
                .run("admin", "declare-dead", drill.node("n1").directory().root(), node);
    }

    private void assertGoesOnWith(List<Play> counted) {
        drill.awaitStatus(
                "leaders among the two that run",
                status -> status.leaderlessShards() == 0
                        && status.nodes().stream()
                                        .filter(node -> node.version() != null)
                                        .count()
                                == 2);
        drill.playMinute();
        assertThat(drill.tally.post(drill.api(Role.INGEST), counted)).containsOnly("duplicate");
        drill.assertUnchanged();
    }
}
