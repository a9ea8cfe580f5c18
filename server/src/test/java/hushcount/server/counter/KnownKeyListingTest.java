package hushcount.server.counter;

import static hushcount.server.counter.CounterCluster.DAY;
import static hushcount.server.counter.CounterCluster.MIDNIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.server.catalogue.KnownKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownKeyListingTest {
    private static final int NEXT = DAY + 1;
    private static final int START = MIDNIGHT + 1440;

    /** Keys below 300 are played. Some come twice, and the thresholds are so low that noise alone lists many. */
    private static final List<KnownKey> KNOWN = Stream.concat(
                    IntStream.range(0, 1200).mapToObj(i -> new KnownKey(Reference.key(2 * i), 2 + i % 3)),
                    IntStream.range(0, 50).mapToObj(i -> new KnownKey(Reference.key(6 * i), 1.5f)))
            .toList();

    @TempDir
    Path root;

    @Test
    void aKnownKeyIsListedByItsPublishedCountAlonePlayedOrNotThroughARestartAndFromTheArchive() throws IOException {
        try (var cluster = new CounterCluster(root, 1, Parameters.DEFAULT, START - 2, "n1")) {
            cluster.plan(NEXT, KNOWN);
            cluster.deliverKnownKeys("n1", NEXT);
            cluster.playThrough(START - 1);
            IntStream.of(5, 31, 32, 70, 110).forEach(minute -> cluster.playThrough(START + minute));
            cluster.awaitWhole();
            cluster.stop("n1");
            cluster.start("n1");
            IntStream.of(127, 200, 255).forEach(minute -> cluster.playThrough(START + minute));
            new Expect(cluster, NEXT).newest();
            new Expect(cluster, NEXT).everySeries();
            assertThat(IntStream.range(300, 2400))
                    .as("keys that nobody played")
                    .anyMatch(i -> cluster.reference(NEXT).firstListed(Reference.key(i)) < 255);

            cluster.playThrough(START + 1441);
            Eventually.await(
                    "the day is archived",
                    () -> IntStream.range(0, CounterCluster.SHARDS)
                            .allMatch(shard -> Files.exists(cluster.file("n1", shard, NEXT, "archive"))));
            new Expect(cluster, NEXT).newest();
            new Expect(cluster, NEXT).lookUps(START + 30, START + 31, START + 700, START + 1439);
        }
    }

    @Test
    void aKnownKeyOfARollupThatThePlanLacksIsPassedOver() throws IOException {
        try (var cluster = new CounterCluster(root, 1, Parameters.DEFAULT, START - 2, "n1")) {
            cluster.plan(NEXT, KNOWN, new KnownKey(KeyCodec.encode(1, List.of("Ada")), 2));
            cluster.deliverKnownKeys("n1", NEXT);
            cluster.playThrough(START - 1);
            cluster.playThrough(START + 31);

            new Expect(cluster, NEXT).newest();
        }
    }

    @Test
    void aCopyWithoutTheFileWaitsAtTheFirstTestAndThenAgrees() throws IOException {
        try (var cluster = new CounterCluster(root, 2, Parameters.DEFAULT, START - 2, "n1", "n2", "n3")) {
            cluster.plan(NEXT, KNOWN);
            cluster.deliverKnownKeys("n1", NEXT);
            cluster.deliverKnownKeys("n2", NEXT);
            cluster.playThrough(START - 1);
            cluster.playThrough(START + 70);
            Eventually.await(
                    "it has saved the minutes before the test",
                    () -> cluster.service("n3").report().stream().allMatch(copy -> copy.durableMinute() == START + 30));

            cluster.deliverKnownKeys("n3", NEXT);
            cluster.awaitWhole();
            cluster.stopAllBut("n3");
            new Expect(cluster, NEXT).everySeries();
        }
    }

    @Test
    void aCopyThatNeverGetsTheFileTakesTheFinishedDayFromItsPeers() throws IOException {
        try (var cluster = new CounterCluster(root, 3, Parameters.DEFAULT, START - 2, "n1", "n2", "n3")) {
            cluster.plan(NEXT, KNOWN);
            cluster.deliverKnownKeys("n1", NEXT);
            cluster.deliverKnownKeys("n2", NEXT);
            cluster.playThrough(START - 1);
            cluster.playThrough(START + 1445);
            cluster.declareDurable();
            cluster.awaitWhole();
            cluster.stopAllBut("n3");
            new Expect(cluster, NEXT).newest();
        }
    }
}
