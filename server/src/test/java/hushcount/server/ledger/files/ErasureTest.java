package hushcount.server.ledger.files;

import static hushcount.server.ledger.files.History.TINY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.store.DayKeys;
import hushcount.server.store.Directories;
import hushcount.server.store.Manifest;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasureTest {
    private static final int DAY = 20_517;
    private static final History HISTORY = new History(4, 100, 900);
    private static final int ALL = HISTORY.size();

    @TempDir
    Path root;

    private ShardFiles files;
    private Path snapshot;

    @BeforeEach
    void keepTwoDays() throws IOException {
        files = ShardFiles.empty(Environment.SYSTEM, root.resolve("scratch"), HashRange.ALL, TINY);
        HISTORY.feed(files, DAY, 0, ALL);
        HISTORY.feed(files, DAY + 1, 0, 400);
        snapshot = Snapshots.take(files, root.resolve("snapshot"));
    }

    @AfterEach
    void close() {
        files.close();
    }

    @Test
    void noFileShowsAListenerOrAnId() throws IOException {
        Effects effects = HISTORY.between(0, ALL);
        for (Path file : Directories.filesUnder(root)) {
            String content = Files.readString(file, ISO_8859_1);
            for (int at : effects.stream().toArray()) {
                // The ends of ranges are in the manifest, and some listeners of the history lie on them.
                if (Long.bitCount(effects.listenerHash(at)) % 63 > 1 && effects.id(at) != 0) {

                    assertThat(content.contains(new String(effects.bytes(), at, 8, ISO_8859_1))
                                    || content.contains(new String(effects.bytes(), at + 8, 8, ISO_8859_1)))
                            .isFalse();
                }
            }
        }
    }

    @Test
    void erasingOverwritesTheKeyUnderEveryLinkAndKeepsTheSnapshotValid() throws IOException {
        String key = keyOf(DAY);
        assertThat(anyFileHolds(key)).isTrue();

        files.eraseBefore(DAY + 1);

        assertThat(anyFileHolds(key)).isFalse();
        assertThat(root.resolve("scratch/day-" + DAY)).doesNotExist();
        assertOnlyTheLaterDayIsLeft();
        Manifest.verify(snapshot);
        restart();
        assertOnlyTheLaterDayIsLeft();
    }

    @Test
    void aCopyThatCannotRunErasesWithoutReadingAnything() throws IOException {
        String key = keyOf(DAY);
        files.close();

        DayKeys.destroyBefore(root, DAY + 1);

        assertThat(anyFileHolds(key)).isFalse();
        restart();
        assertOnlyTheLaterDayIsLeft();
    }

    @Test
    void aReadingFromBeforeTheErasureSaysSoAndDoesNotReportDamage() throws IOException {
        try (Reading reading = files.reading()) {
            HashRange slot = reading.slots(DAY).getFirst().range();
            files.eraseBefore(DAY + 1);

            assertThatThrownBy(() -> reading.open(DAY, slot)).isInstanceOf(ErasedDayException.class);
            assertThatThrownBy(() -> reading.findIds(DAY, new IdQueries())).isInstanceOf(ErasedDayException.class);
        }
    }

    @Test
    void aCaptureFromBeforeTheErasureDoesNotBringTheDayBack() throws IOException {
        Capture capture = files.capture(HashRange.ALL);
        files.eraseBefore(DAY + 1);
        snapshot = Snapshots.finish(capture, root.resolve("later"));

        assertThat(snapshot.resolve("day-" + DAY)).doesNotExist();
        restart();
        assertOnlyTheLaterDayIsLeft();
    }

    @Test
    void aKeyIsDestroyedWhenItsLastLinkIsDiscardedAndNoSooner() throws IOException {
        String key = keyOf(DAY);
        files.close();
        try (FileChannel freedBlock = FileChannel.open(snapshot.resolve("day-" + DAY + "/key"))) {
            DayKeys.discard(root.resolve("scratch"));
            assertThat(contentOf(freedBlock)).contains(key);
            DayKeys.discard(snapshot);
            assertThat(contentOf(freedBlock)).doesNotContain(key);
        }
    }

    private void assertOnlyTheLaterDayIsLeft() throws IOException {
        HISTORY.append(files, DAY, 0, 10);
        assertThat(files.days()).containsExactly(DAY + 1);
        assertThat(files.firstKeptDay()).isEqualTo(DAY + 1);
        HISTORY.assertHeldBy(files, DAY + 1, 400);
    }

    private void restart() throws IOException {
        files.close();
        files = ShardFiles.restore(Environment.SYSTEM, root.resolve("scratch"), snapshot, TINY);
    }

    private String keyOf(int day) throws IOException {
        return Files.readString(snapshot.resolve("day-" + day + "/key"), ISO_8859_1)
                .substring(9, 25);
    }

    private boolean anyFileHolds(String text) throws IOException {
        for (Path file : Directories.filesUnder(root)) {
            if (Files.readString(file, ISO_8859_1).contains(text)) {
                return true;
            }
        }
        return false;
    }

    private static String contentOf(FileChannel file) throws IOException {
        ByteBuffer content = ByteBuffer.allocate(100);
        file.read(content, 0);
        return new String(content.array(), ISO_8859_1);
    }
}
