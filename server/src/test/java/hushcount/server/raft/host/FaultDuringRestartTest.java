package hushcount.server.raft.host;

import static hushcount.server.raft.host.TestGroup.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.server.peer.Peers;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.raft.run.RatisRun;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One member stops answering while another is down, which then returns with an old image of its disk. */
@Lengthy
@Execution(ExecutionMode.CONCURRENT)
class FaultDuringRestartTest {
    private static final String LED = "a leader while two sound disks are up";

    @TempDir
    Path root;

    static Stream<Arguments> cases() {
        return Stream.of(true, false).flatMap(leads -> Stream.of(true, false).map(disk -> Arguments.of(leads, disk)));
    }

    @ParameterizedTest(name = "the victim leads: {0}; its disk fails, and not its port: {1}")
    @MethodSource("cases")
    void theOtherTwoGoOnAndLoseNothing(boolean victimLeads, boolean diskFails) throws IOException {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.mayStartEmpty = false;
            group.stop("a");
            group.backUp("a");
            group.start("a");
            group.assertNothingLost();
            group.stop("a");
            group.rollBack("a");
            group.assertNothingLost();
            String victim = group.leader().equals("b") == victimLeads ? "b" : "c";

            Path draft = draftOf(group, victim);
            if (diskFails) {
                Files.createDirectories(draft.resolve("obstacle"));
                group.node(victim).machine().failNextApply.set(true);
                group.await("the failure", () -> {
                    var _ = group.tryWrite(SMALL);
                    return group.status(victim).role() == ReplicaStatus.Role.STOPPED;
                });
            } else {
                group.network.dropCalls((_, to) -> to.equals(victim));
            }
            group.start("a");
            group.awaitOpen("a");
            group.write(3, SMALL);

            Directories.deleteTree(draft);
            group.network.heal();
            group.assertNothingLost();
        }
    }

    @Test
    void theyDoSoIfTheNodeWithTheFailingDiskRestartsToo() throws IOException {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.stop("b");
            group.write(1, SMALL);
            group.stop("a");
            Path draft = draftOf(group, "b");
            Files.createDirectories(draft.resolve("obstacle"));

            group.start("b");
            group.start("a");

            assertLed(group);
            group.write(3, SMALL);
            Directories.deleteTree(draft);
            group.assertNothingLost();
        }
    }

    @ParameterizedTest(name = "its log is gone too: {0}")
    @ValueSource(booleans = {false, true})
    void anOldDiskWaitsForWhatOnlyThatNodeHolds(boolean logIsGone) throws IOException {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.stop("a");
            group.backUp("a");
            group.start("a");
            group.assertNothingLost();
            group.network.isolate("c");
            group.write(3, SMALL);
            group.stop("a", "b");
            group.rollBack("a");
            Path draft = draftOf(group, "b");
            Files.createDirectories(draft.resolve("obstacle"));
            Path segment = group.files("b", "log_inprogress.*").getFirst();
            Path hidden = logIsGone ? root.resolve("hidden") : segment;
            Files.move(segment, hidden);
            group.await("c to give up leading", () -> group.currentLeader().isEmpty());
            group.network.heal();

            group.start("b");
            group.start("a");

            assertThat(Eventually.holdsWithin(TestGroup.TUNING.longSilence(), () -> group.isOpen("a")))
                    .isFalse();
            Files.move(hidden, segment);
            Directories.deleteTree(draft);
            group.assertNothingLost();
        }
    }

    @Test
    void theyDoSoIfOnlyTheFailingDiskHasTheNewestEntry() throws IOException {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String victim = group.leader();
            String restarting = group.others(victim).getFirst();
            TestGroup.Node leader = group.node(victim);
            RatisRun run = ((RatisReplica) leader.replica()).supervisor().run().orElseThrow();
            group.stop(restarting);
            var mayApply = new CompletableFuture<>();
            leader.machine().mayApply = mayApply;
            try {
                long shared = run.commitIndex() + 1;
                var _ = run.propose(NumberList.entry(0, SMALL));
                group.await("the commit", () -> run.commitIndex() >= shared);
                group.network.dropLane(Peers.Lane.REPLICATION);
                var _ = run.propose(NumberList.entry(0, SMALL));
                group.await("the sync", () -> run.lastSynced().getIndex() > shared);
                Files.createDirectories(draftOf(group, victim).resolve("obstacle"));
                leader.machine().failNextApply.set(true);
            } finally {
                mayApply.complete(null);
            }
            group.awaitRole(victim, ReplicaStatus.Role.STOPPED);
            group.network.heal();

            group.start(restarting);

            assertLed(group);
        }
    }

    /** Every start must first delete this draft. */
    private static Path draftOf(TestGroup group, String node) throws IOException {
        return group.files(node, "raft-meta").getFirst().resolveSibling("segment.tmp");
    }

    private static void assertLed(TestGroup group) {
        assertThat(Eventually.holdsWithin(TestGroup.TUNING.longMending(), () -> group.tryWrite(SMALL)))
                .as(LED)
                .isTrue();
    }
}
