package hushcount.server.ledger;

import static hushcount.server.ledger.BareLedgers.until;
import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Minutes;
import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.NodeMemory;
import hushcount.server.view.Placement;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadGuardTest {
    private static final long GIB = 1L << 30;
    private static final List<String> MEMBERS = List.of("a", "b", "c");

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void loadsThatBeginTogetherDoNotCountOnTheSameRoom(String node) {
        LoadGuard guard = guard(node, 3 * GIB, 3 * GIB);
        assertThat(IntStream.rangeClosed(1, 3).filter(shard -> guard.admits(shard, 2 * GIB)))
                .as("loads of 2 GiB that may begin in 3 GiB")
                .hasSize(1);
        guard.release(1);
        assertThat(guard.admits(2, 2 * GIB)).isTrue();
    }

    @Test
    void onlyAFirstCopyMayOverfillItsNodeAndNotSoFarThatItIsKilled() {
        assertThat(guard("b", 0, GIB).admits(1, GIB)).isFalse();
        assertThat(guard("a", 0, GIB).admits(1, GIB)).isTrue();
        assertThat(guard("a", 0, GIB).admits(1, GIB + 1)).isFalse();
    }

    @Test
    @Lengthy
    void aLoadThatOutgrowsTheMemoryIsGivenUpAndLaterTakenUpAgain(@TempDir Path root) throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, MEMBERS)) {
            ledgers.send(1, new Event(1, 1, Minutes.startMillis(NOON), "x"));
            int midnight = Minutes.firstOf(DAY + 1);
            ledgers.setClock(midnight + 30);
            Event kept = new Event(2, 2, Minutes.startMillis(midnight + 30), "x");
            until(() -> ledgers.send(1, kept).verdict(0).acknowledged());
            // The first day's erasure makes a snapshot, with the second day's listener.
            ledgers.setClock(midnight + 70);
            until(() -> ledgers.on("b")
                    .replicaStatus(1)
                    .filter(status -> status.snapshotIndex() > 0)
                    .isPresent());
            for (String node : MEMBERS) {
                ledgers.stop(node);
            }

            // Alone it stays behind the gate, and so its load does not end.
            ledgers.start("b");
            awaitCopy(ledgers, copy -> copy.bytes() > 0);
            ledgers.on("b").shareMemory(() -> Long.MAX_VALUE / 2, () -> true);
            awaitCopy(ledgers, copy -> copy.bytes() == 0);

            ledgers.start("a");
            ledgers.start("c");
            awaitCopy(ledgers, copy -> String.valueOf(copy.trouble()).contains("lacks the memory to load"));
            assertThat(ledgers.send(1, kept).verdict(0)).isEqualTo(Verdict.DUPLICATE);
            ledgers.on("b").shareMemory(() -> 0, () -> true);
            awaitCopy(ledgers, copy -> copy.decides() && copy.bytes() > 0);
        }
    }

    @Test
    @Lengthy
    void aCopyThatWasPutOffStandsInForADeadFirstCopy(@TempDir Path root) throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, MEMBERS)) {
            Event event = new Event(1, 1, Minutes.startMillis(NOON), "x");
            LedgerShard shard = ledgers.current().topology().ledgers().getFirst();
            until(() -> ledgers.send(1, event).verdict(0).acknowledged());
            ledgers.place(shard.withStoring("b"));
            awaitCopy(ledgers, copy -> copy.ready() && !copy.decides());
            ledgers.on("b").shareMemory(() -> Long.MAX_VALUE / 2, () -> true);
            ledgers.place(shard.withStoring("c"));
            awaitCopy(ledgers, copy -> LedgerCopy.PUT_OFF.equals(copy.trouble()));

            ledgers.stop("a");

            awaitCopy(ledgers, copy -> copy.leader() && copy.bytes() > 0);
        }
    }

    private static void awaitCopy(BareLedgers ledgers, Predicate<LedgerCopy> condition) {
        until(() -> ledgers.copy("b", 1).filter(condition).isPresent());
    }

    private static LoadGuard guard(String node, long spareBytes, long survivableBytes) {
        var needed = new NeededCopies(Environment.SYSTEM, node, (_, _) -> Optional.empty());
        for (int shard = 1; shard <= 3; shard++) {
            needed.follow(new LedgerShard(shard, HashRange.ALL, Placement.on(MEMBERS), 0, 0, null));
        }
        return new LoadGuard(
                Environment.SYSTEM, needed, () -> new NodeMemory(4 * GIB, spareBytes, 0), () -> survivableBytes);
    }
}
