package hushcount.server.raft.run;

import static hushcount.server.raft.host.TestGroup.LARGE;

import hushcount.env.Urgency;
import hushcount.server.peer.Peers;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.raft.host.NumberList;
import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a busy node only urgent work gets done, so the work that a group without a leader waits for must be urgent. */
class BacklogTest {
    private final CompletableFuture<Void> mayGoOn = new CompletableFuture<>();
    private TestGroup group;

    @BeforeEach
    void start(@TempDir Path root) {
        group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll();
        group.write(24, LARGE);
        for (String node : group.members()) {
            group.await("a snapshot", () -> group.status(node).snapshotIndex() > 0);
        }
        group.assertNothingLost();
    }

    @AfterEach
    void stop() {
        mayGoOn.complete(null);
        group.close();
    }

    @Test
    void aLoadBecomesUrgentOnceTheLastDecidingCopyIsGone() {
        group.restartWithoutLoading("c");
        NumberList loading = restartSlowly("b");
        awaitUrgency(loading, Urgency.BULK);

        group.stop("a");

        awaitUrgency(loading, Urgency.VERDICT);
        mayGoOn.complete(null);
        group.allowLoad("c");
        group.assertNothingLost();
    }

    @Test
    void thePreferredLeadersLoadCanWaitWhileAnotherLeads() {
        awaitUrgency(restartSlowly("a"), Urgency.BULK);
    }

    @Test
    void ofTwoLoadsTheMuchShorterIsUrgent() {
        group.restartWithoutLoading("c");
        NumberList preferred = restartSlowly("a");
        // Without c, every commit needs a's log.
        group.network.dropCalls((lane, to) -> lane == Peers.Lane.REPLICATION && to.equals("c"));
        // The first load cannot take up the snapshots that cover these, since it never ends.
        group.write(100, LARGE);
        // Snapshots can lag far behind the log, and b's load is the shorter only if its own is new.
        long written = group.status(group.leader()).lastIndex();
        group.await("a snapshot of all that", () -> {
            group.node("b").replica().snapshotSoon();
            return group.status("b").snapshotIndex() >= written;
        });
        group.network.heal();
        group.await("c to catch up", () -> group.status("c").lastIndex() >= written && group.isOpen("c"));
        NumberList shorter = restartSlowly("b");

        awaitUrgency(shorter, Urgency.VERDICT);
        awaitUrgency(preferred, Urgency.BULK);
    }

    private NumberList restartSlowly(String node) {
        group.stop(node);
        var machine = new NumberList();
        machine.mayRestore = mayGoOn;
        group.start(node, machine);
        group.awaitRole(node, ReplicaStatus.Role.LOADING);
        return machine;
    }

    private void awaitUrgency(NumberList machine, Urgency urgency) {
        group.await("the load to be " + urgency, () -> {
            Thread thread = machine.restoring;
            return thread != null && thread.getPriority() == urgency.priority();
        });
    }
}
