package hushcount.privacy;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An estimate that is far off should be flagged. The days and their noise are seeded. */
class EstimateErrorsTest {
    private static final Calibration CALIBRATION = Calibration.of(Parameters.DEFAULT);
    private static final String UNFLAGGED = "an estimate that is not flagged";
    private static final int LAST = MINUTES - 1;

    @Test
    @KnownBug(ids = "A14", shownBy = UNFLAGGED)
    void aSmallHeavyAudiencesEstimateIsCloseOrFlagged() {
        assertCloseOrFlagged(new SimulatedDay(CALIBRATION, 2016, 1000, 1000).playedOnly(0, 24, 0.05, LAST));
    }

    @Test
    @KnownBug(ids = "A14", shownBy = UNFLAGGED)
    void aSmallAudiencesIntervalHoldsHoweverMuchItPlays() {
        SimulatedDay.Reading key = new SimulatedDay(CALIBRATION, 8000, 1000, 1000).playedOnly(0, 24, 0.05, LAST);
        if (!key.estimate().saturated()) {
            assertThat(key.estimate().high()).as(UNFLAGGED).isGreaterThanOrEqualTo(key.raw());
        }
    }

    @Test
    @KnownBug(ids = "A15", shownBy = UNFLAGGED)
    void aNightKeysEstimateIsCloseOrFlaggedAtTheDaysEnd() {
        assertCloseOrFlagged(new SimulatedDay(CALIBRATION, 3240, 1e7).playedOnly(0, 3, 0.01, LAST));
    }

    @Test
    @KnownBug(ids = "A15", shownBy = "a minute's step")
    void anEstimateStandsStillWhileItsKeyIsNotPlayed() {
        SimulatedDay day = new SimulatedDay(CALIBRATION, 92, 2e6);
        long[] afternoon = IntStream.range(720, 900)
                .mapToLong(
                        minute -> day.playedOnly(0, 12, 0.01, minute).estimate().value())
                .toArray();
        long largest = IntStream.range(1, afternoon.length)
                .mapToLong(minute -> Math.abs(afternoon[minute] - afternoon[minute - 1]))
                .max()
                .orElseThrow();
        double noise = IntStream.range(720, 900)
                .mapToDouble(minute -> CALIBRATION.stddev(0, minute))
                .max()
                .orElseThrow();
        assertThat((double) largest).as("a minute's step").isLessThan(10 * noise);
    }

    private static void assertCloseOrFlagged(SimulatedDay.Reading key) {
        if (!key.estimate().saturated()) {
            assertThat(key.estimate().value()).as(UNFLAGGED).isBetween(key.raw() / 2, 2 * key.raw());
        }
    }
}
