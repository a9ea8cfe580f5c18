package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.formats.Minutes;
import hushcount.server.raft.host.DamageTest;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.View;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node last had a view ten minutes before an erasure was due, and comes back with its wall clock days later. */
class RememberedHorizonTest implements Clock {
    private static final long DUE = Minutes.startMillis(Minutes.firstOf(DAY + 1) + 60);
    private static final List<String> MEMBERS = List.of("a", "b", "c");

    @TempDir
    Path root;

    private long steadyMillis = 123_456;
    private long wallMillis = DUE - Duration.ofMinutes(10).toMillis();
    private OptionalLong agreed = OptionalLong.of(wallMillis);
    private boolean isClockSet;
    private RememberedHorizon horizon;

    @BeforeEach
    void runWithAViewAndRestart() throws IOException {
        View view;
        try (BareLedgers ledgers = new BareLedgers(root, List.of())) {
            view = ledgers.current();
        }
        restart();
        assertThat(horizon.firstKeptDay(view, List.of(MEMBERS))).isEqualTo(DAY);
        agreed = OptionalLong.empty();
        wallMillis += Duration.ofDays(9).toMillis();
        restart();
    }

    @Test
    void theOtherCopiesClocksEndTheDayOnTime() {
        agreed = OptionalLong.of(DUE - 1);
        assertThat(firstKeptDay()).isEqualTo(DAY);
        agreed = OptionalLong.of(DUE);
        assertThat(firstKeptDay()).isEqualTo(DAY + 1);
    }

    @Test
    void aloneItEndsTheDayOnceItHasRunForTheTimeThatWasLeftOverAnyNumberOfRestarts() {
        for (int minute = 1; minute < 10; minute++) {
            runFor(Minutes.MILLIS);
            assertThat(firstKeptDay()).isEqualTo(DAY);
            restart();
        }
        runFor(Minutes.MILLIS - 1);
        assertThat(firstKeptDay()).isEqualTo(DAY);
        steadyMillis += 1;
        assertThat(firstKeptDay()).isEqualTo(DAY + 1);
    }

    @Test
    void aloneItAlsoEndsADayThatPassedWhileItWasDownIfItsClockIsSet() {
        isClockSet = true;
        runFor(Horizon.WAIT_FOR_OTHER_CLOCKS.toMillis() - 1);
        steadyMillis += 1;
        assertThat(firstKeptDay())
                .as("the first day that is kept after nine days down")
                .isGreaterThan(DAY);
    }

    @Test
    void aClockThatWasNeverSetEndsNoDayEarly() {
        runFor(Horizon.WAIT_FOR_OTHER_CLOCKS.toMillis() + Minutes.MILLIS);
    }

    @Test
    void aDamagedNoteEndsNoDay() throws IOException {
        DamageTest.flipAByte(root.resolve("horizon"));
        restart();
        agreed = OptionalLong.of(DUE);
        assertThat(firstKeptDay()).isZero();
    }

    /** Asks every second, as the upkeep does. */
    private void runFor(long millis) {
        for (long left = millis; left > 0; left -= 1000) {
            steadyMillis += Math.min(left, 1000);
            assertThat(firstKeptDay()).isEqualTo(DAY);
        }
    }

    private void restart() {
        steadyMillis = 7;
        horizon = new RememberedHorizon(this, new Peers(), root);
    }

    private int firstKeptDay() {
        return horizon.firstKeptDay(null, List.of());
    }

    private final class Peers implements ClusterClock {
        @Override
        public OptionalLong agreedMillis(List<String> nodes) {
            return nodes.equals(MEMBERS) ? agreed : OptionalLong.empty();
        }

        @Override
        public boolean isOwnClockSet() {
            return isClockSet;
        }
    }

    @Override
    public long nanoTime() {
        return steadyMillis * 1_000_000;
    }

    @Override
    public long currentTimeMillis() {
        return wallMillis;
    }
}
