package hushcount.server.counter;

import static hushcount.server.counter.CounterCluster.DAY;
import static hushcount.server.counter.CounterCluster.MIDNIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.privacy.Parameters;
import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.counter.copy.DayOrigins;
import hushcount.server.peer.Peers;
import hushcount.server.view.Placement;
import hushcount.server.view.Publication;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every shard has moved to n3, and the controller goes back to a time when n1 and n2 had them. */
class HandoverTest {
    private static final Placement EARLIER = Placement.on(List.of("n1", "n2"));

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMoveThatTheControllerForgotLosesNoPublishedDay(boolean restarts) {
        try (var cluster = withTwoDaysOnN3()) {
            if (restarts) {
                cluster.stop("n3");
            }
            cluster.rollBackTo(EARLIER);
            if (restarts) {
                cluster.start("n3");
            }
            Eventually.await(
                    "n3 has closed its copies",
                    () -> cluster.service("n3").report().isEmpty());
            cluster.start("n1");
            Eventually.await("n1 has both days", () -> has(cluster, "n1", DAY) && has(cluster, "n1", DAY + 1));
            assertThat(has(cluster, "n3", DAY)).as("while n2 lacks it").isTrue();

            cluster.start("n2");
            Eventually.await("n3 has deleted its copies", () -> hasNothing(cluster, "n3"));
            assertThat(has(cluster, "n2", DAY) && has(cluster, "n2", DAY + 1)).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardThatWasGivenUpIsHandedOverBeforeItIsDeleted(boolean restarts) {
        try (var cluster = withTwoDaysOnN3()) {
            cluster.giveUp(DAY, 2);
            assertThat(cluster.service("n3").report())
                    .map(CounterCopy::holdsGivenUpDay)
                    .containsExactly(false, false, true, false);
            if (restarts) {
                cluster.stop("n3");
            }
            cluster.place(Placement.on(List.of("n1")));
            if (restarts) {
                cluster.start("n3");
            }
            Eventually.await(
                    "n3 has closed its copies",
                    () -> cluster.service("n3").report().isEmpty());
            cluster.start("n1");
            Eventually.await("n3 has deleted its copies", () -> hasNothing(cluster, "n3"));
            assertThat(cluster.file("n1", 2, DAY, "archive")).exists();
        }
    }

    /** A drained node is shut out at once, and could not ask. */
    @Test
    void aMoveAfterTheRollbackDeletesWithoutAsking() {
        try (var cluster = withTwoDaysOnN3()) {
            cluster.rollBackTo(Placement.on(List.of("n3")));
            Eventually.await("the abandoned day is closed", () -> has(cluster, "n3", DAY + 1));
            cluster.stop("n3");
            cluster.start("n3");
            Eventually.await(
                    "n3 has followed that view",
                    () -> !cluster.service("n3").report().isEmpty());
            cluster.place(EARLIER);
            Eventually.await("n3 has deleted its copies", () -> hasNothing(cluster, "n3"));
        }
    }

    @ParameterizedTest
    @CsvSource({"1437, false", "1437, true", "1439, false", "1439, true"})
    void anEndThatWasCutOffReachesTheHoldersOnceItsNodeIsBack(int lastSaved, boolean hasMoved) {
        try (var cluster = new CounterCluster(root, 7, Parameters.DEFAULT, MIDNIGHT + 1435, "n1", "n2", "n3")) {
            cluster.playThrough(MIDNIGHT + lastSaved);
            cluster.awaitWhole();
            Publication saved = cluster.current().progress().published();
            cluster.stop("n1");
            cluster.playThrough(MIDNIGHT + lastSaved + 1);
            cluster.awaitWhole();
            Publication cutOff = cluster.current().progress().published();
            cluster.stop("n2");
            cluster.stop("n3");
            cluster.cutBackTo(saved);
            cluster.start("n1");
            if (hasMoved) {
                cluster.place(Placement.on(List.of("n1")));
            }

            cluster.start("n3");
            Peers leader = cluster.network.join("leader");
            Eventually.await(
                    "n1 has the end",
                    () -> IntStream.range(0, CounterCluster.SHARDS)
                            .allMatch(shard -> DayOrigins.areEnoughReaching(leader, List.of("n1"), shard, cutOff)
                                    .join()));
            Eventually.await(
                    "no drain waits any more",
                    () -> cluster.service("n3").report().stream().noneMatch(CounterCopy::holdsGivenUpDay));
        }
    }

    @Test
    void aNodeHoldsItsDrainUpUntilItHasPassedSuchAnEndOn() {
        try (var cluster = new CounterCluster(root, 7, Parameters.DEFAULT, MIDNIGHT + 1435, "n1", "n3")) {
            cluster.playThrough(MIDNIGHT + 1436);
            Publication saved = cluster.current().progress().published();
            cluster.playThrough(MIDNIGHT + 1437);
            cluster.awaitWhole();
            cluster.stop("n1");
            cluster.cutBackTo(saved);
            Eventually.await("n3 has closed the day", () -> has(cluster, "n3", DAY));
            assertThat(cluster.service("n3").report()).allMatch(CounterCopy::holdsGivenUpDay);
        }
    }

    private CounterCluster withTwoDaysOnN3() {
        var cluster = new CounterCluster(root, 7, Parameters.DEFAULT, MIDNIGHT + 1435, "n3");
        cluster.playThrough(MIDNIGHT + 1445);
        cluster.awaitWhole();
        Eventually.await("the archives", () -> has(cluster, "n3", DAY));
        return cluster;
    }

    private static boolean has(CounterCluster cluster, String node, int day) {
        return IntStream.range(0, CounterCluster.SHARDS)
                .allMatch(shard -> Files.exists(cluster.file(node, shard, day, "archive")));
    }

    private static boolean hasNothing(CounterCluster cluster, String node) {
        return IntStream.range(0, CounterCluster.SHARDS)
                .noneMatch(shard -> Files.exists(cluster.directory(node).resolve(Integer.toString(shard))));
    }
}
