package hushcount.cli.e2e;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.e2e.StoredLedger.Batch;
import hushcount.cli.e2e.faults.DiskSearch;
import hushcount.cli.local.LocalCluster;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.identity.Role;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Ledgers that 3.0.0 left in each of its states must go on as 3.0.0 itself did: the same verdicts for resent and new events,
 * and the same exact counts. {@link StoredLedgerWriterIT} says what is in each folder. Never change or delete one.
 */
class StoredLedgersIT {
    @TempDir
    Path work;

    @ParameterizedTest
    @ValueSource(strings = {"open-day", "large-caps"})
    void aLoneNodeKeepsItsIdsAndCaps(String name) throws IOException {
        assertGoesOnAsBefore(name);
    }

    @Lengthy
    @ParameterizedTest
    @ValueSource(strings = {"mid-move", "shrunk", "folded"})
    void aClusterFinishesWhatItWasDoing(String name) throws IOException {
        try (Closeable _ = StoredCluster.reserveFixedPorts()) {
            assertGoesOnAsBefore(name);
        }
    }

    /** Each kill comes just as the clock has set a step off: the change of judge at midnight, and the erasure five minutes later. */
    @Lengthy
    @Test
    void theConversionSurvivesAKillAtEachStep() throws IOException {
        Path zip = StoredLedger.FOLDER.resolve("open-day.zip");
        StoredLedger stored = read(zip);
        Instant midnight = stored.clock().truncatedTo(ChronoUnit.DAYS).plus(ofDays(1));
        Instant lastMinute = midnight.minus(ofMinutes(1));
        List<Batch> evening = List.of(new Batch(100, 500, 500, lastMinute));
        List<Batch> morning = List.of(new Batch(101, 500, 500, midnight));
        Tally tally = new Tally();
        try (LocalCluster cluster =
                StoredCluster.unpack(zip, work.resolve("cluster")).start()) {
            cluster.api(Role.OPERATOR).admin(new AdminRequest.DeclareMoved());
            StoredLedger.send(cluster, tally, stored.sent());
            killAt(cluster, lastMinute);
            String ofEvening = StoredLedger.send(cluster, tally, evening);

            killAt(cluster, midnight);
            String ofMorning = StoredLedger.send(cluster, tally, morning);
            killAt(cluster, midnight.plus(ofMinutes(1)));
            assertResendIsKnown(cluster, tally, evening, ofEvening);
            assertThat(DiskSearch.findsListeners(
                            cluster.nodes(), evening.getFirst().plays()))
                    .isTrue();

            killAt(cluster, midnight.plus(ofMinutes(5)));
            assertResendIsKnown(cluster, tally, morning, ofMorning);
            assertThat(StoredLedger.send(cluster, new Tally(), evening))
                    .matches(ofEvening.replaceAll("[ou]", "l").replace('a', '.'));
            Eventually.await(
                    "erasure",
                    () -> !DiskSearch.findsListeners(
                            cluster.nodes(), evening.getFirst().plays()));
            StoredLedger.assertReleases(cluster, tally, lastMinute);
            StoredLedger.assertReleases(cluster, tally, midnight.plus(ofMinutes(4)));
        }
    }

    private static void killAt(LocalCluster cluster, Instant time) {
        cluster.setClock(time);
        cluster.nodes().getFirst().kill();
        cluster.nodes().getFirst().start();
        cluster.awaitReady();
        cluster.awaitPublished(time.minus(ofMinutes(1)));
    }

    /** Those that were capped may count now, under the next day's caps. */
    private static void assertResendIsKnown(LocalCluster cluster, Tally tally, List<Batch> batches, String first) {
        assertThat(StoredLedger.send(cluster, tally, batches))
                .contains("u")
                .matches(first.replace('o', 'u').replace('a', '.'));
    }

    private static StoredLedger read(Path zip) throws IOException {
        try (FileSystem files = FileSystems.newFileSystem(zip)) {
            return Json.read(Files.readAllBytes(files.getPath(StoredLedger.RECORD)), StoredLedger.class);
        }
    }

    private void assertGoesOnAsBefore(String name) throws IOException {
        Path zip = StoredLedger.FOLDER.resolve(name + ".zip");
        StoredLedger stored = read(zip);
        assertThat(stored.outcome().resent()).contains("u", "a");
        assertThat(stored.outcome().fresh()).contains("o", "a");

        assertThat(StoredLedger.resume(zip, work.resolve("cluster"), stored.sent(), stored.clock()))
                .usingRecursiveComparison()
                .isEqualTo(stored.outcome());
    }
}
