package hushcount.server.raft.run;

import static hushcount.server.raft.host.TestGroup.LARGE;
import static hushcount.server.raft.host.TestGroup.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.ReplicaStatus.Role;
import hushcount.server.raft.host.NumberList;
import hushcount.server.raft.host.RaftContract;
import hushcount.server.raft.host.TestGroup;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A replica whose state takes long to load. */
public class LoadingTest extends RaftContract {
    private final CompletableFuture<Void> mayRestore = new CompletableFuture<>();

    @Test
    void aRestartedReplicaMakesAMajorityBeforeItHasLoaded() {
        try (var group = withSnapshots();
                Finish _ = () -> mayRestore.complete(null)) {
            String restarted = restartSlowly(group);

            group.stop(third(group, restarted));
            group.write(5, SMALL);

            assertThat(group.status(restarted).role()).isEqualTo(Role.LOADING);
            assertThat(group.node(restarted).replica().propose(NumberList.entry(-1, SMALL)))
                    .isCompletedExceptionally();
            mayRestore.complete(null);
            group.assertNothingLost();
        }
    }

    @Test
    void aSecondFaultDoesNotWaitForALoad() {
        try (var group = withSnapshots();
                Finish _ = () -> mayRestore.complete(null)) {
            String restarted = restartSlowly(group);
            String last = third(group, restarted);

            group.stop(group.leader());

            assertThat(group.leader()).isEqualTo(last);
            group.write(1, SMALL);
            assertThat(group.status(restarted).role()).isEqualTo(Role.LOADING);
        }
    }

    @Test
    void aLoadingReplicaPassesOnEntriesThatOnlyItHasLeftAndThenTheLead() {
        try (var group = withSnapshots();
                Finish _ = () -> mayRestore.complete(null)) {
            String restarted = restartSlowly(group);
            String behind = third(group, restarted);
            group.network.isolate(behind);
            group.write(5, SMALL);

            group.stop(group.leader());
            group.network.heal();

            assertThat(group.leader()).isEqualTo(behind);
            group.write(1, SMALL);
            mayRestore.complete(null);
            group.assertNothingLost();
        }
    }

    @Test
    void aReplicaThatIsNeededForTheMajorityStaysInItWhileItLoads() {
        try (var group = withSnapshots();
                Finish _ = () -> mayRestore.complete(null)) {
            String waiting = group.others(group.leader()).getFirst();
            group.restartWithoutLoading(waiting);
            group.stop(third(group, waiting));
            group.node(waiting).machine().mayRestore = mayRestore;

            group.allowLoad(waiting);
            group.awaitRole(waiting, Role.LOADING);
            // Enough that it copies a later snapshot, in place of replaying all of them.
            group.write(60, LARGE);

            mayRestore.complete(null);
            group.assertNothingLost();
        }
    }

    private interface Finish extends AutoCloseable {
        @Override
        void close();
    }

    private TestGroup withSnapshots() {
        var group = new TestGroup(rig, "a", "b", "c").startAll();
        group.write(24, LARGE);
        for (String node : group.members()) {
            group.await("a snapshot", () -> group.status(node).snapshotIndex() > 0);
        }
        group.assertNothingLost();
        return group;
    }

    private String restartSlowly(TestGroup group) {
        String node = group.others(group.leader()).getFirst();
        group.stop(node);
        var machine = new NumberList();
        machine.mayRestore = mayRestore;
        group.start(node, machine);
        group.awaitRole(node, Role.LOADING);
        return node;
    }

    /** The member that neither leads nor is the given one. */
    private static String third(TestGroup group, String node) {
        return group.others(group.leader()).stream()
                .filter(other -> !other.equals(node))
                .findFirst()
                .orElseThrow();
    }
}
