package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.formats.Minutes;
import hushcount.server.view.Schedule;
import hushcount.server.view.View;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HorizonTest implements Clock {
    /** Midnight plus the lateness. */
    private static final long DUE = Minutes.startMillis(Minutes.firstOf(DAY + 1) + 60);

    private static final List<String> MEMBERS = List.of("a", "b", "c");

    private long steadyMillis;
    private long wallMillis = DUE - 1000;
    private OptionalLong agreed = OptionalLong.of(wallMillis);
    private final Horizon horizon = new Horizon(this, _ -> agreed);
    private View view;

    @BeforeEach
    void takeAView(@TempDir Path root) throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, List.of())) {
            view = ledgers.current();
        }
    }

    @Test
    void aLoneNodeEndsTheDayOnceBothOfItsClocksSaySo() {
        assertThat(firstKeptDay()).isEqualTo(DAY);
        agreed = OptionalLong.empty();
        steadyMillis += 999;
        wallMillis = DUE + Duration.ofDays(9).toMillis();
        assertThat(firstKeptDay()).isEqualTo(DAY);
        steadyMillis += 1;
        assertThat(firstKeptDay()).isEqualTo(DAY + 1);
        wallMillis = DUE - 1;
        assertThat(firstKeptDay()).isEqualTo(DAY);
    }

    @Test
    void aNodeThatHasHeardNoOtherClockEndsNoDay() {
        agreed = OptionalLong.empty();
        wallMillis = DUE + 1;
        assertThat(firstKeptDay()).isZero();
    }

    @Test
    void aGroupOfOneVouchesForNoTime() {
        wallMillis = DUE + 1;
        agreed = OptionalLong.of(wallMillis);
        assertThat(horizon.firstKeptDay(view, List.of("a"))).isZero();
    }

    @Test
    void aJumpOfBothClocksEndsNoDay() {
        wallMillis = DUE - Minutes.MILLIS;
        agreed = OptionalLong.of(wallMillis);
        assertThat(firstKeptDay()).isEqualTo(DAY);

        agreed = OptionalLong.empty();
        steadyMillis += Duration.ofHours(26).toMillis();
        wallMillis += Duration.ofHours(26).toMillis();
        assertThat(firstKeptDay()).isEqualTo(DAY);
        assertThat(horizon.agreedFirstDay(view, MEMBERS)).isEmpty();
    }

    @Test
    void aPausedNodeThatStaysCutOffEndsTheDayOnTime() {
        loseTouchAt(DUE - Duration.ofHours(3).toMillis());
        pass(Duration.ofHours(2));

        assertThat(firstKeptDayAloneAfter(Duration.ofHours(1).minusSeconds(1))).isEqualTo(DAY);
        assertThat(firstKeptDayAloneAfter(Duration.ofSeconds(1))).isEqualTo(DAY + 1);
        assertThat(horizon.agreedFirstDay(view, MEMBERS)).isEmpty();
    }

    @Test
    void oneThatWakesAfterTheDeadlineFirstWaitsForAnotherClock() {
        loseTouchAt(DUE - Duration.ofHours(3).toMillis());
        pass(Duration.ofHours(4));

        assertThat(firstKeptDayAloneAfter(Horizon.WAIT_FOR_PLAN.minusSeconds(1)))
                .isEqualTo(DAY);
        assertThat(firstKeptDayAloneAfter(Duration.ofSeconds(1))).isEqualTo(DAY + 1);
    }

    @Test
    void aJumpThatTheOthersHaveContradictedNeverCounts() {
        long start = DUE - Duration.ofHours(3).toMillis();
        loseTouchAt(start);
        pass(Duration.ofHours(4));
        assertThat(firstKeptDay()).isEqualTo(DAY);
        agreed = OptionalLong.of(start);
        assertThat(firstKeptDay()).isEqualTo(DAY);

        agreed = OptionalLong.empty();
        assertThat(firstKeptDayAloneAfter(Duration.ofHours(1))).isEqualTo(DAY);
    }

    @Test
    void aNodeThatStartsAloneDoesNotWaitForTodaysPlan() {
        show(withoutTodaysPlan());
        agreed = OptionalLong.empty();
        horizon.resumeFrom(wallMillis);

        assertThat(firstKeptDayAloneAfter(Duration.ofSeconds(1))).isEqualTo(DAY + 1);
    }

    @Test
    void withoutTodaysPlanANodeThatHasJustWokenWaitsForItAndThenGuesses() {
        show(withoutTodaysPlan());
        agreed = OptionalLong.of(DUE - Duration.ofHours(3).toMillis());
        assertThat(firstKeptDayAfter(Horizon.WAIT_FOR_PLAN.multipliedBy(2))).isEqualTo(DAY);

        agreed = OptionalLong.of(DUE);
        assertThat(firstKeptDayAfter(Horizon.WAIT_FOR_PLAN.minusSeconds(1))).isZero();
        assertThat(firstKeptDayAfter(Duration.ofSeconds(1))).isEqualTo(DAY + 1);
        assertThat(horizon.agreedFirstDay(view, MEMBERS)).isEmpty();
    }

    @Test
    void aDayWithoutAPlanHasTheLatenessOfTheSettings() {
        show(withoutTodaysPlan().withLateness(Duration.ofHours(6)));

        assertThat(firstKeptDayAfter(Duration.ofHours(5))).isEqualTo(DAY);
        assertThat(firstKeptDayAfter(Duration.ofSeconds(1))).isEqualTo(DAY + 1);
    }

    private Schedule withoutTodaysPlan() {
        return view.schedule().withDays(Fixtures.NOON, view.schedule().days().subList(0, 1));
    }

    private void show(Schedule schedule) {
        view = new View(view.version() + 1, view.topology(), schedule, view.progress());
    }

    /** All clocks run for so long, and it is asked every second. */
    private int firstKeptDayAfter(Duration time) {
        for (long second = 0; second < time.toSeconds(); second++) {
            var _ = firstKeptDay();
            steadyMillis += 1000;
            agreed = OptionalLong.of(agreed.orElseThrow() + 1000);
        }
        return firstKeptDay();
    }

    private void loseTouchAt(long millis) {
        wallMillis = millis;
        agreed = OptionalLong.of(millis);
        assertThat(firstKeptDay()).isEqualTo(DAY);
        agreed = OptionalLong.empty();
    }

    private int firstKeptDayAloneAfter(Duration time) {
        for (long second = 0; second < time.toSeconds(); second++) {
            var _ = firstKeptDay();
            pass(Duration.ofSeconds(1));
        }
        return firstKeptDay();
    }

    private void pass(Duration time) {
        steadyMillis += time.toMillis();
        wallMillis += time.toMillis();
    }

    private int firstKeptDay() {
        return horizon.firstKeptDay(view, MEMBERS);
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
