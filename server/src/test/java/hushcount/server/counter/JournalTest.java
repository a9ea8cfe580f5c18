package hushcount.server.counter;

import static hushcount.server.counter.CounterCluster.DAY;
import static hushcount.server.counter.CounterCluster.MIDNIGHT;
import static hushcount.server.counter.CounterCluster.SHARDS;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.fixtures.Eventually;
import hushcount.privacy.Parameters;
import hushcount.server.counter.file.DayLog;
import hushcount.server.counter.journal.Journal;
import hushcount.server.store.DiskGuard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JournalTest {
    private static final String NODE = "n1";

    @TempDir
    Path root;

    @ParameterizedTest(name = "minute {0} of the day")
    @ValueSource(ints = {0, 1, 12, 1439})
    void aPublishedMinuteOutlivesACrashBeforeItsCheckpointsAndTheLossOfItsRows(int ofDay) throws IOException {
        try (var cluster = new CounterCluster(root, 7, Parameters.DEFAULT, MIDNIGHT, NODE)) {
            int minute = MIDNIGHT + ofDay;
            Path journal = crashBeforeCheckpointsOf(minute, cluster);
            cluster.ledgers.trimThrough(minute);

            cluster.start(NODE);
            cluster.playThrough(minute + 1);
            cluster.awaitWhole();
            new Expect(cluster, DAY).everySeries();
            new Expect(cluster, DAY).newest();
            Eventually.await("the journal's end", () -> Files.notExists(journal));
        }
    }

    @ParameterizedTest(name = "{0} bytes")
    @ValueSource(ints = {0, 100})
    void aDaysFirstMinuteReplacesALogThatACrashLeftWithoutACheckpoint(int tornBytes) throws IOException {
        try (var cluster = new CounterCluster(root, 7, Parameters.DEFAULT, MIDNIGHT, NODE)) {
            crashBeforeCheckpointsOf(MIDNIGHT, cluster);
            Files.createDirectories(cluster.file(NODE, 0, DAY, "log").getParent());
            Files.write(cluster.file(NODE, 0, DAY, "log"), new byte[tornBytes]);
            cluster.ledgers.trimThrough(MIDNIGHT);

            cluster.start(NODE);
            cluster.playThrough(MIDNIGHT + 1);
            cluster.awaitWhole();
            new Expect(cluster, DAY).everySeries();
        }
    }

    @Test
    void aLogReadsItsFirstCheckpointFromTheNewFileAndNotFromTheOneSetAside() throws IOException {
        try (var cluster = new CounterCluster(root, 7, Parameters.DEFAULT, MIDNIGHT, NODE);
                var journal = new Journal(
                        Environment.SYSTEM,
                        crashBeforeCheckpointsOf(MIDNIGHT, cluster).getParent(),
                        DiskGuard.none(),
                        0);
                var log = new DayLog(cluster.file(NODE, 0, DAY, "log"))) {
            Files.createDirectories(cluster.file(NODE, 0, DAY, "log").getParent());
            Path torn = Files.write(cluster.file(NODE, 0, DAY, "log"), new byte[100]);
            journal.follow(MIDNIGHT + 1);
            log.recover();
            Files.move(torn, root.resolve("aside"));

            var contents = log.append(journal.checkpointAfter(0, DAY, null).orElseThrow());
            assertThat(contents.commit().lastSinceEpoch()).isEqualTo(MIDNIGHT);
        }
    }

    @ParameterizedTest(name = "cut short: {0}")
    @ValueSource(booleans = {true, false})
    void theMinuteOfATornJournalIsCountedAgain(boolean cutShort) throws IOException {
        try (var cluster = new CounterCluster(root, 7, Parameters.DEFAULT, MIDNIGHT, NODE)) {
            Path journal = crashBeforeCheckpointsOf(MIDNIGHT + 1, cluster);
            byte[] bytes = Files.readAllBytes(journal);
            bytes[bytes.length / 2] ^= 1;
            Files.write(journal, Arrays.copyOf(bytes, cutShort ? bytes.length / 2 : bytes.length));

            cluster.start(NODE);
            cluster.awaitWhole();
            new Expect(cluster, DAY).everySeries();
            new Expect(cluster, DAY).newest();
        }
    }

    @Test
    void aJournalContinuesNoLogButItsOwn() throws IOException {
        try (var own = new CounterCluster(root.resolve("own"), 7, Parameters.DEFAULT, MIDNIGHT, NODE);
                var other = new CounterCluster(root.resolve("other"), 8, Parameters.DEFAULT, MIDNIGHT, NODE);
                var journal = new Journal(
                        Environment.SYSTEM,
                        crashBeforeCheckpointsOf(MIDNIGHT + 1, own).getParent(),
                        DiskGuard.none(),
                        0)) {
            crashBeforeCheckpointsOf(MIDNIGHT + 1, other);
            journal.follow(MIDNIGHT + 2);
            assertThat(continues(journal, own)).isTrue();
            assertThat(continues(journal, other)).isFalse();
        }
    }

    private static boolean continues(Journal journal, CounterCluster cluster) throws IOException {
        try (DayLog log = new DayLog(cluster.file(NODE, 0, DAY, "log"))) {
            log.recover();
            return journal.checkpointAfter(0, DAY, log.contents()).isPresent();
        }
    }

    /** Publishes the minute, and leaves the node stopped, with its files as they were just after the journal's sync. */
    private static Path crashBeforeCheckpointsOf(int minute, CounterCluster cluster) throws IOException {
        if (minute > MIDNIGHT) {
            cluster.playThrough(minute - 1);
            cluster.awaitWhole();
        }
        cluster.stop(NODE);
        Map<Path, byte[]> logs = new HashMap<>();
        for (int shard = 0; shard < SHARDS; shard++) {
            Path log = cluster.file(NODE, shard, DAY, "log");
            logs.put(log, minute > MIDNIGHT ? Files.readAllBytes(log) : null);
        }

        cluster.leastJournalBytes = 0;
        cluster.start(NODE);
        cluster.play(400);
        Path journal = cluster.directory(NODE).resolve("journal/" + minute);
        Eventually.await("the journal", () -> Files.exists(journal));
        Path kept = Files.createLink(cluster.directory(NODE).resolve("kept"), journal);
        cluster.playThrough(minute);
        cluster.awaitWhole();
        cluster.stop(NODE);

        for (var log : logs.entrySet()) {
            Files.deleteIfExists(Path.of(log.getKey().toString().replace(".log", ".archive")));
            Files.deleteIfExists(log.getKey());
            if (log.getValue() != null) {
                Files.write(log.getKey(), log.getValue());
            }
        }
        return Files.move(kept, journal, REPLACE_EXISTING);
    }
}
