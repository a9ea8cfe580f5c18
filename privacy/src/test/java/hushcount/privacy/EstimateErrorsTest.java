package hushcount.privacy;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.privacy.SimulatedDay.Reading;
import hushcount.privacy.SimulatedDay.Track;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An estimate that is far off should be flagged. The days and their noise are seeded. */
class EstimateErrorsTest {
    private static final Calibration CALIBRATION = Calibration.of(Parameters.DEFAULT);
    private static final String UNFLAGGED = "an estimate that is not flagged";
    private static final int LAST = MINUTES - 1;

    /** The estimator was fitted on draws below the first. */
    private static final int FIRST_DRAW = 100;

    private static final int DRAWS = 12;
    private static final int SAMPLE = 1000;

    @Test
    void aSmallHeavyAudiencesEstimateIsCloseOrFlagged() {
        assertCloseOrFlagged(new SimulatedDay(CALIBRATION, 2016, 1000, 1000).playedOnly(0, 24, 0.05, LAST));
    }

    @Test
    void aSmallAudiencesIntervalHoldsHoweverMuchItPlays() {
        Reading key = new SimulatedDay(CALIBRATION, 8000, 1000, 1000).playedOnly(0, 24, 0.05, LAST);
        if (!key.estimate().saturated()) {
            assertThat(key.estimate().high()).as(UNFLAGGED).isGreaterThanOrEqualTo(key.raw());
        }
    }

    @Test
    void aNightKeysEstimateIsCloseOrFlaggedAtTheDaysEnd() {
        assertCloseOrFlagged(new SimulatedDay(CALIBRATION, 3240, 1e7).playedOnly(0, 3, 0.01, LAST));
    }

