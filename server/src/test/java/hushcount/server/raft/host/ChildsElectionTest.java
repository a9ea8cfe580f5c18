package hushcount.server.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChildsElectionTest extends RaftContract {
    /** No timer runs out in this test. The first tries find no other member. */
    @Test
    void theNodeThatLedAChildsParentIsElectedWithoutATimeOut() throws IOException {
        try (var group = new TestGroup(rig, "a", "b", "c")) {
            group.tuning = new Tuning(Duration.ofHours(1), TestGroup.TUNING.leastLogBytes(), Duration.ZERO);
            group.mayStartEmpty = false;
            group.neverTookPart.addAll(group.members());
            var parentsLeader = new NumberList();
            parentsLeader.succeedsLeader = true;
            seed(group, group.start("c", parentsLeader));
            group.await("the load", () -> !parentsLeader.numbers().isEmpty());
            seed(group, group.start("a"));

            assertThat(group.leader()).isEqualTo("c");
            assertThat(group.tryWrite(TestGroup.SMALL)).isTrue();
        }
    }

    private void seed(TestGroup group, TestGroup.Node node) throws IOException {
        Path prepared = Files.createDirectory(rig.root().resolve("prepared"));
        NumberList.write(prepared, List.of(-1L));
        node.host().seed(group.id, prepared);
    }
}
