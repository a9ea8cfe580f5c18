package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static hushcount.server.ledger.Fixtures.batch;
import static hushcount.server.ledger.Fixtures.rules;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.legacy.judge.Ledger;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Standing;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.view.Origin;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class OlderVerdictsTest extends VerdictContract {
    @Test
    void aDayThatPassesTheHorizonFreesItsMemoryAndSaysSo() {
        try (Ledger ledger = Fixtures.emptyLedger(Fixtures.origin(NOON, 0))) {
            List<DayRules> days = List.of(rules(DAY, new Caps(10, 3, 0)), rules(DAY + 1, new Caps(10, 3, 0)));
            long noon = Minutes.startMillis(NOON);
            ledger.apply(new Entry(days, noon, 0, List.of(batch(new Event(1, 7, noon, "a")))));

            long horizon = Minutes.startMillis(Minutes.firstOf(DAY + 1) + 60);
            assertThat(ledger.apply(new Entry(List.of(), horizon, 0, List.of())).forgotDay())
                    .isTrue();
            assertThat(ledger.listenerBytes()).isZero();
        }
    }

    @Test
    void aRaisedLatenessDoesNotReachIntoADayWhoseIdsExpired() {
        aRaisedLatenessHoldsFromMidnightIfTheIdsOfTheDayBeforeAreKept(2000, 2, Verdict.LATE, Verdict.LATE);
    }

    @Override
    Verdict verdictOfLateEventOnceTheClockWentBack() {
        return Verdict.LATE;
    }

    @Override
    Shard begin(Origin origin, Consumer<Chunk> outbox) {
        Ledger ledger = Fixtures.emptyLedger(origin);
        return new Shard() {
            @Override
            public List<Verdicts> apply(Entry entry) {
                Ledger.Effects effects = ledger.apply(entry);
                effects.chunks().forEach(outbox);
                return effects.verdicts();
            }

            @Override
            public Standing standing() {
                return ledger.standing();
            }

            @Override
            public void close() {
                ledger.close();
            }
        };
    }
}
