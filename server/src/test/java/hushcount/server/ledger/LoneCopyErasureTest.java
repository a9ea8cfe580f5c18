package hushcount.server.ledger;

import static hushcount.server.ledger.BareLedgers.until;
import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.fixtures.KnownBug;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Minutes;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.store.Directories;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoneCopyErasureTest {
    private static final long LISTENER = 0x0123_4567_89ab_cdefL;

    @Test
    @Lengthy
    @KnownBug(ids = "N14", shownBy = "a listener erased past the horizon")
    void aCopyWithoutAMajorityErasesItsListenersOnTime(@TempDir Path root) throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, List.of("a", "b", "c"))) {
            ledgers.send(1, new Event(1, LISTENER, Minutes.startMillis(NOON), "x"));
            until(() -> holdsListener(ledgers.directoryOf("a")));
            ledgers.stop("b");
            ledgers.stop("c");
            ledgers.setClock(Minutes.firstOf(DAY + 1) + 60);

            assertThat(Eventually.holdsWithin(Duration.ofSeconds(15), () -> !holdsListener(ledgers.directoryOf("a"))))
                    .as("a listener erased past the horizon")
                    .isTrue();
        }
    }

    private static boolean holdsListener(Path folder) {
        String wanted = new String(new ByteWriter().writeLong(LISTENER).toByteArray(), ISO_8859_1);
        try {
            for (Path file : Directories.filesUnder(folder)) {
                if (Files.readString(file, ISO_8859_1).contains(wanted)) {
                    return true;
                }
            }
            return false;
        } catch (IOException changedMeanwhile) {
            return true;
        }
    }
}
