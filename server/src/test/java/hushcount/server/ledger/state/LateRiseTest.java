package hushcount.server.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Parameters;
import hushcount.privacy.Rise;
import hushcount.privacy.adaptive.CapChooser;
import hushcount.wire.HashRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateRiseTest {
    private static final int DAY = 20_500;
    private static final Calibration FROZEN = Calibration.of(CapChooser.firstDay(Parameters.DEFAULT));
    private static final DayRules ORDERED =
            new DayRules(DAY, FROZEN.withRises(List.of(new Rise(10, 8), new Rise(16, 100))), 0, 0);

    private static Standing openAt(int minute) {
        Standing blank = new Standing(HashRange.ALL, Minutes.firstOf(DAY), 0, 0, List.of(), List.of());
        return blank.after(List.of(new DayRules(DAY, FROZEN, 0, 0)), millis(minute));
    }

    private static long millis(int minute) {
        return Minutes.startMillis(Minutes.firstOf(DAY) + minute);
    }

    private static List<Rise> loggedWith(int openMinute) {
        Standing after = openAt(openMinute).after(List.of(ORDERED), millis(openMinute + 1));
        assertThat(after.lacks(ORDERED)).isFalse();
        DayRules logged = after.rulesOf(DAY).orElseThrow();
        assertThat(logged.agreeWith(ORDERED)).isTrue();
        return logged.calibration().rises();
    }

    @Test
    void aLedgerNeverChangesTheCapsOfAMinuteThatHasOpened() {
        assertThat(openAt(9).lacks(ORDERED)).isTrue();
        assertThat(loggedWith(9)).isEqualTo(ORDERED.calibration().rises());
        assertThat(loggedWith(10)).containsExactly(new Rise(11, 8), new Rise(16, 100));
        assertThat(loggedWith(30)).containsExactly(new Rise(31, 8), new Rise(32, 100));
    }

    @Test
    void anOrderThatComesInTheDaysLastMinuteIsNotProposed() {
        assertThat(openAt(1439).lacks(ORDERED)).isFalse();
    }
}
