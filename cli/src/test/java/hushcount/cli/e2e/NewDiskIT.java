package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Lengthy;
import hushcount.server.identity.Role;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Lengthy
class NewDiskIT {
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void theFirstNodeOfAClusterThatGrewFromOneRejoinsIt() throws IOException {
        try (Drill drill = new Drill(work, 1, Drill.EXACT, START)) {
            drill.addNodes(2);
            drill.playUntilSettled(3);
            LocalNode founder = drill.node("n1");

            drill.restart(List.of(founder), node -> {
                node.wipe();
                Files.delete(node.directory().roster());
                Files.delete(node.directory().witness());
            });

            drill.await(
                    "the founder to know the others",
                    () -> drill.cluster
                                    .api(founder, Role.OPERATOR)
                                    .status()
                                    .nodes()
                                    .size()
                            == 3);
            drill.playUntilSettled(3);
            drill.assertUnchanged();
        }
    }

    @Test
    void aNodeWhoseDataIsTakenFromUnderItExitsAndRefillsAtItsNextStart() throws IOException {
        try (Drill drill = new Drill(work, 3, Drill.EXACT, START)) {
            drill.playMinute();
            drill.awaitSettled();
            LocalNode node = drill.node("n2");

            for (Path part : Directories.list(node.directory().data())) {
                Files.move(part, work.resolve("gone-" + part.getFileName()));
            }

            drill.await("the node to exit", () -> !node.isAlive());
            assertThat(Drill.hasLogged(node, "was emptied while the node ran")).isTrue();
            node.start();
            drill.playUntilSettled(3);
            drill.assertUnchanged();
        }
    }
}
