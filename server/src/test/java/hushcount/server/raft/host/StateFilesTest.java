package hushcount.server.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import hushcount.server.peer.PeerMethod;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts and catching up, for a machine whose snapshots link to large files. All members begin with the same two. */
@Lengthy
@Execution(ExecutionMode.CONCURRENT)
class StateFilesTest {
    private static final int FILE_BYTES = 9 << 20;

    private Path root;

    @AutoClose
    private TestGroup group;

    @BeforeEach
    void startWithFiles(@TempDir Path folder) throws IOException {
        root = folder;
        group = new TestGroup(Rig.ratis(root), "a", "b", "c");
        for (String node : group.members()) {
            for (int number = 0; number < 2; number++) {
                byte[] content = new byte[FILE_BYTES];
                new Random(number).nextBytes(content);
                Files.write(Files.createDirectories(stateFolder(node)).resolve(number + ".state"), content);
            }
            group.start(node, machine(node));
        }
        group.assertNothingLost();
        purgeLogs();
    }

    @Test
    void afterACrashACopyCountsAsCheckedOnlyOnceItHasReadItsFiles() throws IOException {
        crash("c");
        assertThat(isCheckedWhileRestoring("c")).isFalse();
        group.await("the check", () -> group.node("c").replica().hasCheckedFiles());
        assertThat(group.node("c").copier().fetchedBytes()).isZero();
        group.assertNothingLost();
    }

    @Test
    void anOrderlyStopVouchesForOneStart() throws IOException {
        group.stop("c");
        assertThat(isCheckedWhileRestoring("c")).isTrue();
        assertThat(group.files("c", "stopped")).isEmpty();
    }

    @Test
    void anOrderlyStopLeavesNothingToReplay() {
        group.write(1, TestGroup.LARGE / 2);
        group.assertNothingLost();
        long applied = group.status("c").appliedIndex();
        ReplicaFiles files = filesOf("c");

        group.stop("c");

        assertThat(files.snapshotLabel().index()).isGreaterThanOrEqualTo(applied);
    }

    @Test
    void aCopyThatLoadsLaterMakesAMajorityMeanwhile() {
        group.stop("c");
        NumberList machine = machine("c");
        machine.loadsLater = true;
        group.start("c", machine);
        group.await("the gate", () -> group.status("c").role() == ReplicaStatus.Role.LOADING);
        group.stop("b");

        group.write(3, TestGroup.SMALL);
        assertThat(machine.restoring).isNull();

        machine.loadsLater = false;
        group.assertNothingLost();
    }

    @Test
    void aLoadThatHasBegunGivesWayToo() {
        group.stop("c");
        group.write(3, TestGroup.SMALL);
        NumberList machine = machine("c");
        var mayRestore = new CompletableFuture<Void>();
        machine.mayRestore = mayRestore;
        group.start("c", machine);
        group.await("the restore", () -> machine.restoring != null);

        machine.loadsLater = true;
        mayRestore.complete(null);
        group.await("a few waits", () -> machine.waits.get() > 3);
        assertThat(group.status("c").appliedIndex()).isNegative();

        machine.loadsLater = false;
        group.assertNothingLost();
    }

