package hushcount.server.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.log.StoredReplica;
import hushcount.server.raft.standing.IntactMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Files are harmed under running replicas, in groups that log too little for a snapshot to replace them. */
@Lengthy
@Execution(ExecutionMode.CONCURRENT)
class FileWatchTest {
    enum Harm {
        DELETED_SNAPSHOT("numbers"),
        ROTTEN_SNAPSHOT("numbers"),
        DELETED_SEGMENT("log_\\d.*"),
        ROTTEN_SEGMENT("log_\\d.*"),
        DELETED_OPEN_SEGMENT("log_inprogress_.*"),
        ROTTEN_OPEN_SEGMENT("log_inprogress_.*");

        private final String files;

        Harm(String files) {
            this.files = files;
        }

        void strike(TestGroup group, String node) throws IOException {
            for (Path file : group.files(node, files)) {
                if (name().startsWith("DELETED")) {
                    Files.delete(file);
                } else {
                    DamageTest.flipAByte(file);
                }
            }
        }
    }

    @TempDir
    Path root;

    @ParameterizedTest
    @EnumSource
    void theOnlyCopyIsReplacedFromMemory(Harm harm) throws IOException {
        try (var group = filled("a")) {
            harmAndAwaitMending(group, "a", harm);
            group.stopAll();
            group.startAll().assertNothingLost();
        }
    }

    @ParameterizedTest
    @EnumSource
    void copiesThatAreHarmedInTurnSurviveARestartOfAll(Harm harm) throws IOException {
        try (var group = filled("a", "b", "c")) {
            for (String node : List.of("c", "b", "a")) {
                harmAndAwaitMending(group, node, harm);
            }
            group.stopAll();
            group.startAll().assertNothingLost();
        }
    }

    @Test
    void theOnlyCopyServesAndSaysSoWhileItCannotBeReplaced() throws IOException {
        try (var group = filled("a")) {
            group.node("a").machine().beforeWriting = () -> {
                throw new IOException("No space left on device");
            };
            Harm.DELETED_SNAPSHOT.strike(group, "a");
            group.awaitProblem("a", "damaged");
            group.assertNothingLost();

            group.node("a").machine().beforeWriting = ReplicatedMachine.Remainder.NONE;
            group.await("the mending", () -> group.status("a").problem().isEmpty());
            group.stopAll();
            group.startAll().assertNothingLost();
        }
    }

    @Test
    void noCopyIsGivenUpWhileReadsFailOnAllNodes() throws IOException {
        try (var group = filled("a", "b", "c")) {
            var attempts = group.members().stream()
                    .map(node -> failSnapshots(group, node))
                    .toList();
            var reads = new FailedReads(root);
            for (String node : group.members()) {
                reads.strike(filesOf(group, node).snapshot().orElseThrow().resolve(".manifest"));
            }

            group.members().forEach(node -> group.awaitProblem(node, "cannot be read"));
            group.await("further looks", () -> attempts.stream().allMatch(count -> count.get() >= 3));
            for (String node : group.members()) {
                assertThat(filesOf(group, node).directory().resolve("damaged")).doesNotExist();
                assertThat(filesOf(group, node).markState()).isEqualTo(IntactMark.State.INTACT);
            }
            group.write(1, TestGroup.SMALL);

            reads.end();
            for (String node : group.members()) {
                group.await("sound files", () -> group.status(node).problem().isEmpty());
            }
            group.stopAll();
            group.startAll().assertNothingLost();
        }
    }

    /** Returns the number of attempts. */
    private static AtomicInteger failSnapshots(TestGroup group, String node) {
        var attempts = new AtomicInteger();
        group.node(node).machine().beforeWriting = () -> {
            attempts.incrementAndGet();
            throw new IOException("Input/output error");
        };
        return attempts;
    }

    private static ReplicaFiles filesOf(TestGroup group, String node) {
        return ((RatisReplica) group.node(node).replica()).files();
    }

    private TestGroup filled(String... members) {
        var group = new TestGroup(Rig.ratis(root), members).startAll();
        group.assertNothingLost();
        for (String node : members) {
            group.node(node).replica().snapshotSoon();
            group.await(
                    "a purged log",
                    () -> group.files(node, "log_0-.*|log_inprogress_0").isEmpty());
        }
        // Three to a segment.
        group.write(5, 10 << 10);
        group.assertNothingLost();
        return group;
    }

    private static void harmAndAwaitMending(TestGroup group, String node, Harm harm) throws IOException {
        assertThat(group.files(node, harm.files)).isNotEmpty();
        ReplicaFiles files = filesOf(group, node);
        long last = group.status(group.leader()).lastIndex();
        group.await("its log", () -> holdAll(files, last));
        harm.strike(group, node);
        group.await(node + " to replace its files", () -> holdAll(files, last) && group.isOpen(node));
    }

    private static boolean holdAll(ReplicaFiles files, long last) {
        try {
            return StoredReplica.lastEntry(files).getIndex() >= last && files.areSound();
        } catch (IOException changedMeanwhile) {
            return false;
        }
    }
}
