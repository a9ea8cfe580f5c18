package hushcount.server.raft.host;

import static hushcount.server.raft.host.TestGroup.LARGE;
import static hushcount.server.raft.host.TestGroup.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
public class DamageTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(strings = {"numbers", "log_.*"})
    void aDamagedFileIsReplacedFromTheOthers(String name) throws IOException {
        try (var group = withSnapshots("a", "b", "c")) {
            group.stop("a");
            flipAByte(group.files("a", name).getLast());
            group.start("a");
            group.assertNothingLost();
            assertThat(group.disk("a").resolve(group.id + "/damaged")).doesNotExist();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"\\.label", "log_inprogress_.*"})
    void anUnreadableFileIsReplacedFromTheOthers(String name) throws IOException {
        try (var group = withSnapshots("a", "b", "c")) {
            group.stop("a");
            // A directory opens as a file does, and then fails every read as a bad sector does.
            Path file = group.files("a", name).getLast();
            Files.delete(file);
            Files.createDirectories(file.resolve("inner"));
            group.start("a");
            group.assertNothingLost();
        }
    }

    @Test
    void damageThatTheStartDidNotReadIsFoundWhileTheReplicaRuns() throws IOException {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            // Three to a segment, and too few for a snapshot.
            group.write(12, 10 << 10);
            group.assertNothingLost();
            group.stop("a");
            String first = group.files("a", "summary_.*")
                    .getFirst()
                    .getFileName()
                    .toString()
                    .replace("summary", "log");
            Path segment = group.files("a", first + "-.*").getFirst();
            flipAByte(segment);
            byte[] damaged = Files.readAllBytes(segment);

            group.start("a");

            group.await("the damage to go", () -> isReplaced(segment, damaged));
            group.assertNothingLost();
        }
    }

    @Test
    void theOnlyCopyStopsAtDamageAndKeepsTheEvidence() throws Exception {
        try (var group = new TestGroup(Rig.ratis(root), "a").startAll()) {
            group.write(10, SMALL);
            group.stopAll();
            flipAByte(group.files("a", "log_.*").getLast());
            group.startAll().assertNoLeader();
            group.awaitWholeProblem("a", "too few copies are intact.*");
            assertThat(Directories.list(group.disk("a").resolve(group.id + "/damaged")))
                    .hasSize(1);
        }
    }

    @Test
    void theOnlyCopyStopsAtDamageToItsLastEntry() throws Exception {
        try (var group = new TestGroup(Rig.ratis(root), "a").startAll()) {
            group.write(1, 10 << 10);
            group.stopAll();
            flipAByte(group.files("a", "log_.*").getLast());
            group.startAll().awaitProblem("a", "too few copies are intact");
            group.assertNoLeader();
        }
    }

    @Test
    void aSurvivorWhoseLogHasRottedGoesOnFromItsMemory() throws Exception {
        try (var group = withLastCopyOnB(false)) {
            group.declareDead("a");
            group.assertNothingLost();
        }
    }

    @Test
    void aSurvivorThatHasYetToLoadARottenLogDoesNotGoOn() throws Exception {
        try (var group = withLastCopyOnB(true)) {
            group.await("the damage to be found", () -> {
                group.tellOfDeaths("a");
                return Files.exists(group.disk("b").resolve(group.id + "/damaged"));
            });
            group.awaitProblem("b", "waiting to hear from a");
            group.assertNoLeader();

            group.start("a");
            group.awaitVoters(group.members());
            group.assertNothingLost();
        }
    }

    /** c was left out, and is back. a has died, and b's log is damaged under the running replica. */
    private TestGroup withLastCopyOnB(boolean stillLoads) throws IOException {
        var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll();
        group.assertNothingLost();
        group.stop("c");
        group.awaitVoters(List.of("a", "b"));
        if (stillLoads) {
            group.restartWithoutLoading("b");
        }
        group.write(10, 2 << 10);
        if (!stillLoads) {
            group.assertNothingLost();
        }
        group.stop("a");
        group.await("b to give up leading", () -> group.currentLeader().isEmpty());
        flipAByte(group.files("b", "log_.*").getLast());
        group.allowLoad("b");
        group.start("c");
        return group;
    }

    @Test
    void tornWritesAndEmptyFilesAfterAPowerCutAreSurvived() throws IOException {
        try (var group = withSnapshots("a")) {
            group.stopAll();
            // The length of an entry of 100 bytes, a few of them, and zeros where the rest should be.
            byte[] torn = Arrays.copyOf(new byte[] {100, 1, 2, 3}, 105);
            Files.write(group.files("a", "log_inprogress_.*").getFirst(), torn, StandardOpenOption.APPEND);
            for (Path file : group.files("a", "raft-meta.*")) {
                Files.write(file, new byte[0]);
            }
            group.startAll().assertNothingLost();

            long next = group.status("a").lastIndex() + 1;
            group.stopAll();
            Files.createFile(group.files("a", "raft-meta").getFirst().resolveSibling("log_inprogress_" + next));
            group.startAll().assertNothingLost();
        }
    }

    @Test
    void aLeaderWhoseSnapshotHasRottedWritesAnotherForItsFollower() throws IOException {
        try (var group = withSnapshots("a")) {
            // Larger than any limit of the log, so no later snapshot replaces the one that holds it.
            group.write(1, 2 * (int) TestGroup.TUNING.leastLogBytes());
            group.await(
                    "the last snapshot",
                    () -> group.status("a").snapshotIndex() == group.status("a").lastIndex());
            group.await(
                    "the log to be purged", () -> group.files("a", "log_0-.*").isEmpty());
            flipAByte(group.files("a", "numbers").getLast());
            group.start("b");
            group.changeMembers("a", "b");
            group.assertNothingLost();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSnapshotThatRotsWhileTheLogIsPurgedLosesNothing(boolean furtherSnapshots) throws IOException {
        try (var group = withSnapshots("a");
                var writers = new Writers(group)) {
            group.write(1, 2 * (int) TestGroup.TUNING.leastLogBytes());
            group.await(
                    "the last snapshot",
                    () -> group.status("a").snapshotIndex() == group.status("a").lastIndex());
            // Its purge is due within a second, so it meets the newcomer's catch-up and the finding of the damage.
            flipAByte(group.files("a", "numbers").getLast());
            group.start("b");
            if (furtherSnapshots) {
                writers.start();
            }
            group.changeMembers("a", "b");
            writers.stop();
            group.assertNothingLost();
            group.stopAll();
            group.startAll().assertNothingLost();
        }
    }

    @Test
    void aFailedApplyIsReplayedEvenWhileAMemberIsDown() throws IOException {
        try (var group = withSnapshots("a", "b", "c")) {
            group.stop("c");
            group.node("a").machine().failNextApply.set(true);
            group.node("b").machine().failNextApply.set(true);
            group.assertNothingLost();
            assertThat(group.node("a").machine().failNextApply).isFalse();
        }
    }

    @Test
    void aFailedLogWriteIsNotAcknowledgedAndHeals() throws IOException {
        try (var group = new TestGroup(Rig.ratis(root), "a").startAll()) {
            group.write(1, LARGE);
            // The next entry needs a new segment, and a directory lies where the full one is to be renamed to.
            Path segment = group.files("a", "log_inprogress_0").getFirst();
            Path obstacle =
                    Files.createDirectories(segment.resolveSibling("log_0-1").resolve("obstacle"));
            assertThat(group.tryWrite(LARGE)).isFalse();
            group.await("the failure", () -> group.status("a").role() == ReplicaStatus.Role.STOPPED);
            Directories.deleteTree(obstacle.getParent());
            group.assertNothingLost();
        }
    }

    /** The others' logs may have taken it back, and then their gates need its answer from a later term. */
    @Test
    void aReplicaThatItsOwnLogLeavesOutCanStillBeFenced() {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b").startAll()) {
            group.assertNothingLost();
            String leader = group.leader();
            String removed = group.others(leader).getFirst();
            group.changeMembers(leader);
            group.stopAll();
            group.start(removed);
            var link = new GroupLink(group.network.join("asker"), group.id, TestGroup.TUNING);
            group.await(
                    "an answer from that term",
                    () -> link.standing(removed, 100)
                            .join()
                            .filter(answer -> answer.term() == 100)
                            .isPresent());
        }
    }

    @Test
    void candidatesThatCouldNotWriteTheirVotesStandAgain() throws Exception {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String leader = group.leader();
            List<Path> obstacles = new ArrayList<>();
            for (String follower : group.others(leader)) {
                group.awaitOpen(follower);
                obstacles.add(Files.createDirectories(group.files(follower, "raft-meta")
                        .getFirst()
                        .resolveSibling("raft-meta.tmp")
                        .resolve("obstacle")));
            }
            group.stop(leader);
            group.assertNoLeader();
            for (Path obstacle : obstacles) {
                Directories.deleteTree(obstacle.getParent());
            }
            group.write(1, SMALL);
        }
    }

    @Test
    void aLeaderWhoseDiskHangsIsReplaced() {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            group.assertNothingLost();
            var leader = (RatisReplica) group.node(group.leader()).replica();
            // Every sync of the log first passes through this lock.
            synchronized (leader.files().log()) {
                group.write(2, SMALL);
                assertThat(group.node(group.leader()).replica()).isNotSameAs(leader);
            }
            group.assertNothingLost();
        }
    }

    @Test
    @Lengthy
    void aFollowerWhoseDiskHangsIsLeftOut() {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String hung = group.others(group.leader()).getFirst();
            synchronized (((RatisReplica) group.node(hung).replica()).files().log()) {
                group.write(2, SMALL);
                group.awaitVoters(group.others(hung));
            }
            group.awaitVoters(group.members());
            group.assertNothingLost();
        }
    }

    @Test
    void aDiskEmptiedUnderARunningReplicaIsRefilled() throws IOException {
        try (var group = withSnapshots("a", "b", "c")) {
            String leader = group.leader();
            Files.move(group.disk(leader), root.resolve("gone"));
            group.await(
                    "a new copy",
                    () -> Files.exists(group.disk(leader))
                            && !group.files(leader, "intact-\\d+").isEmpty());
            group.assertNothingLost();
        }
    }

    private TestGroup withSnapshots(String... members) {
        var group = new TestGroup(Rig.ratis(root), members).startAll();
        group.write(12, LARGE);
        group.members()
                .forEach(node ->
                        group.await("a snapshot", () -> group.status(node).snapshotIndex() > 0));
        group.write(4, SMALL);
        group.assertNothingLost();
        return group;
    }

    private static boolean isReplaced(Path file, byte[] old) throws IOException {
        try {
            return !Arrays.equals(Files.readAllBytes(file), old);
        } catch (NoSuchFileException e) {
            return true;
        }
    }

    public static void flipAByte(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
    }
}
