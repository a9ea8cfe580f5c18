package hushcount.privacy.estimate;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.estimate.SimulatedDay.Hours;
import hushcount.privacy.estimate.SimulatedDay.Reading;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A crowd runs out of points within one span, and other listeners are counted afterwards. The days and their noise are seeded. */
class DrySpellsTest {
    private static final int START = 704;
    private static final int END = 736;
    private static final int LAST = MINUTES - 1;
    private static final String UPPER_END = "the upper end of a key of the span's last minutes";

    @ParameterizedTest
    @CsvSource({"false, 736, 200", "false, 900, 200", "false, 0, 50", "true, 736, 200", "true, 900, 200", "true, 0, 50"
    })
    void aKeyOfTheDryMinutesStaysInItsInterval(boolean selfSet, int othersCome, int othersEvents) {
        Calibration day = calibration(selfSet);
        SimulatedDay others = SimulatedDay.beginningAt(othersCome, day, othersEvents, 2e6, 1);

        assertHoldsAKeyOfTheLastMinutes(crowd(day, 18).joinedBy(others));
    }

    @Test
    void soItDoesWhereTheCrowdRanOutJustBeforeTheSpansEnd() {
        assertHoldsAKeyOfTheLastMinutes(crowd(calibration(true), 27));
    }

    /** The ratio leaps and falls then too. */
    @ParameterizedTest
    @CsvSource({"false, 0", "false, 320", "true, 0", "true, 320"})
    void fansWhoRepeatAReleaseLeaveOtherKeysAUsefulUpperEnd(boolean selfSet, int released) {
        Calibration day = calibration(selfSet);
        SimulatedDay fans = SimulatedDay.playedIn(Hours.between(released, released + 64), day, 1200, 5e5, 1, 1);

        Reading key = new SimulatedDay(day, 92, 2e6).joinedBy(fans).playedOnly(0, 24, 0.003, LAST);

        assertThat(key.estimate().withheld()).isFalse();
        assertThat(key.estimate().high()).isBetween(key.raw(), 2 * key.raw());
    }

    /** Neither paces its listeners. */
    private static Calibration calibration(boolean selfSet) {
        return Calibration.of(
                selfSet ? CapChooser.firstDay(Parameters.DEFAULT) : Parameters.DEFAULT.withCaps(Caps.DEFAULT.fixed()));
    }

    private static SimulatedDay crowd(Calibration day, int minutesThatPointsLast) {
        int dailyPace = day.parameters().caps().points() * MINUTES / minutesThatPointsLast;
        return SimulatedDay.ofAlikeListeners(Hours.between(START, END), day, dailyPace, 1e6, 0);
    }

    private static void assertHoldsAKeyOfTheLastMinutes(SimulatedDay crowd) {
        Reading key = crowd.playedInMinutes(END - 4, END, 0.003).at(LAST);
        if (!key.estimate().withheld()) {
            assertThat(key.estimate().high()).as(UPPER_END).isGreaterThanOrEqualTo(key.raw());
        }
    }
}
