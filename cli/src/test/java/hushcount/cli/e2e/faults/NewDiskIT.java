package hushcount.cli.e2e.faults;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.e2e.Drill;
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

            drill.restart(List.of(founder), NewDiskIT::makeUnused);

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
    void aFirstNodeWithANewFolderTakesNoEventsWhileNobodyReachesIt() throws IOException {
        try (Drill drill = new Drill(work, 1, Drill.EXACT, START)) {
            drill.addNodes(2);
            drill.playUntilSettled(3);
            LocalNode founder = drill.node("n1");
            drill.running().forEach(LocalNode::kill);

            drill.restart(List.of(founder), NewDiskIT::makeUnused);
            drill.awaitWithheld("an earlier cluster");
            drill.assertHonoursNoToken();

            drill.node("n2").start();
            drill.node("n3").start();
            drill.await("the founder to be found", () -> !founder.isAlive());
            drill.restart(List.of(founder), node -> {
                makeUnused(node);
                Files.delete(node.directory().root().resolve("superseded"));
            });
            drill.playUntilSettled(3);
            drill.assertUnchanged();
        }
    }

    @Test
    void anOldFolderFindsTheClusterAfterAllItsPeersWereReplaced() throws IOException {
        try (Drill drill = new Drill(work, 2, Drill.EXACT, START)) {
            drill.addNodes(1);
            drill.playUntilSettled(3);
            LocalNode old = drill.node("n1");
            byte[] roster = Files.readAllBytes(old.directory().roster());
            drill.addNodes(2);
            drill.run("admin", "drain", "n2").ok();
            drill.run("admin", "drain", "n3").ok();
            drill.playUntilSettled(3);
            drill.node("n2").kill();
            drill.node("n3").kill();

            drill.restart(List.of(old), node -> Files.write(node.directory().roster(), roster));

            drill.cluster.awaitReady(old);
            drill.playUntilSettled(3);
        }
    }

    private static void makeUnused(LocalNode node) throws IOException {
        node.wipe();
        Files.delete(node.directory().roster());
        Files.delete(node.directory().witness());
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