    @Test
    void theFilesAreNotReadThroughWhileTheNodeNeedsItsDisk() throws IOException {
        crash("c");
        NumberList machine = machine("c");
        machine.checksLater = true;
        group.start("c", machine);
        group.await("a few waits", () -> machine.waits.get() > 3);
        assertThat(group.node("c").replica().hasCheckedFiles()).isFalse();

        machine.checksLater = false;
        group.await("the check", () -> group.node("c").replica().hasCheckedFiles());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedCopyIsRefilledBeforeItCountsAsChecked(boolean orderly) throws IOException {
        if (orderly) {
            group.stop("c");
        } else {
            crash("c");
        }
        DamageTest.flipAByte(stateFolder("c").resolve("1.state"));

        assertThat(isCheckedWhileRestoring("c")).isFalse();
        group.await("a checked copy", () -> group.node("c").replica().hasCheckedFiles() && group.isOpen("c"));
        assertThat(filesOf("c").snapshotIsSound()).isTrue();
        group.assertNothingLost();
    }

    @Test
    void aMemberBeyondTheLogFetchesOnlyTheFilesThatItLacksOrThatHaveRotted() throws IOException {
        group.stop("c");
        DamageTest.flipAByte(stateFolder("c").resolve("1.state"));
        group.write(3, TestGroup.SMALL);
        group.assertNothingLost();
        purgeLogs();

        group.start("c", machine("c"));
        group.assertNothingLost();
        assertThat(group.node("c").copier().fetchedBytes()).isBetween((long) FILE_BYTES, FILE_BYTES + 100_000L);
        assertThat(filesOf("c").snapshotIsSound()).isTrue();
    }

    @Test
    void theLogOutlivesSnapshotsWhileItIsCheaperThanACopy() {
        // An erasure may owe a second snapshot, which would purge the log. A start ends it.
        group.stopAll();
        group.members().forEach(node -> group.start(node, machine(node)));
        group.assertNothingLost();
        group.stop("c");
        long missedFrom = group.status(group.leader()).lastIndex();
        group.write(8, TestGroup.LARGE);
        for (String node : group.running()) {
            group.await("a snapshot", () -> group.status(node).snapshotIndex() > missedFrom + 4);
        }
        group.write(4, TestGroup.LARGE);
        for (String node : group.running()) {
            group.await("the next one", () -> group.status(node).snapshotIndex() > missedFrom + 9);
        }

        group.start("c", machine("c"));
        group.assertNothingLost();
        assertThat(group.node("c").copier().fetchedBytes()).isZero();
    }

    @Test
    void aMemberThatLostItsVoteWhileAwayIsOfferedNoSnapshotIfTheLogHasWhatItLacks() {
        group.stopAll();
        group.members().forEach(node -> group.start(node, machine(node)));
        group.assertNothingLost();
        group.stop("c");
        group.changeMembers("a", "b");
        group.write(2, TestGroup.SMALL);
        long offers = group.network.callsOf(PeerMethod.RAFT_OFFER_SNAPSHOT);

        group.announce("a", "b", "c");
        group.start("c", machine("c"));
        group.changeMembers("a", "b", "c");

        group.assertNothingLost();
        assertThat(group.network.callsOf(PeerMethod.RAFT_OFFER_SNAPSHOT)).isEqualTo(offers);
    }

    @Test
    void aRenewedSnapshotKeepsWhatAnAbsentMemberNeeds() {
        group.stopAll();
        group.members().forEach(node -> group.start(node, machine(node)));
        group.assertNothingLost();
        group.stop("c");
        // A snapshot's purge comes before the next snapshot.
        for (int renewal = 0; renewal < 2; renewal++) {
            group.write(2, TestGroup.SMALL);
            long last = group.status(group.leader()).lastIndex();
            for (String node : group.running()) {
                group.await("a snapshot", () -> {
                    group.node(node).replica().renewSnapshot();
                    return group.status(node).snapshotIndex() >= last;
                });
            }
        }

        group.start("c", machine("c"));
        group.assertNothingLost();
        assertThat(group.node("c").copier().fetchedBytes()).isZero();
    }

    private void crash(String node) throws IOException {
        group.stop(node);
        Directories.deleteTree(group.files(node, "stopped").getFirst());
    }

    /** Starts the node. */
    private boolean isCheckedWhileRestoring(String node) {
        NumberList machine = machine(node);
        var mayRestore = new CompletableFuture<Void>();
        machine.mayRestore = mayRestore;
        group.start(node, machine);
        group.await("the restore", () -> machine.restoring != null);
        boolean isChecked = group.node(node).replica().hasCheckedFiles();
        mayRestore.complete(null);
        return isChecked;
    }

    private void purgeLogs() {
        long last = group.status(group.leader()).lastIndex();
        for (String node : group.running()) {
            group.node(node).replica().snapshotSoon();
            group.await(
                    "a purged log",
                    () -> filesOf(node).log().segments().stream().allMatch(segment -> segment.first() > last));
        }
    }

    private NumberList machine(String node) {
        var machine = new NumberList();
        machine.stateFolder = stateFolder(node);
        return machine;
    }

    private Path stateFolder(String node) {
        return root.resolve(node + "-state");
    }

    private ReplicaFiles filesOf(String node) {
        return ((RatisReplica) group.node(node).replica()).files();
    }
}
