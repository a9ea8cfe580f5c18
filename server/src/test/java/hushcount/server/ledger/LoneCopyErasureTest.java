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
import hushcount.server.view.StagedViews;
import hushcount.wire.ByteWriter;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoneCopyErasureTest {
    private static final long LISTENER = 0x0123_4567_89ab_cdefL;

    @Test
    @Lengthy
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

    @Test
    @Lengthy
    void copiesThatErasedApartGoOnWithTheOpenDaysIdsAndCaps(@TempDir Path root) throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, List.of("a", "b", "c"))) {
            int midnight = Minutes.firstOf(DAY + 1);
            Event old = new Event(1, LISTENER, Minutes.startMillis(NOON), "x");
            ledgers.send(1, old);
            ledgers.setClock(midnight + 5);
            ledgers.on("a").awaitTime(Minutes.startMillis(midnight + 5)).join();
            Event first = new Event(2, 1, Minutes.startMillis(midnight + 5), "x");
            Event second = new Event(2, 2, Minutes.startMillis(midnight + 5), "x");
            assertThat(ledgers.send(1, first, second).count(Verdict.COUNTED)).isEqualTo(2);
            ledgers.network.cut((_, _) -> true);
            until(() -> Stream.of("a", "b", "c")
                    .noneMatch(id -> ledgers.copy(id, 1).orElseThrow().leader()));
            ledgers.setClock(midnight + 60);
            until(() -> !holdsListener(root));

            ledgers.network.heal();
            Verdicts verdicts = ledgers.send(1, old, first, new Event(2, 3, Minutes.startMillis(midnight + 60), "x"));
            assertThat(List.of(verdicts.verdict(0), verdicts.verdict(1), verdicts.verdict(2)))
                    .containsExactly(Verdict.LATE, Verdict.DUPLICATE, Verdict.CAPPED_PER_KEY);
        }
    }

    @Test
    @Lengthy
    @KnownBug(ids = "N14", shownBy = "a listener erased without a controller")
    void aNodeThatRestartsWithoutAControllerErasesToo(@TempDir Path root) throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, List.of("a", "b", "c"))) {
            ledgers.send(1, new Event(1, LISTENER, Minutes.startMillis(NOON), "x"));
            until(() -> holdsListener(ledgers.directoryOf("a")));
            for (String id : List.of("a", "b", "c")) {
                ledgers.stop(id);
            }
            ledgers.setClock(Minutes.firstOf(DAY + 1) + 60);
            ledgers.start("a", new NoController());

            assertThat(Eventually.holdsWithin(Duration.ofSeconds(15), () -> !holdsListener(ledgers.directoryOf("a"))))
                    .as("a listener erased without a controller")
                    .isTrue();
        }
    }

    private static final class NoController extends StagedViews {}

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
