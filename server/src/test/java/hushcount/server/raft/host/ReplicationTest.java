package hushcount.server.raft.host;

import static hushcount.server.raft.host.TestGroup.LARGE;
import static hushcount.server.raft.host.TestGroup.SMALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.raft.BusyException;
import hushcount.server.raft.NotLeaderException;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicaStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class ReplicationTest extends RaftContract {
    @ParameterizedTest
    @ValueSource(strings = {"a", "a b", "a b c", "a b c d e"})
    void survivesARestartOfEveryMember(String members) {
        try (var group = new TestGroup(rig, members.split(" ", -1)).startAll()) {
            group.write(20, LARGE);
            group.stopAll();
            group.startAll().assertNothingLost();
        }
    }

    @Test
    void aCutOffLeaderNeitherAcknowledgesNorPassesABarrier() throws Exception {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String leader = group.leader();
            Replica deposed = group.node(leader).replica();
            deposed.readBarrier().get();

            group.network.isolate(leader);
            var barrier = deposed.readBarrier();
            var lost = deposed.propose(NumberList.entry(-7, SMALL));
            assertThatThrownBy(barrier::join).hasCauseInstanceOf(NotLeaderException.class);
            assertThatThrownBy(lost::join).hasCauseInstanceOf(NotLeaderException.class);
            group.write(3, SMALL);

            group.network.heal();
            group.assertNothingLost();
            assertThat(group.node(leader).machine().numbers()).doesNotContain(-7L);
        }
    }

    /** Repeated, since a leader that has stepped down by then shows nothing. */
    @RepeatedTest(3)
    void aLeaderWhoseFollowersHaveStoppedAcknowledgesNothing() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();

            group.others(group.leader()).forEach(group::stop);

            assertThat(group.tryWrite(SMALL)).isFalse();
        }
    }

    /** A sole member, since no pause of the test can take its lead, and with it the queue. */
    @Test
    void aFullQueueRefusesBatchesButNotSeals() {
        try (var group = new TestGroup(rig, "a").startAll()) {
            String leader = group.leader();
            Replica replica = group.node(leader).replica();
            List<CompletableFuture<byte[]>> batches;
            CompletableFuture<byte[]> seal;
            // Nothing is applied, and so nothing is answered, while the test holds the machine.
            synchronized (group.node(leader).machine()) {
                batches = Stream.generate(() -> replica.propose(new byte[Replica.MAX_ENTRY_BYTES]))
                        .limit(5)
                        .toList();
                seal = replica.propose(new byte[SMALL]);
            }
            assertThatThrownBy(batches.getLast()::join).hasCauseInstanceOf(BusyException.class);
            assertThat(ByteBuffer.wrap(seal.join()).getLong()).isEqualTo(4);
        }
    }

    @Test
    void aQueueOfTheLargestEntriesAndASealReachEveryCopy() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.await("one leader to commit them all", () -> {
                Replica leader = group.node(group.leader()).replica();
                var answers = Stream.concat(Collections.nCopies(4, Replica.MAX_ENTRY_BYTES).stream(), Stream.of(SMALL))
                        .map(bytes -> leader.propose(new byte[bytes]))
                        .toArray(CompletableFuture<?>[]::new);
                return CompletableFuture.allOf(answers)
                        .handle((_, failure) -> failure == null)
                        .join();
            });
            group.assertNothingLost();
        }
    }

    @Test
    void aFollowerThatCannotApplyStopsTakingEntriesAndLaterCatchesUp() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String slow = group.others(group.leader()).getFirst();
            synchronized (group.node(slow).machine()) {
                group.write(100, LARGE);
                // Twice the longest log is 21 of these, and one more batch holds 35 at most.
                ReplicaStatus status = group.status(slow);
                assertThat(status.lastIndex() - status.appliedIndex()).isLessThan(70);
            }
            group.assertNothingLost();
        }
    }

    @Test
    void leadershipGoesWhereItIsSent() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            String leader = group.leader();
            String successor = group.others(leader).getFirst();
            group.await("the handover", () -> {
                group.node(group.leader()).replica().transferLeadership(successor);
                return group.node(successor).replica().isLeader();
            });
            group.assertNothingLost();
            assertThatThrownBy(group.node(leader).replica().propose(new byte[SMALL])::join)
                    .cause()
                    .isInstanceOfSatisfying(
                            NotLeaderException.class,
                            e -> assertThat(e.leaderHint()).contains(successor));
        }
    }

    @Test
    void theLogStaysShortWithADeadFollowerWhichThenCopiesTheSnapshot() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String dead = group.others(group.leader()).getFirst();
            group.stop(dead);
            group.write(60, LARGE);
            for (String alive : group.running()) {
                group.await("a short log", () -> group.files(alive, "log_.*").size() <= 14);
            }
            group.start(dead);
            group.assertNothingLost();
        }
    }

    @Test
    void aLogIsShortenedEarlyForADiskThatIsShortOfRoom() {
        try (var group = new TestGroup(rig, "a").startAll()) {
            group.write(4, LARGE);
            assertThat(group.status("a").snapshotIndex()).isNegative();
            group.node("a").replica().shortenLog();
            group.await("the snapshot", () -> group.status("a").snapshotIndex() > 0);
        }
    }

    @Test
    void entriesAreAcknowledgedWhileASnapshotIsWritten() {
        try (var group = new TestGroup(rig, "a").startAll()) {
            var writing = new CompletableFuture<Void>();
            var mayFinish = new CompletableFuture<Void>();
            group.node("a").machine().beforeWriting = () -> {
                writing.complete(null);
                mayFinish.join();
            };
            group.write(15, LARGE);
            writing.join();
            group.write(5, SMALL);
            mayFinish.complete(null);
            group.await("the snapshot", () -> group.status("a").snapshotIndex() > 0);
            group.stopAll();
            group.startAll().assertNothingLost();
        }
    }

    @Test
    void aRequestedSnapshotErasesEarlierEntriesFromEveryDisk() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            byte[] entry = "12345678 a listener's hash".getBytes(StandardCharsets.US_ASCII);
            group.node(group.leader()).replica().propose(entry).join();
            group.assertNothingLost();
            for (String node : group.members()) {
                group.await("the entry to be logged", () -> group.logHolds(node, "listener"));
            }
            group.members().forEach(node -> group.node(node).replica().snapshotSoon());
            for (String node : group.members()) {
                group.await("the entry to be erased", () -> !group.logHolds(node, "listener"));
            }
            group.assertNothingLost();
        }
    }

    @Test
    void oneSeededMemberStartsTheGroup() throws IOException {
        try (var group = new TestGroup(rig, "a", "b", "c")) {
            group.mayStartEmpty = false;
            group.neverTookPart.addAll(List.of("a", "c"));
            group.startAll();
            seed(group, "b", List.of(-1L, -2L));
            group.assertNothingLost();
            // A parent that replays its split seeds again.
            seed(group, "a", List.of(-1L, -2L));
            group.stopAll();
            group.startAll().assertNothingLost();
            assertThat(group.node("a").machine().numbers()).startsWith(-1L, -2L);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChildThatAPowerCutCaughtUnbornStartsWithoutADeadMemberUnlessADiskWasEmptied(boolean emptied)
            throws Exception {
        try (var group = new TestGroup(rig, "a", "b", "c")) {
            group.mayStartEmpty = false;
            group.neverTookPart.addAll(List.of("a", "b"));
            group.start("a");
            group.stop("a");
            group.start("b");
            seed(group, "b", List.of(-1L, -2L));
            group.stop("b");
            if (emptied) {
                group.wipe("a");
            }
            group.start("a");
            group.start("b");
            group.awaitProblem("b", "waiting to hear from c");

            if (emptied) {
                group.tellOfDeaths("c");
                group.assertNoLeader();
            } else {
                group.declareDead("c");
                group.assertNothingLost();
                assertThat(group.node("a").machine().numbers()).startsWith(-1L, -2L);
            }
        }
    }

    @Test
    void aMajorityThatKnowsAnEmptyGroupToBeNewStartsIt() {
        try (var group = new TestGroup(rig, "a", "b", "c")) {
            group.neverTookPart.addAll(List.of("a", "b"));
            group.start("a");
            group.start("b");
            group.assertNothingLost();
            group.start("c");
            group.assertNothingLost();
        }
    }

    private void seed(TestGroup group, String node, List<Long> numbers) throws IOException {
        Path prepared = Files.createDirectory(rig.root().resolve("prepared"));
        NumberList.write(prepared, numbers);
        group.node(node).host().seed(group.id, prepared);
    }
}
