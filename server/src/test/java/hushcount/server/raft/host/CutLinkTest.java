package hushcount.server.raft.host;

import static hushcount.server.raft.host.TestGroup.SMALL;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The link between a and b is cut, and the gates at both of its ends must hear from the other. */
class CutLinkTest {
    private TestGroup group;

    @BeforeEach
    void start(@TempDir Path root) {
        group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll();
        group.assertNothingLost();
        group.mayStartEmpty = false;
    }

    @AfterEach
    void stop() {
        group.close();
    }

    @Test
    void aGroupWhoseMembersAllRestartGoesOn() {
        group.stopAll();
        cutLink();

        group.startAll();

        group.members().forEach(group::awaitOpen);
        group.write(3, SMALL);
        group.network.heal();
        group.assertNothingLost();
    }

    @Test
    void anOldDiskWaitsForWhatOnlyTheFarEndHolds() throws IOException, InterruptedException {
        group.stop("b");
        group.backUp("b");
        group.start("b");
        group.assertNothingLost();
        group.stop("c");
        group.write(3, SMALL);
        group.stopAll();
        group.rollBack("b");
        cutLink();

        List.of("b", "c").forEach(group::start);
        group.assertNoLeader();
        group.start("a");

        group.write(3, SMALL);
        group.network.heal();
        group.assertNothingLost();
    }

    private void cutLink() {
        Set<String> ends = Set.of("a", "b");
        group.network.cut((from, to) -> ends.contains(from) && ends.contains(to));
    }
}
