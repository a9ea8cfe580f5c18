package hushcount.server.raft.gate;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoneSurvivorTest {
    @Test
    void theMembersThatWereWrittenOffDoNotTakeItBack(@TempDir Path root) throws Exception {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.network.isolate("c");
            TestGroup.Node survivor = group.node("c");
            survivor.host().open(group.id, List.of("c"), false, survivor.machine());
            survivor.replica().continueAlone().join();
            group.await(
                    "c to lead alone",
                    () -> group.status("c").members().equals(List.of("c"))
                            && survivor.replica().isLeader());
            long survivorsTerm = group.status("c").term();

            group.network.heal();

            group.watch(() -> assertThat(group.status("a").term())
                    .as("the term of the old group")
                    .isLessThan(survivorsTerm));
            group.await("c to lead", () -> survivor.replica().isLeader());
        }
    }
}
