package hushcount.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica starts while reads of its sound files fail. */
class FailedReadsTest {
    private static final String KEPT = "the last copy is kept";

    @TempDir
    Path root;

    @Test
    void aStartWaitsWhileTheDiskFailsEveryRead() throws IOException {
        assertOnlyCopyOutlasts(List.of("log_.*", "raft-meta", "intact-.*"));
    }

    @Test
    @KnownBug(ids = "L71", shownBy = KEPT)
    void aStartKeepsTheOnlyCopyWhileOnlyItsLogFailsToRead() throws IOException {
        assertOnlyCopyOutlasts(List.of("log_.*"));
    }

    private void assertOnlyCopyOutlasts(List<String> names) throws IOException {
        try (var group = new TestGroup(Rig.ratis(root), "a").startAll()) {
            group.write(10, TestGroup.SMALL);
            group.stopAll();
            var reads = new FailedReads(root);
            for (String name : names) {
                for (Path file : group.files("a", name)) {
                    reads.strike(file);
                }
            }

            group.startAll();
            group.await("a recovery", () -> !group.status("a").problem().equals("starting"));

            assertThat(Directories.list(group.disk("a").resolve(group.id + "/damaged")))
                    .as(KEPT)
                    .isEmpty();
            group.stopAll();
            reads.end();
            group.startAll().assertNothingLost();
        }
    }
}
