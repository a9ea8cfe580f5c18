package hushcount.cli.e2e.faults;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.e2e.Drill;
import hushcount.cli.e2e.Play;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Lengthy;
import hushcount.server.admin.Status;
import hushcount.server.identity.Role;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Nodes come and go under load, and every count stays equal to the acknowledgements. */
@Lengthy
class MembershipIT {
    private static final Instant START = Instant.parse("2026-03-05T23:58:00Z");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void aNodeThatDiesAsItsShardsSplitStrandsNoChild() throws Exception {
        try (Drill drill = new Drill(work, 3, Drill.EXACT, START)) {
            List<Play> counted = drill.playMinute();
            drill.addNodes(2);
            // The splits are ordered now, and happen when the minute ends.
            drill.awaitStatus(
                    "only splits to be left",
                    status -> status.nodes().size() == 5
                            && status.movingShards() == 3
                            && status.nodes().stream()
                                            .mapToInt(node -> node.ledgerCopies() + node.counterCopies())
                                            .sum()
                                    == 3 * (3 + 48)
                            && status.nodes().stream()
                                    .allMatch(node -> node.state().equals("up") && node.counterCopies() > 26));
            drill.node("n2").kill();
            drill.playMinute();
            drill.playMinute();
            drill.awaitStatus(
                    "a leader for each half",
                    status -> status.leaderlessShards() == 0
                            && status.nodes().stream()
                                            .mapToInt(Status.NodeStatus::ledgersLed)
                                            .sum()
                                    >= 6);
            assertThat(drill.tally.post(drill.api(Role.INGEST), counted)).containsOnly("duplicate");
            drill.assertUnchanged();
        }
    }

    @Test
    void oneNodeGrowsToFiveAndShrinksToThreeOthers() throws Exception {
        try (Drill drill = new Drill(work, 1, Drill.EXACT, START);
                AutoCloseable _ = drill.load()) {
            List<Play> counted = drill.playMinute();
            for (int added = 0; added < 4; added++) {
                drill.join("add-node");
            }
            assertThat(drill.playUntilSettled(5).nodes())
                    .allSatisfy(node -> assertThat(node.ledgerCopies()).isPositive());
            drill.run("admin", "drain", "n2").ok();
            drill.run("admin", "drain", "n3").ok();
            drill.join("replace", "n4");
            drill.send(1000);
            assertThat(drill.playUntilSettled(3).nodes())
                    .extracting(Status.NodeStatus::id)
                    .containsExactly("n1", "n5", "n6");
            Stream.of("n2", "n3", "n4").map(drill::node).forEach(LocalNode::stop);
            drill.node("n5").kill();
            drill.playMinute();
            assertThat(drill.tally.post(drill.api(Role.INGEST), counted))
                    .isSubsetOf("duplicate", "late")
                    .contains("duplicate");
            drill.assertUnchanged();
        }
    }

    @Test
    void aGoneNodesCopiesAreRebuiltUnaskedAndItsReturnChangesNothing() throws Exception {
        try (Drill drill = new Drill(work, 4, Drill.EXACT, START);
                AutoCloseable _ = drill.load()) {
            for (int minute = 0; minute < 3; minute++) {
                drill.playMinute();
            }
            drill.node("n1").kill();
            drill.playMinute();
            drill.awaitStatus(
                    "the repair",
                    status -> status.movingShards() == 0
                            && status.nodes().getFirst().state().equals("gone")
                            && status.nodes().getFirst().ledgerCopies()
                                            + status.nodes().getFirst().counterCopies()
                                    == 0);
            drill.node("n2").kill();
            drill.playMinute();
            drill.assertUnchanged();

            drill.node("n2").start();
            drill.node("n1").start();
            drill.cluster.awaitReady();
            assertThat(drill.playUntilSettled(4).nodes().getFirst().counterCopies())
                    .isPositive();
            drill.assertUnchanged();
        }
    }

    @Test
    void aRollingRestartWithNewCertificatesGoesByReadinessAlone() throws Exception {
        try (Drill drill = new Drill(work, 3, Drill.EXACT, START);
                AutoCloseable _ = drill.load()) {
            drill.run("admin", "renew-certificates").ok();
            for (LocalNode node : drill.running()) {
                node.stop();
                drill.playMinute();
                node.start();
                drill.cluster.awaitReady(node);
            }
            drill.playUntilSettled(3);
            drill.assertUnchanged();
        }
    }
}
