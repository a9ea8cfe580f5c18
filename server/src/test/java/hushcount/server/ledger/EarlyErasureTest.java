package hushcount.server.ledger;

import static hushcount.server.ledger.BareLedgers.until;
import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.formats.Minutes;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.settings.Lateness;
import hushcount.server.store.DayKeys;
import hushcount.server.view.Day;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Schedule;
import hushcount.wire.HashRange;
import hushcount.wire.Ingest;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** It is 01:30 under a lateness that was raised to six hours, and some nodes have erased yesterday by the old one. */
class EarlyErasureTest {
    private static final List<String> NODES = List.of("a", "b", "c");
    private static final int MIDNIGHT = Minutes.firstOf(DAY + 1);
    private static final Event COUNTED = new Event(1, 1, Minutes.startMillis(NOON), "x");
    private static final Event WAITING = new Event(2, 2, Minutes.startMillis(MIDNIGHT - 60), "x");

    @TempDir
    Path root;

    private BareLedgers ledgers;

    @BeforeEach
    void countYesterday() throws IOException {
        ledgers = new BareLedgers(root, List.of());
        Schedule schedule = ledgers.current().schedule();
        Day today = schedule.days().getLast();
        ledgers.set(
                schedule.with(new Day(today.plan(), Lateness.of(Duration.ofHours(6)), today.earliness(), false, null)));
        prefer("a");
        for (String node : NODES) {
            ledgers.start(node);
        }
        assertThat(verdictOf(COUNTED)).isIn(Verdict.COUNTED, Verdict.DUPLICATE);
        ledgers.setClock(MIDNIGHT + 90);
        until(() -> NODES.stream()
                .allMatch(node -> ledgers.copy(node, 1).orElseThrow().sealedMinute() == MIDNIGHT + 89));
    }

    @AfterEach
    void stop() throws IOException {
        ledgers.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theyChangeNoVerdictAndAreRefilled(int count) throws IOException {
        List<String> erasing = NODES.subList(0, count);
        eraseYesterdayOn(erasing);

        assertThat(verdictOf(COUNTED)).isEqualTo(Verdict.DUPLICATE);
        for (String node : erasing) {
            prefer(node);
            Verdict own = Eventually.obtain(
                    node + "'s verdict",
                    () -> finalVerdict(
                            ledgers.offer(node, 1, COUNTED) instanceof Ingest.Judged judged
                                    ? Optional.of(judged.verdicts())
                                    : Optional.empty()));
            assertThat(own).isEqualTo(Verdict.DUPLICATE);
        }
        assertThat(verdictOf(WAITING)).isIn(Verdict.COUNTED, Verdict.DUPLICATE);
    }

    @Test
    void ifNoCopyHasTheDayItsEventsAreLateAndTodaysCount() throws IOException {
        eraseYesterdayOn(NODES);

        assertThat(verdictOf(WAITING)).isEqualTo(Verdict.LATE);
        assertThat(verdictOf(new Event(3, 3, Minutes.startMillis(MIDNIGHT), "x")))
                .isIn(Verdict.COUNTED, Verdict.DUPLICATE);
    }

    private void eraseYesterdayOn(List<String> nodes) throws IOException {
        for (String node : nodes) {
            ledgers.stop(node);
            DayKeys.destroyBefore(ledgers.directoryOf(node), DAY + 1);
        }
        for (String node : nodes) {
            ledgers.start(node);
        }
    }

    private void prefer(String leader) {
        List<String> inOrder =
                Stream.concat(Stream.of(leader), NODES.stream()).distinct().toList();
        ledgers.place(new LedgerShard(1, HashRange.ALL, Placement.on(inOrder), 0, 0, null));
    }

    private Verdict verdictOf(Event event) {
        return Eventually.obtain("a verdict", () -> finalVerdict(ledgers.trySend(1, event)));
    }

    private static Optional<Verdict> finalVerdict(Optional<Verdicts> answer) {
        return answer.map(verdicts -> verdicts.verdict(0)).filter(verdict -> verdict != Verdict.RETRY);
    }
}
