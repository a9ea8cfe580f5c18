package hushcount.server.raft.host;

import hushcount.server.peer.Peers;
import hushcount.server.raft.Replica;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InheritedChangeTest {
    @Test
    void aLeaderThatFinishedAnothersMoveCanTakeTheLeaverBack(@TempDir Path root) {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.mayStartEmpty = false;
            String first = group.leader();
            String staying = group.others(first).getFirst();
            String leaving = group.others(first).getLast();
            List<String> target = List.of(first, staying, "d");
            Replica leader = group.node(first).replica();
            // The others get the entry with both sets of members, but not the one that ends the move.
            group.network.dropCalls((lane, to) -> lane == Peers.Lane.REPLICATION
                    && (to.equals(leaving) || !leader.status().members().contains(leaving)));
            group.start("d");
            group.await("the last step of the move", () -> {
                leader.changeMembers(target);
                return !leader.status().members().contains(leaving);
            });
            group.stop(first);
            group.network.heal();
            group.write(1, TestGroup.SMALL);
            group.announce(first, staying, "d");

            group.changeMembers(staying, "d", leaving);

            group.assertNothingLost();
        }
    }
}
