package hushcount.server.ledger;

import static hushcount.server.ledger.BareLedgers.until;
import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.formats.Minutes;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.store.DayKey;
import hushcount.server.store.Directories;
import hushcount.server.view.StagedViews;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A ledger erases by destroying keys, which a copy can do in any state. */
class KeyErasureTest {
    private static final List<String> NODES = List.of("a", "b", "c");
    private static final long LISTENER = 0x0123_4567_89ab_cdefL;
    static final Duration ON_TIME = Duration.ofSeconds(15);
    private static final int MIDNIGHT = Minutes.firstOf(DAY + 1);
    private static final Event OLD = new Event(1, LISTENER, Minutes.startMillis(NOON), "x");
    private static final Event FIRST = new Event(2, 1, Minutes.startMillis(MIDNIGHT + 5), "x");

    private static final class NoController extends StagedViews {}

    @TempDir
    Path root;

    private BareLedgers ledgers;

    /** The first day has enough effects for files beside the log, and a listener has reached a cap on the second. */
    @BeforeEach
    void countOnTwoDays() throws IOException {
        ledgers = new BareLedgers(root, NODES, LedgerLimits.TINY);
        ledgers.send(1, OLD);
        ledgers.send(
                1,
                IntStream.range(100, 200)
                        .mapToObj(listener -> new Event(listener, listener, Minutes.startMillis(NOON), "x"))
                        .toArray(Event[]::new));
        ledgers.setClock(MIDNIGHT + 5);
        ledgers.on("a").awaitTime(Minutes.startMillis(MIDNIGHT + 5)).join();
        ledgers.send(1, FIRST, new Event(2, 2, Minutes.startMillis(MIDNIGHT + 5), "x"));
        until(() -> liveKeys("a", DAY) >= 2 && liveKeys("a", DAY + 1) >= 1);
        until(() -> Files.exists(ledgers.directoryOf("a").resolve("ledger/horizon")));
    }

    @AfterEach
    void stop() throws IOException {
        ledgers.close();
    }

    @Test
    void aCopyWithoutAMajorityErasesOnTimeEvenOnAFullDisk() throws IOException {
        ledgers.stop("b");
        ledgers.stop("c");
        ledgers.freeBytes = 0;
        ledgers.setClock(MIDNIGHT + 60);
        Eventually.await("erasure", ON_TIME, () -> liveKeys("a", DAY) == 0);

        ledgers.freeBytes = Long.MAX_VALUE;
        ledgers.start("b");
        ledgers.start("c");
        assertGoesOnWithTheOpenDayAlone();
    }

    @Test
    void aNodeThatRestartsWithoutAControllerErasesToo() throws IOException {
        for (String id : NODES) {
            ledgers.stop(id);
        }
        assertThat(liveKeys("a", DAY)).isPositive();
        ledgers.setClock(MIDNIGHT + 60);
        ledgers.start("a", new NoController());
        Eventually.await("erasure", ON_TIME, () -> liveKeys("a", DAY) == 0);

        assertThat(liveKeys("a", DAY + 1)).isPositive();
        ledgers.stop("a");
        for (String id : NODES) {
            ledgers.start(id);
        }
        assertGoesOnWithTheOpenDayAlone();
    }

    @Test
    void copiesThatErasedApartGoOnWithoutARestart() throws IOException {
        ledgers.network.cut((_, _) -> true);
        until(() -> NODES.stream()
                .noneMatch(node -> ledgers.copy(node, 1).orElseThrow().leader()));
        ledgers.setClock(MIDNIGHT + 60);
        until(() -> NODES.stream().allMatch(node -> liveKeys(node, DAY) == 0));

        ledgers.network.heal();
        assertGoesOnWithTheOpenDayAlone();
    }

    @Test
    void lateSaysWhetherTheEventMayHaveCountedOnAnErasedDay() {
        ledgers.setClock(MIDNIGHT + 90);
        ledgers.on("a").awaitTime(Minutes.startMillis(MIDNIGHT + 90)).join();

        Verdicts verdicts = ledgers.send(1, OLD, new Event(3, 1, Minutes.startMillis(MIDNIGHT), "x"));

        assertThat(verdicts.count(Verdict.LATE)).isEqualTo(2);
        assertThat(verdicts.mayHaveCounted(0)).isTrue();
        assertThat(verdicts.reason(0)).contains("ids are erased");
        assertThat(verdicts.mayHaveCounted(1)).isFalse();
    }

    /** Destroying a key erases nothing that was written beside it in plain. */
    @Test
    void noListenerIsInPlainEvenBeforeItsDayIsErased() throws IOException {
        ledgers.close();
        assertNothingIsPlain();
    }

    private void assertGoesOnWithTheOpenDayAlone() throws IOException {
        Verdicts verdicts = ledgers.send(1, OLD, FIRST, new Event(2, 3, Minutes.startMillis(MIDNIGHT + 60), "x"));
        assertThat(List.of(verdicts.verdict(0), verdicts.verdict(1), verdicts.verdict(2)))
                .containsExactly(Verdict.LATE, Verdict.DUPLICATE, Verdict.CAPPED_PER_KEY);
        until(() -> NODES.stream().allMatch(node -> liveKeys(node, DAY) == 0));
        ledgers.close();
        assertNothingIsPlain();
    }

    private void assertNothingIsPlain() {
        assertThat(List.of(OLD.id(), OLD.listenerHash())).noneMatch(number -> Fixtures.holdsInPlain(root, number));
    }

    private long liveKeys(String node, int day) {
        try {
            return Directories.filesUnder(ledgers.directoryOf(node)).stream()
                    .filter(file -> file.endsWith("day-" + day + "/key") && !DayKey.isDestroyed(file))
                    .count();
        } catch (IOException changedMeanwhile) {
            return liveKeys(node, day);
        }
    }
}
