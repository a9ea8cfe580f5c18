package hushcount.server.counter;

import static hushcount.fixtures.Eventually.await;
import static hushcount.server.counter.CounterCluster.DAY;
import static hushcount.server.counter.CounterCluster.MIDNIGHT;
import static hushcount.server.counter.CounterCluster.SHARDS;

import hushcount.privacy.Parameters;
import hushcount.server.store.Directories;
import hushcount.server.view.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Each test begins at 23:50 of a day, whose next has more counter shards. */
@Execution(ExecutionMode.CONCURRENT)
class NewShardsTest {
    private static final int EVENING = MIDNIGHT + 1430;
    private static final int LAST = MIDNIGHT + 1439;
    private static final int MORNING = MIDNIGHT + 1445;
    private static final List<String> NODES = List.of("n1", "n2", "n3");

    @TempDir
    Path root;

    private CounterCluster cluster;

    @BeforeEach
    void planMoreShards() {
        cluster = new CounterCluster(root, 7, Parameters.DEFAULT, EVENING - 20, "n1", "n2", "n3");
        cluster.playThrough(EVENING - 20);
        cluster.divide(DAY + 1, SHARDS + 5);
        cluster.playThrough(EVENING - 1);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theyWaitWithoutTroubleAndBeginAtMidnightWithTheLedgersOfThen() {
        cluster.trim();
        cluster.play(30);
        cluster.ledgers.seal(EVENING, 77);
        cluster.playThrough(LAST);
        cluster.playThrough(MORNING);
        cluster.awaitWhole();
        expectBothDays();
    }

    @Test
    void theyBeginFromAnArchiveWhenAllTheirFilesAreLost() throws IOException {
        cluster.playThrough(LAST);
        cluster.playThrough(MORNING);
        for (String node : NODES) {
            await("an archive", () -> Files.exists(cluster.file(node, 0, DAY, "archive")));
        }
        for (String node : NODES) {
            cluster.stop(node);
            Directories.deleteTree(cluster.directory(node).resolve(Integer.toString(SHARDS)));
        }
        NODES.forEach(cluster::start);
        cluster.playThrough(MORNING + 1);
        expectBothDays();
    }

    @Test
    void aLateCopyComesFromAPeerWhenTheDayBeforeIsLost() throws IOException {
        cluster.playThrough(LAST);
        cluster.playThrough(MORNING);
        cluster.trim();
        for (String node : NODES) {
            await("an archive", () -> !Files.exists(cluster.file(node, 0, DAY, "log")));
        }
        for (String node : NODES) {
            cluster.stop(node);
            Files.delete(cluster.file(node, 0, DAY, "archive"));
        }
        NODES.forEach(cluster::start);
        cluster.place(Placement.on(List.of("n3", "n4")));
        cluster.start("n4");
        cluster.playThrough(MORNING + 1);
        cluster.stopAllBut("n4");
        new Expect(cluster, DAY + 1).newest();
    }

    @Test
    void afterAnAbandonedDayTheyBeginWithTheNewLedgers() {
        cluster.abandonDay();
        cluster.playThrough(MORNING);
        cluster.awaitWhole();
        expectBothDays();
    }

    @Test
    void shardsThatARolledBackControllerHasForgottenAreDeleted() throws IOException {
        cluster.awaitWhole();
        Path forgotten = Files.createDirectories(cluster.directory("n1").resolve(Integer.toString(SHARDS)));
        cluster.divide(DAY + 1, SHARDS);
        cluster.playThrough(LAST);
        cluster.playThrough(MORNING);
        cluster.awaitWhole();
        await("the folder to go", () -> !Files.exists(forgotten));
        expectBothDays();
    }

    private void expectBothDays() {
        new Expect(cluster, DAY).everySeries();
        new Expect(cluster, DAY + 1).everySeries();
        new Expect(cluster, DAY + 1).newest();
    }
}
