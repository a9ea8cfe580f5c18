package hushcount.server.raft.host;

import static hushcount.server.raft.host.TestGroup.LARGE;
import static hushcount.server.raft.host.TestGroup.TUNING;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.peer.Peers;
import hushcount.server.raft.Tuning;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Entries that outlive their snapshot, for a member that is away. */
class CatchUpTest {
    private TestGroup group;
    private String away;

    @BeforeEach
    void writeSeveralSnapshotsWithoutOneMember(@TempDir Path root) {
        group = new TestGroup(Rig.ratis(root), "a", "b", "c");
        group.tuning = new Tuning(TUNING.electionTimeout(), TUNING.leastLogBytes(), Duration.ofHours(1));
        group.startAll().assertNothingLost();
        away = group.others(group.leader()).getFirst();
        group.stop(away);
        byte[] entry = "12345678 a listener's hash".getBytes(StandardCharsets.US_ASCII);
        group.await(
                "the entry",
                () -> group.node(group.leader())
                        .replica()
                        .propose(entry)
                        .handle((answer, _) -> answer != null)
                        .join());
        for (int round = 0; round < 2; round++) {
            long before = group.status(group.leader()).lastIndex();
            group.write(25, LARGE);
            for (String node : group.running()) {
                group.await(
                        "a snapshot",
                        () -> group.tryWrite(LARGE) && group.status(node).snapshotIndex() > before);
            }
        }
        assertThat(group.running()).allMatch(node -> group.logHolds(node, "listener"));
    }

    @AfterEach
    void stop() {
        group.close();
    }

    @Test
    void aMemberThatReturnsIsSentOnlyEntries() {
        group.network.dropLane(Peers.Lane.FILES);
        group.start(away);
        group.assertNothingLost();
    }

    @Test
    void anErasureDoesNotWaitForIt() {
        group.running().forEach(node -> group.node(node).replica().snapshotSoon());
        group.running().forEach(node -> group.await("the erasure", () -> !group.logHolds(node, "listener")));
    }

    @Test
    void norDoesADiskThatIsShortOfRoom() {
        group.running().forEach(node -> group.node(node).replica().shortenLog());
        group.running().forEach(node -> group.await("the purge", () -> !group.logHolds(node, "listener")));
    }
}
