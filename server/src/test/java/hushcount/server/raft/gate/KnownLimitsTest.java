package hushcount.server.raft.gate;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.fixtures.KnownBug;
import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class KnownLimitsTest {
    @TempDir
    Path root;

    @Test
    @KnownBug(ids = "H37", shownBy = "a leader among the survivors")
    void aMajorityGoesOnAfterAPowerCutThatOneNodeDoesNotSurvive() {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.stopAll();
            group.start("a");
            group.start("b");

            assertThat(Eventually.holdsWithin(
                            TestGroup.TUNING.longMending(),
                            () -> group.currentLeader().isPresent()))
                    .as("a leader among the survivors")
                    .isTrue();
        }
    }
}
