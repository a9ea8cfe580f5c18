package hushcount.server.raft;

import static hushcount.server.raft.TestGroup.SMALL;

import hushcount.fixtures.Lengthy;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** One member stops answering while another is down, which then returns with an old image of its disk. */
@Lengthy
@Execution(ExecutionMode.CONCURRENT)
class FaultDuringRestartTest {
    @TempDir
    Path root;

    static Stream<Arguments> cases() {
        return Stream.of(true, false).flatMap(leads -> Stream.of(true, false).map(disk -> Arguments.of(leads, disk)));
    }

    @ParameterizedTest(name = "the victim leads: {0}; its disk fails, and not its port: {1}")
    @MethodSource("cases")
    void theOtherTwoGoOnAndLoseNothing(boolean victimLeads, boolean diskFails) throws IOException {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            group.assertNothingLost();
            group.mayStartEmpty = false;
            group.stop("a");
            group.backUp("a");
            group.start("a");
            group.assertNothingLost();
            group.stop("a");
            group.rollBack("a");
            group.assertNothingLost();
            String victim = group.leader().equals("b") == victimLeads ? "b" : "c";

            // Every start must first delete this draft.
            Path draft = group.files(victim, "raft-meta").getFirst().resolveSibling("segment.tmp");
            if (diskFails) {
                Files.createDirectories(draft.resolve("obstacle"));
                group.node(victim).machine().failNextApply.set(true);
                group.await("the failure", () -> {
                    var _ = group.tryWrite(SMALL);
                    return group.status(victim).role() == ReplicaStatus.Role.STOPPED;
                });
            } else {
                group.network.dropCalls((_, to) -> to.equals(victim));
            }
            group.start("a");
            group.awaitOpen("a");
            group.write(3, SMALL);

            Directories.deleteTree(draft);
            group.network.heal();
            group.assertNothingLost();
        }
    }
}
