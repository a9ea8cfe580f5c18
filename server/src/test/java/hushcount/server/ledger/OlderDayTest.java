package hushcount.server.ledger;

import static hushcount.server.ledger.BareLedgers.until;
import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Minutes;
import hushcount.server.admin.LedgerTrouble;
import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.store.Directories;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.StagedViews;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards that are finishing a day under the older formats' judge, on real Raft. */
@Lengthy
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OlderDayTest {
    private static final List<String> THREE = List.of("a", "b", "c");
    private static final int MIDNIGHT = Minutes.firstOf(DAY + 1);
    private static final int HORIZON = MIDNIGHT + 60;
    private static final Event OLD = new Event(1, 0x0123_4567_89ab_cdefL, Minutes.startMillis(NOON), "x");
    private static final Event NEW = new Event(4, 1, Minutes.startMillis(MIDNIGHT + 5), "y");

    private static final class NoController extends StagedViews {}

    @TempDir
    Path root;

    @ParameterizedTest(name = "from a snapshot: {0}")
    @ValueSource(booleans = {true, false})
    void nodesThatRestartWithoutAControllerEraseAndLoseNoRow(boolean fromSnapshot) throws IOException {
        try (BareLedgers ledgers = withOneEvent()) {
            if (fromSnapshot) {
                split(ledgers);
                until(() -> THREE.stream()
                        .allMatch(id ->
                                ledgers.on(id).replicaStatus(1).orElseThrow().snapshotIndex() > 0));
            }
            stopAll(ledgers);
            ledgers.setClock(HORIZON);
            for (String id : THREE) {
                ledgers.start(id, new NoController());
            }
            Eventually.await("erasure", KeyErasureTest.ON_TIME, () -> !holdsOld(root));

            stopAll(ledgers);
            for (String id : THREE) {
                ledgers.start(id);
            }
            if (fromSnapshot) {
                // The child has never been open, so it was its seed that held the listeners.
                List<LedgerShard> halves =
                        ledgers.current().topology().ledgers().getFirst().halves();
                ledgers.place(halves.toArray(LedgerShard[]::new));
            }
            assertGoesOn(ledgers, Verdict.COUNTED);
        }
    }

    @Test
    void copiesThatHaveErasedTakeALongerLogOnlyOnceItsHolderHasErasedToo() throws IOException {
        try (BareLedgers ledgers = withOneEvent()) {
            ledgers.stop("c");
            Event missed = new Event(8, 2, Minutes.startMillis(NOON), "z");
            assertThat(ledgers.send(1, missed).verdict(0).acknowledged()).isTrue();
            ledgers.stop("a");
            ledgers.stop("b");
            ledgers.setClock(HORIZON);
            ledgers.start("c");
            until(() -> !holdsOld(ledgers.directoryOf("c")));

            // Only a is left to tell of that event, and b stands for a second copy that has erased.
            Directories.deleteTree(ledgers.directoryOf("b").resolve("raft"));
            Files.copy(
                    ledgers.directoryOf("c").resolve("ledger/erased-1"),
                    ledgers.directoryOf("b").resolve("ledger/erased-1"));
            ledgers.start("a");
            ledgers.start("b");

            assertThat(ledgers.send(1, missed).verdict(0)).isEqualTo(Verdict.LATE);
            assertThat(rowsOfNoon(ledgers)).isEqualTo(Map.of("x/US", 1L, "z/US", 1L));
            until(() -> !holdsOld(root) && THREE.stream().allMatch(id -> is(ledgers, id, LedgerCopy::ready)));
        }
    }

    @Test
    void aCopyWithoutAMajorityErasesAndRejoinsThoseThatHaveNot() throws IOException {
        try (BareLedgers ledgers = withOneEvent()) {
            ledgers.stop("b");
            ledgers.stop("c");
            ledgers.setClock(HORIZON);
            Eventually.await("erasure", KeyErasureTest.ON_TIME, () -> !holdsOld(ledgers.directoryOf("a")));

            ledgers.start("b");
            ledgers.start("c");
            assertGoesOn(ledgers, Verdict.COUNTED);
        }
    }

    @Test
    void copiesThatErasedApartAfterTheHandoverKeepTheNewDaysIds() throws IOException {
        try (BareLedgers ledgers = withOneEvent()) {
            ledgers.setClock(MIDNIGHT + 5);
            until(() -> ledgers.send(1, NEW).verdict(0).acknowledged());
            ledgers.network.cut((_, _) -> true);
            until(() -> THREE.stream().noneMatch(id -> is(ledgers, id, LedgerCopy::leader)));
            ledgers.setClock(HORIZON);
            until(() -> !holdsOld(root));

            ledgers.network.heal();
            assertGoesOn(ledgers, Verdict.DUPLICATE);
        }
    }

    @Test
    void aFollowerWithoutMemoryUnloadsSaysSoAndLoadsOnceItFits() throws IOException {
        try (BareLedgers ledgers = withOneEvent()) {
            unload(ledgers, "b");
            assertThat(ledgers.send(1, OLD).verdict(0)).isEqualTo(Verdict.DUPLICATE);

            ledgers.on("b").shareMemory(() -> 0, () -> true);
            until(() -> is(ledgers, "b", copy -> copy.ready() && copy.size().memoryBytes() > 0));
        }
    }

    @Test
    void anUnloadedCopyStandsInForADeadLeader() throws IOException {
        try (BareLedgers ledgers = withOneEvent()) {
            unload(ledgers, "b");
            unload(ledgers, "c");

            ledgers.stop("a");

            until(() -> Stream.of("b", "c")
                    .anyMatch(id ->
                            is(ledgers, id, copy -> copy.leader() && copy.size().memoryBytes() > 0)));
        }
    }

    private BareLedgers withOneEvent() throws IOException {
        BareLedgers ledgers = BareLedgers.onAnOlderDay(root, THREE);
        until(() -> ledgers.send(1, OLD).verdict(0).acknowledged());
        until(() -> is(ledgers, "a", LedgerCopy::leader));
        for (String id : THREE) {
            Path folder = ledgers.directoryOf(id);
            until(() -> holdsOld(folder) && Files.exists(folder.resolve("ledger/horizon")));
        }
        return ledgers;
    }

    private static void split(BareLedgers ledgers) {
        ledgers.place(new LedgerShard(1, HashRange.ALL, Placement.on(THREE), 0, 2, null));
        LedgerServiceTest.splitOn(ledgers, THREE);
    }

    private static void unload(BareLedgers ledgers, String id) {
        until(() -> ledgers.on(id).listenerBytes() > 0);
        ledgers.on(id).shareMemory(() -> Long.MAX_VALUE / 2, () -> true);
        until(() -> is(ledgers, id, copy -> !copy.ready() && copy.has(LedgerTrouble.Reason.LACKS_MEMORY_TO_LOAD)));
        assertThat(ledgers.on(id).listenerBytes()).isZero();
    }

    private void assertGoesOn(BareLedgers ledgers, Verdict ofNewEvent) {
        assertThat(ledgers.send(shardOf(ledgers, OLD), OLD).verdict(0)).isEqualTo(Verdict.LATE);
        Verdict verdict = Eventually.obtain(
                "a verdict",
                () -> Optional.of(ledgers.send(shardOf(ledgers, NEW), NEW).verdict(0))
                        .filter(given -> given != Verdict.RETRY));
        // A change of leader may have made the test send it twice.
        assertThat(verdict).isIn(ofNewEvent, Verdict.DUPLICATE);
        assertThat(rowsOfNoon(ledgers)).isEqualTo(Map.of("x/US", 1L));
        until(() -> !holdsOld(root));
    }

    private static Map<String, Long> rowsOfNoon(BareLedgers ledgers) {
        return Fixtures.sums(LedgerServiceTest.minuteAfter(ledgers.on("a"), Cursor.first(1, NOON))
                .slices());
    }

    private static int shardOf(BareLedgers ledgers, Event event) {
        return ledgers.current().topology().ledgers().stream()
                .filter(shard -> shard.range().contains(event.listenerHash()))
                .findFirst()
                .orElseThrow()
                .id();
    }

    private static void stopAll(BareLedgers ledgers) throws IOException {
        for (String id : THREE) {
            ledgers.stop(id);
        }
    }

    private static boolean is(BareLedgers ledgers, String id, Predicate<LedgerCopy> condition) {
        return ledgers.copy(id, 1).filter(condition).isPresent();
    }

    private static boolean holdsOld(Path folder) {
        return Fixtures.holdsInPlain(folder, OLD.id()) || Fixtures.holdsInPlain(folder, OLD.listenerHash());
    }
}
