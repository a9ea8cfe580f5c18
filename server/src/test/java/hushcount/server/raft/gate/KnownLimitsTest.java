package hushcount.server.raft.gate;

import static hushcount.server.raft.host.TestGroup.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.fixtures.KnownBug;
import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class KnownLimitsTest {
    private static final String KEPT = "the acknowledged entries";

    @TempDir
    Path root;

    @Test
    @KnownBug(ids = "L16", shownBy = KEPT)
    void oldImagesOfTwoWholeDisksLoseNothing() throws IOException {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.stopAll();
            group.backUp("a");
            group.backUp("b");
            group.startAll().assertNothingLost();
            group.stop("c");
            List<Long> acknowledged = writeAndStop(group);

            group.rollBack("a");
            group.rollBack("b");

            assertHolds(group.startAll(), acknowledged);
        }
    }

    @Test
    @KnownBug(ids = "L16", shownBy = KEPT)
    void theOriginalOfALoneMovedFolderLosesNothing() throws IOException {
        try (var group = new TestGroup(Rig.ratis(root), "a").startAll()) {
            group.assertNothingLost();
            group.stopAll();
            group.backUp("a");
            Files.move(group.disk("a"), group.disk("original"));
            group.putCopyBack("a");
            group.startAll().node("a").host().adoptCopies();
            List<Long> acknowledged = writeAndStop(group);

            group.wipe("a");
            Files.move(group.disk("original"), group.disk("a"));

            assertHolds(group.startAll(), acknowledged);
        }
    }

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

    private static List<Long> writeAndStop(TestGroup group) {
        group.write(3, SMALL);
        group.assertNothingLost();
        List<Long> acknowledged = group.node("a").machine().numbers();
        group.stopAll();
        return acknowledged;
    }

    private static void assertHolds(TestGroup group, List<Long> acknowledged) {
        group.write(1, SMALL);
        assertThat(group.node(group.leader()).machine().numbers()).as(KEPT).containsAll(acknowledged);
    }
}
