package hushcount.server.raft.host;

import static hushcount.server.raft.host.TestGroup.LARGE;
import static hushcount.server.raft.host.TestGroup.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A replica that only stores. */
public class StoringTest extends RaftContract {
    @Test
    void givesUpItsLeadAndStateButStillMakesAMajority() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String storing = group.leader();
            group.unload(storing);
            group.stop(group.others(group.leader()).stream()
                    .filter(node -> !node.equals(storing))
                    .findFirst()
                    .orElseThrow());
            group.write(5, SMALL);
            assertThat(group.node(storing).machine().numbers()).isEmpty();
            assertThat(group.node(storing).replica().propose(NumberList.entry(-1, SMALL)))
                    .isCompletedExceptionally();

            group.setStoresOnly(storing, false);
            group.assertNothingLost();
        }
    }

    @Test
    void passesOnEntriesThatOnlyItHasLeftAndThenTheLead() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String leader = group.leader();
            String storing = group.others(leader).getFirst();
            String behind = group.others(leader).getLast();
            group.unload(storing);
            group.network.isolate(behind);
            // Enough that the one behind must copy a snapshot from the one that wrote none.
            group.write(60, LARGE);
            group.stop(leader);
            group.network.heal();

            assertThat(group.leader()).isEqualTo(behind);
            assertThat(group.node(storing).machine().numbers()).isEmpty();
            group.setStoresOnly(storing, false);
            group.assertNothingLost();
        }
    }

    @Test
    void shortensItsLogWithTheLeadersSnapshotsAndCanBeTheOnlySurvivor() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String leader = group.leader();
            String storing = group.others(leader).getFirst();
            group.unload(storing);
            group.stop(group.others(leader).getLast());
            group.write(60, LARGE);
            group.await("a copied snapshot", () -> group.status(storing).snapshotIndex() > 20);
            group.write(3, SMALL);

            group.stopAll();
            group.start(storing).replica().continueAlone().join();
            group.announce(storing);
            group.assertNothingLost();
        }
    }
}