    @Test
    void anEstimateStandsStillWhileItsKeyIsNotPlayed() {
        Track key = new SimulatedDay(CALIBRATION, 92, 2e6).playedOnly(0, 12, 0.01);
        long[] afternoon = IntStream.range(720, MINUTES)
                .mapToLong(minute -> key.at(minute).estimate().value())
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

    @ParameterizedTest
    @CsvSource({
        "2016, 1000, false",
        "2016, 4000, false",
        "400, 15000, false",
        "92, 15000, true",
        "400, 90000, true",
        "2016, 90000, true",
        "2016, 2e6, true"
    })
    void whatIsShownIsCloseAndWithinItsInterval(int events, double listeners, boolean mostlyShown) {
        List<SimulatedDay> days = IntStream.range(FIRST_DRAW, FIRST_DRAW + DRAWS)
                .mapToObj(draw -> new SimulatedDay(CALIBRATION, events, listeners, SAMPLE, draw, 0, 0))
                .toList();
        Function<Function<SimulatedDay, Stream<Reading>>, List<Reading>> read =
                readings -> days.stream().flatMap(readings).toList();
        List<Reading> steady = read.apply(day -> totals(day.playedOnly(0, 24, 0.05)));

        assertHold("a steady key", steady);
        assertHold("its hours", read.apply(day -> hours(day.playedOnly(0, 24, 0.05))));
        assertHold("a night key", read.apply(day -> totals(day.playedOnly(0, 3, 0.05))));
        assertHold("its change since 00:20", read.apply(day -> changes(day.playedOnly(0, 3, 0.05), 20)));
        assertHold("a key that stops at noon", read.apply(day -> totals(day.playedOnly(0, 12, 0.05))));
        assertHold("an evening key", read.apply(day -> totals(day.playedOnly(18, 24, 0.05))));
        if (mostlyShown) {
            assertThat(steady).filteredOn(key -> key.estimate().withheld()).hasSizeLessThan(steady.size() / 2);
        }
    }

    @Test
    void manyBotsDoNotInflateTheOtherKeys() {
        assertCloseOrFlagged(botDay(40, 30_000).playedOnly(0, 24, 0.01, LAST));
    }

    @Test
    @KnownBug(ids = "A24", shownBy = UNFLAGGED)
    void someBotsLeaveTheOtherKeysInTheirIntervals() {
        Stream<Reading> readings = totals(botDay(100, 1000).playedOnly(0, 24, 0.01));
        assertThat(readings.filter(key -> !key.estimate().withheld() && isOutsideItsInterval(key))
                        .count())
                .as(UNFLAGGED)
                .isLessThan(minutes().count() / 10);
    }

    @Test
    void aKeyThatManyBotsLoopIsFlagged() {
        assertCloseOrFlagged(botDay(40, 30_000).looped().at(LAST));
    }

    /** No estimator can pass this and show other keys: what is published must hardly depend on one listener. */
    @Test
    @KnownBug(ids = "A14", shownBy = UNFLAGGED)
    void aKeyThatAFewBotsLoopIsFlagged() {
        assertCloseOrFlagged(botDay(1, 5000).looped().at(LAST));
    }

    @Test
    @KnownBug(ids = "A25", shownBy = UNFLAGGED)
    void unplayedKeysDoNotBringBackAGuess() {
        for (int draw = FIRST_DRAW; draw < FIRST_DRAW + DRAWS; draw++) {
            SimulatedDay day = new SimulatedDay(CALIBRATION, 2016, 90_000, SAMPLE, draw, 0, 0);
            Track night = day.playedOnly(0, 1, 0.002);
            List<Track> unplayed = day.unplayed(100);
            minutes().filter(minute -> night.at(minute).estimate().withheld()).forEach(minute -> {
                Reading alone = night.at(minute);
                Estimate sum = unplayed.stream()
                        .map(key -> key.at(minute).estimate())
                        .reduce(alone.estimate(), Estimate::plus);
                if (!sum.withheld()) {
                    assertThat(sum.value() - 3 * Math.sqrt(sum.variance()))
                            .as("%s: %d for %d at %d", UNFLAGGED, sum.value(), alone.raw(), minute)
                            .isLessThanOrEqualTo(2.0 * (double) alone.raw());
                }
            });
        }
    }

    @Test
    @KnownBug(ids = "A29", shownBy = UNFLAGGED)
    void aHitThatOrdinaryListenersRepeatStaysInItsInterval() {
        List<Reading> hits = IntStream.range(FIRST_DRAW, FIRST_DRAW + DRAWS)
                .mapToObj(draw -> new SimulatedDay(CALIBRATION, 50, 30_000, SAMPLE, draw, 0, 0, 0.09)
                        .looped()
                        .at(LAST))
                .toList();
        assertThat(hits.stream()
                        .filter(hit -> !hit.estimate().withheld()
                                && hit.raw() > hit.estimate().high())
                        .count())
                .as(UNFLAGGED)
                .isLessThanOrEqualTo(DRAWS / 10);
    }

    private static SimulatedDay botDay(int botsIn4000, int loops) {
        return new SimulatedDay(CALIBRATION, 92, 2e6, 4000, FIRST_DRAW, botsIn4000, loops);
    }

    private static IntStream minutes() {
        return IntStream.iterate(LAST, minute -> minute >= 60, minute -> minute - 7);
    }

    private static Stream<Reading> totals(Track key) {
        return minutes().mapToObj(key::at);
    }

    private static Stream<Reading> changes(Track key, int since) {
        return minutes().mapToObj(minute -> key.between(since, minute));
    }

    private static Stream<Reading> hours(Track key) {
        return IntStream.range(1, 24).mapToObj(hour -> key.between(60 * hour - 1, 60 * hour + 59));
    }

    /** A day's readings share their noise, so a 95% interval is asked to hold nine in ten of them. */
    private static void assertHold(String what, List<Reading> readings) {
        List<Reading> shown = readings.stream()
                .filter(key -> key.raw() > 0 && !key.estimate().withheld())
                .toList();
        assertThat(shown.stream()
                        .filter(EstimateErrorsTest::isOutsideItsInterval)
                        .count())
                .as("outside the interval: " + what)
                .isLessThanOrEqualTo(readings.size() / 10);
        assertThat(shown.stream().filter(EstimateErrorsTest::isFarOff).count())
                .as("far off: " + what)
                .isLessThanOrEqualTo(readings.size() / 40);
    }

    private static boolean isOutsideItsInterval(Reading key) {
        return key.raw() < key.estimate().low(Interval.ofRow(0, 0))
                || key.raw() > key.estimate().high();
    }

    /** By a factor of two, beyond the count's own noise. */
    private static boolean isFarOff(Reading key) {
        double noise = 3 * Math.sqrt(key.estimate().variance());
        double value = (double) key.estimate().value();
        return value - noise > 2.0 * (double) key.raw() || 2 * (value + noise) < (double) key.raw();
    }

    private static void assertCloseOrFlagged(Reading key) {
        if (!key.estimate().withheld()) {
            assertThat(key.estimate().value()).as(UNFLAGGED).isBetween(key.raw() / 2, 2 * key.raw());
        }
    }
}
