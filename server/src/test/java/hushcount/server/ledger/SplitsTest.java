package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Ledger;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.wire.HashRange;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SplitsTest {
    private static final long T0 = Minutes.startMillis(NOON);

    @TempDir
    Path root;

    /** As when the day is abandoned between a split and its listing. */
    @Test
    void aChildThatWillNeverStartGivesBackItsListeners() throws Exception {
        try (var views = new BareLedgers(root, List.of());
                var splits = new Splits(Environment.SYSTEM, "n1", Map.of(), views, _ -> OptionalLong.of(T0))) {
            views.place(new LedgerShard(1, HashRange.ALL, Placement.on(List.of("n1")), 0, 3, null));
            splits.keepFirstState(3, withOneListener());
            Ledger orphan = withOneListener();
            splits.keepFirstState(2, orphan);

            BareLedgers.until(() -> orphan.listenerBytes() == 0);
            try (Ledger awaited = splits.claimFirstState(3).orElseThrow()) {
                assertThat(awaited.listenerBytes()).isPositive();
            }
        }
    }

    @Test
    void aChildThatOnlyStoresHereGivesBackItsListeners() throws Exception {
        try (var views = new BareLedgers(root, List.of());
                var splits = new Splits(Environment.SYSTEM, "n1", Map.of(), views, _ -> OptionalLong.of(T0))) {
            views.place(new LedgerShard(2, HashRange.ALL, Placement.on(List.of("n1", "n2", "n3")), 1, 0, null)
                    .withStoring("n1"));
            Ledger unneeded = withOneListener();
            splits.keepFirstState(2, unneeded);

            BareLedgers.until(() -> unneeded.listenerBytes() == 0);
            assertThat(splits.claimFirstState(2)).isEmpty();
        }
    }

    private static Ledger withOneListener() {
        Ledger ledger = Fixtures.emptyLedger(Fixtures.origin(NOON, 0));
        ledger.apply(new Entry(
                List.of(Fixtures.rules(DAY, new Caps(100, 2, 0))),
                T0,
                0,
                List.of(Fixtures.batch(new Event(1, 1, T0, "t")))));
        return ledger;
    }
}
