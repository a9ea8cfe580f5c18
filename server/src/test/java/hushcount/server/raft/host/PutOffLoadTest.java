package hushcount.server.raft.host;

import static hushcount.server.raft.host.TestGroup.LARGE;
import static hushcount.server.raft.host.TestGroup.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A replica whose machine puts off its load, as a ledger does that lacks the memory for a day of an older format. */
public class PutOffLoadTest extends RaftContract {
    @Test
    void hasNoStateButStillMakesAMajority() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String waiting = group.leader();
            group.restartWithoutLoading(waiting);
            group.stop(group.others(group.leader()).stream()
                    .filter(node -> !node.equals(waiting))
                    .findFirst()
                    .orElseThrow());
            group.write(5, SMALL);
            assertThat(group.node(waiting).machine().numbers()).isEmpty();
            assertThat(group.node(waiting).replica().propose(NumberList.entry(-1, SMALL)))
                    .isCompletedExceptionally();

            group.allowLoad(waiting);
            group.assertNothingLost();
        }
    }

    @Test
    void passesOnEntriesThatOnlyItHasLeftAndThenTheLead() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String leader = group.leader();
            String waiting = group.others(leader).getFirst();
            String behind = group.others(leader).getLast();
            group.restartWithoutLoading(waiting);
            group.network.isolate(behind);
            // Enough that the one behind must copy a snapshot from the one that wrote none.
            group.write(60, LARGE);
            group.stop(leader);
            group.network.heal();

            assertThat(group.leader()).isEqualTo(behind);
            assertThat(group.node(waiting).machine().numbers()).isEmpty();
            group.allowLoad(waiting);
            group.assertNothingLost();
        }
    }

    @Test
    void shortensItsLogWithTheLeadersSnapshotsAndCanBeTheOnlySurvivor() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String leader = group.leader();
            String waiting = group.others(leader).getFirst();
            group.restartWithoutLoading(waiting);
            group.stop(group.others(leader).getLast());
            group.write(60, LARGE);
            group.await("a copied snapshot", () -> group.status(waiting).snapshotIndex() > 20);
            group.write(3, SMALL);

            group.stopAll();
            group.start(waiting).replica().continueAlone().join();
            group.announce(waiting);
            group.assertNothingLost();
        }
    }
}
