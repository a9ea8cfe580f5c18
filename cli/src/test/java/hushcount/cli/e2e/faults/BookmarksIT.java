package hushcount.cli.e2e.faults;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.e2e.Cli;
import hushcount.cli.e2e.Drill;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.ingest.Bookmarks;
import hushcount.server.ingest.Bookmarks.Place;
import hushcount.server.ingest.Bookmarks.Places;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** How far a connector has read outlasts the nodes that were told. */
@Lengthy
class BookmarksIT {
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");
    private static final Places SAVED = new Places(List.of(new Place("plays", 0, "topic", 1200)));

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void theyMoveWithTheController() throws IOException {
        try (Drill drill = new Drill(work, 3, Drill.EXACT, START)) {
            drill.api(Role.INGEST).query(Bookmarks.HTTP_PATH, SAVED).require();
            List<LocalNode> old = drill.running();

            drill.addNodes(3);
            drill.playUntilSettled(6);
            drill.run("admin", "drain", "n1", "n2", "n3").ok();
            Api operator = drill.cluster.api(drill.node("n4"), Role.OPERATOR);
            Eventually.await(
                    "the old nodes to leave",
                    Cli.PATIENCE,
                    () -> operator.removedNodes().size() == old.size());
            old.forEach(LocalNode::kill);

            assertThat(bookmarksOf(drill)).isEqualTo(SAVED);
        }
    }

    @Test
    void aRestoreBringsThemBack() throws IOException {
        try (Drill drill = new Drill(work, 1, Drill.EXACT, START)) {
            drill.api(Role.INGEST).query(Bookmarks.HTTP_PATH, SAVED).require();
            drill.run("admin", "backup", "backups").ok();
            drill.restartAll(node -> Files.delete(node.directory().data().resolve("ingest/bookmarks")));
            drill.cluster.awaitReady();
            assertThat(bookmarksOf(drill).places()).isEmpty();

            drill.run("admin", "restore", "backups").ok();

            assertThat(bookmarksOf(drill)).isEqualTo(SAVED);
        }
    }

    private static Places bookmarksOf(Drill drill) {
        return Json.MAPPER.treeToValue(
                drill.api(Role.INGEST)
                        .read(Bookmarks.HTTP_PATH + "?reader=plays")
                        .require(),
                Places.class);
    }
}
