package hushcount.cli.e2e.faults;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.e2e.Drill;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Lengthy;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovery had to go on without is readable again once the nodes that hold it are back. */
@Lengthy
class ReturningNodesIT {
    private static final Instant MIDNIGHT = Instant.parse("2026-03-06T00:00:00Z");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodesThatARollbackHasForgottenHandTheirDaysBack(boolean byHand) throws IOException {
        try (Drill drill = new Drill(work, 3, Drill.NOISY, MIDNIGHT.minus(ofMinutes(1)))) {
            drill.playMinute();
            drill.playMinute();
            List<LocalNode> first = drill.running();
            drill.restartAll(drill::saveFolder);
            drill.awaitSettled();
            LocalNode added = drill.join("add-node");
            drill.playUntilSettled(4);
            Path held = Directories.filesUnder(added.directory().data().resolve("counter")).stream()
                    .filter(file -> file.endsWith("2026-03-05.archive"))
                    .findFirst()
                    .orElseThrow();

            added.kill();
            drill.restart(first, node -> {
                drill.putFolderBack(node);
                Directories.deleteTree(
                        node.directory().data().resolve(added.directory().data().relativize(held.getParent())));
            });
            drill.awaitWithheld("");
            drill.pushClock(drill.now());
            added.start();
            drill.awaitStatus(
                    "the forgotten node", status -> status.problems().toString().contains("--id n4"));

            if (byHand) {
                assertThat(drill.run("admin", "add-node", added.address().authority(), "--id", "n4")
                                .ok())
                        .contains("a member again");
            }
            assertThat(drill.run("admin", "recover", "--confirm", "add-node,abandon-day,give-up-days")
                            .ok())
                    .containsSubsequence(
                            byHand ? "is withheld" : "the order add-node", "Counting resumes at 2026-03-07");
            drill.assertUnchanged(Instant.MIN, MIDNIGHT.minus(ofMinutes(1)));
        }
    }
}
