package hushcount.server.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.protocol.RaftGroupId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica starts while reads of its sound files fail. */
@Execution(ExecutionMode.CONCURRENT)
class FailedReadsTest {
    private static final String KEPT = "the last copy is kept";
    private static final String KEEPS = "it keeps its files";
    /** A load reads the first, and a recovery begins with the second. */
    private static final String STATE = "numbers|\\.manifest";

    @TempDir
    Path root;

    @Test
    void aStartWaitsWhileTheDiskFailsEveryRead() throws IOException {
        assertOnlyCopyOutlasts(List.of("log_.*", "raft-meta", "intact-.*"));
    }

    @Test
    void aStartKeepsTheOnlyCopyWhileOnlyItsLogFailsToRead() throws IOException {
        assertOnlyCopyOutlasts(List.of("log_.*"));
    }

    @ParameterizedTest
    @CsvSource({"log_.*, 3", "log_.*, 2", "\\.label, 3", "\\.label, 2", "intact-.*, 3"})
    void aGroupGoesOnOnceReadsWorkAgainOnMostNodes(String name, int struckNodes) throws IOException {
        try (var group = filled()) {
            group.stopAll();
            var reads = new FailedReads(root);
            List<String> struck = group.members().subList(0, struckNodes);
            for (String node : struck) {
                strike(reads, group, node, name);
            }

            group.startAll();
            struck.forEach(node -> group.awaitProblem(node, KEEPS));

            reads.end();
            group.assertNothingLost();
        }
    }

    @Test
    void aMajorityStaysIntactIfSnapshotsFailToLoadOneAfterAnother() throws IOException {
        try (var group = filled()) {
            group.restartWithoutLoading("b");
            group.restartWithoutLoading("c");
            var reads = new FailedReads(root);
            for (String node : group.members()) {
                strike(reads, group, node, STATE);
            }
            // Its next snapshot would be readable.
            group.node("a").machine().beforeWriting = () -> {
                throw new IOException("Input/output error");
            };

            group.allowLoad("b");
            group.await("b to give up its copy", () -> Files.exists(damaged(group, "b")));
            group.allowLoad("c");
            group.awaitProblem("c", KEEPS);

            group.stopAll();
            reads.end();
            group.startAll().assertNothingLost();
        }
    }

    @Test
    void aBadSectorThatALoadMeetsAfterADeathIsMended() throws IOException {
        try (var group = filled()) {
            group.restartWithoutLoading("c");
            group.stop("b");
            strike(new FailedReads(root), group, "c", STATE);
            group.allowLoad("c");
            group.assertNothingLost();
        }
    }

    @Test
    void aCopyIsKeptWhileAMemberThatItNeedsIsDown() throws IOException {
        try (var group = filled()) {
            group.stopAll();
            var reads = new FailedReads(root);
            strike(reads, group, "a", "log_.*");
            group.start("b");
            group.awaitProblem("b", "waiting to hear");
            group.start("a");
            group.awaitProblem("a", KEEPS);

            reads.end();
            group.declareDead("c");
            group.assertNothingLost();
        }
    }

    @Test
    void theOperatorCanGoOnFromTheOneCopyThatReads() throws IOException {
        try (var group = filled()) {
            group.stopAll();
            var reads = new FailedReads(root);
            strike(reads, group, "a", "log_.*");
            strike(reads, group, "b", "log_.*");
            group.startAll();
            group.awaitProblem("a", KEEPS);
            group.awaitProblem("b", KEEPS);

            group.node("c").replica().continueAlone().join();
            group.changeMembers("a", "b", "c");
            group.assertNothingLost();
        }
    }

    @Test
    void aChildsFirstStateOutlastsFailedReads() throws Exception {
        try (var group = new TestGroup(Rig.ratis(root), "a")) {
            group.mayStartEmpty = false;
            Path prepared = Files.createDirectory(root.resolve("prepared"));
            NumberList.write(prepared, List.of(-1L));
            var files = new ReplicaFiles(group.disk("a").resolve("" + group.id), RaftGroupId.emptyGroupId());
            files.takeSeed(prepared);
            files.markUnborn();
            var reads = new FailedReads(root);
            strike(reads, group, "a", "\\.label");
            group.startAll().awaitProblem("a", "no member holds");

            reads.end();
            group.assertNothingLost();
            assertThat(group.node("a").machine().numbers()).startsWith(-1L);
        }
    }

    /** Each has a snapshot that its log cannot stand in for, and an entry after it. */
    private TestGroup filled() {
        var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll();
        group.assertNothingLost();
        for (String node : group.members()) {
            group.node(node).replica().snapshotSoon();
            group.await(
                    "a purged log",
                    () -> group.files(node, "log_0-.*|log_inprogress_0").isEmpty());
        }
        group.assertNothingLost();
        return group;
    }

    private static void strike(FailedReads reads, TestGroup group, String node, String name) throws IOException {
        for (Path file : group.files(node, name)) {
            reads.strike(file);
        }
    }

    private Path damaged(TestGroup group, String node) {
        return group.disk(node).resolve(group.id + "/damaged");
    }

    private void assertOnlyCopyOutlasts(List<String> names) throws IOException {
        try (var group = new TestGroup(Rig.ratis(root), "a").startAll()) {
            group.write(10, TestGroup.SMALL);
            group.stopAll();
            var reads = new FailedReads(root);
            for (String name : names) {
                strike(reads, group, "a", name);
            }

            group.startAll();
            group.await("a recovery", () -> !group.status("a").problem().equals("starting"));

            assertThat(Directories.list(damaged(group, "a"))).as(KEPT).isEmpty();
            group.stopAll();
            reads.end();
            group.startAll().assertNothingLost();
        }
    }
}
