package hushcount.server.raft.log;

import static hushcount.server.raft.host.TestGroup.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.host.NumberList;
import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log is erased by whole segments, so an erasure may take two snapshots. */
class SegmentErasureTest {
    @TempDir
    Path root;

    @Test
    void aRestartFinishesAnErasureThatHadOnlyItsFirstSnapshot() {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            byte[] entry = "12345678 a listener's hash".getBytes(StandardCharsets.US_ASCII);
            group.node(group.leader()).replica().propose(entry).join();
            group.assertNothingLost();
            String cutOff = strandAnEntry(group);
            group.node(cutOff).replica().snapshotSoon();
            group.await("the first snapshot", () -> group.status(cutOff).snapshotIndex() >= 0);
            group.stopAll();
            assertThat(group.logHolds(cutOff, "listener")).isTrue();

            group.network.heal();
            group.startAll().assertNothingLost();
            group.await("the entry to be erased", () -> !group.logHolds(cutOff, "listener"));
            group.await("the mark to go", () -> group.files(cutOff, "erasing").isEmpty());
            group.assertNothingLost();
        }
    }

    @Test
    void aRoutineSnapshotSaysSoIfAnErasureIsAskedForDuringItsCapture() throws Exception {
        try (var group = new TestGroup(Rig.ratis(root), "a").startAll()) {
            var node = group.node(group.leader());
            var erasureOfFirst = new CompletableFuture<Long>();
            var captures = new AtomicInteger();
            node.machine().beforeCapture = () -> {
                if (captures.incrementAndGet() == 1) {
                    node.replica().snapshotSoon();
                    return;
                }
                try {
                    Path label = group.files("a", SnapshotLabel.NAME).getFirst();
                    erasureOfFirst.complete(
                            SnapshotLabel.readFrom(label.getParent()).erasureIndex());
                } catch (IOException e) {
                    erasureOfFirst.completeExceptionally(e);
                }
            };
            group.await("a second snapshot", () -> group.tryWrite(16 * 1024) && erasureOfFirst.isDone());
            assertThat(erasureOfFirst.get()).isNotNegative();
        }
    }

    @Test
    void aReplicaThatWasLoadingErasesOnceItHasCaughtUp() {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            String loading = group.others(group.leader()).getFirst();
            group.assertNothingLost();
            group.restartWithoutLoading(loading);
            byte[] entry = "12345678 a listener's hash".getBytes(StandardCharsets.US_ASCII);
            group.node(group.leader()).replica().propose(entry).join();
            group.await("the entry to be logged", () -> group.logHolds(loading, "listener"));

            for (String node : group.members()) {
                group.node(node).replica().snapshotSoon();
            }
            group.allowLoad(loading);
            // Later entries share its segment, so deleting whole segments would not do.
            group.await(
                    "the entry to be erased",
                    () -> group.tryWrite(TestGroup.SMALL) && !group.logHolds(loading, "listener"));

            group.assertNothingLost();
        }
    }

    /** Cuts off a leader whose log ends in an entry that it cannot commit, so that no snapshot covers its last segment. */
    private static String strandAnEntry(TestGroup group) {
        while (true) {
            String leader = group.leader();
            group.network.isolate(leader);
            var proposal = group.node(leader).replica().propose(NumberList.entry(-1, SMALL));
            group.await("the leader to give up", proposal::isDone);
            if (group.status(leader).lastIndex() > group.status(leader).appliedIndex()) {
                return leader;
            }
            group.network.heal();
        }
    }
}
