package hushcount.server.shuffle.outbox;

import static hushcount.server.ledger.Fixtures.NOON;
import static hushcount.server.shuffle.outbox.SegmentMemory.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.server.store.Directories;
import hushcount.server.store.Manifest;
import hushcount.wire.Crc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An outbox that may keep full segments in memory, unsaved. */
class HeldRowsTest {
    private static final int CHUNKS_A_MINUTE = 30;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Cursor, Integer> checksums = new LinkedHashMap<>();

    @TempDir
    Path root;

    private Outbox outbox;

    @BeforeEach
    void holdOneMinute() throws IOException {
        outbox = new Outbox(Environment.SYSTEM, root.resolve("outbox"));
        outbox.restart(Cursor.first(1, NOON), null);
        outbox.holdUpTo(10L * SEGMENT_BYTES);
        appendMinute();
    }

    @AfterEach
    void close() throws IOException {
        outbox.close();
    }

    @Test
    void rowsThatAreTrimmedInTimeAreNeverWritten() throws IOException {
        for (int minute = NOON; minute < NOON + 3; minute++) {
            appendMinute();
            assertHoldsAllFrom(minute);
            assertThat(writtenBytes()).isZero();
            outbox.trimThrough(minute);
        }
    }

    @Test
    void aSnapshotHasAllRowsThatWereHeld() throws IOException {
        appendMinute();
        outbox.trimThrough(NOON);
        appendMinute();
        outbox.restart(end(), snapshot());
        assertHoldsAllFrom(NOON + 1);
    }

    @Test
    void rowsOutliveTheLossOfTheirMemory() throws IOException {
        outbox.holdUpTo(0);
        assertThat(outbox.bytesAwaitingTrim()).isZero();
        appendMinute();
        outbox.holdUpTo(0);
        assertThat(outbox.isOnDisk(Cursor.first(1, NOON))).isTrue();
        assertHoldsAllFrom(NOON);
    }

    @Test
    void theBestTimeForASnapshotIsJustAfterATrim() throws IOException {
        appendMinute();
        assertThat(outbox.bytesAwaitingTrim()).isGreaterThan(5L * SEGMENT_BYTES);
        outbox.trimThrough(NOON);
        appendMinute();
        assertThat(outbox.bytesAwaitingTrim()).isZero();
        var _ = snapshot();
        assertThat(outbox.bytesAwaitingTrim()).isZero();
        appendMinute();
        outbox.trimThrough(NOON);
        assertThat(outbox.bytesAwaitingTrim()).isBetween(2L * SEGMENT_BYTES, 4L * SEGMENT_BYTES);
    }

    private void appendMinute() throws IOException {
        byte[] key = new byte[1000];
        for (int left = CHUNKS_A_MINUTE; left > 0; left--) {
            RowSums sums = new RowSums();
            for (int row = 0; row < 1000; row++) {
                random.nextBytes(key);
                sums.add(random.nextLong(), key, 0, key.length);
            }
            int sealed = left == 1 ? end().openMinute() : end().sealedMinute();
            Chunk chunk = sums.cut(end(), 1, sealed, 0).getFirst();
            checksums.put(end(), Crc.of(chunk.body(), 0, chunk.body().length));
            outbox.append(chunk);
        }
    }

    /** Collects the chunks' own arrays first, so that reads go to the segments. */
    private void assertHoldsAllFrom(int minute) throws IOException {
        Environment.SYSTEM.collectGarbage();
        checksums.keySet().removeIf(from -> from.openMinute() < minute);
        assertThat(checksums).isNotEmpty();
        for (var chunk : checksums.entrySet()) {
            Outbox.Reading reading = outbox.read(chunk.getKey(), new int[] {0}, 1);
            SliceBytes slice = reading.shares().getFirst().slices().getFirst();
            assertThat(Crc.of(slice.array(), slice.offset(), slice.length())).isEqualTo(chunk.getValue());
        }
    }

    private Cursor end() {
        return Objects.requireNonNull(outbox.end());
    }

    private Path snapshot() throws IOException {
        Path snapshot = Files.createTempDirectory(root, "snapshot");
        outbox.linkInto(snapshot).vouch();
        Manifest.seal(snapshot);
        Manifest.verify(snapshot);
        return snapshot;
    }

    private long writtenBytes() throws IOException {
        return Directories.list(root.resolve("outbox")).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }
}
