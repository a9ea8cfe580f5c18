package hushcount.server.raft.host;

import static hushcount.server.raft.host.StalledMove.NEWCOMER;

import hushcount.server.peer.Peers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewcomerStandsTest {
    /** The leader's disk lacks that entry, as it may after a power cut, so all the others wait behind their gates. */
    @Test
    void ifItAloneHasTheNewestEntryAfterARestartOfAll(@TempDir Path root) throws IOException {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            var move = StalledMove.in(group);
            move.sendJointEntryOnlyTo(Set.of(NEWCOMER));
            group.network.dropCalls((lane, to) -> lane == Peers.Lane.REPLICATION && !to.equals(NEWCOMER));
            group.awaitOpen(NEWCOMER);
            awaitSynced(group, move.leader(), group.status(NEWCOMER).lastIndex());
            long leadersLast = group.status(move.leader()).lastIndex();
            group.stop(move.leader());
            group.backUp(move.leader());
            group.start(move.leader());
            awaitSynced(group, NEWCOMER, leadersLast + 1);
            group.stopAll();
            group.rollBack(move.leader());
            group.network.heal();
            group.startAll().start(NEWCOMER);

            group.write(3, TestGroup.SMALL);

            move.finish();
        }
    }

    private static void awaitSynced(TestGroup group, String node, long index) {
        var replica = (RatisReplica) group.node(node).replica();
        group.await(
                node + " to sync entry " + index,
                () -> replica.supervisor()
                        .run()
                        .filter(run -> run.lastSynced().getIndex() >= index)
                        .isPresent());
    }
}
