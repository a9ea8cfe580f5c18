package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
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

    private void assertGoesOnAsBefore(String name) throws IOException {
        Path zip = StoredLedger.FOLDER.resolve(name + ".zip");
        StoredLedger stored;
        try (FileSystem files = FileSystems.newFileSystem(zip)) {
            stored = Json.read(Files.readAllBytes(files.getPath(StoredLedger.RECORD)), StoredLedger.class);
        }
        assertThat(stored.outcome().resent()).contains("u", "a");
        assertThat(stored.outcome().fresh()).contains("o", "a");

        assertThat(StoredLedger.resume(zip, work.resolve("cluster"), stored.sent(), stored.clock()))
                .usingRecursiveComparison()
                .isEqualTo(stored.outcome());
    }
}
