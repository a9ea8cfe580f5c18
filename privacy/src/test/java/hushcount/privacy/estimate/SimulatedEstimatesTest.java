package hushcount.privacy.estimate;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Interval;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.RuleVersions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What both of the estimators that withhold guesses must make of one simulated day. */
@ParameterizedClass
@ValueSource(ints = {3, 4})
class SimulatedEstimatesTest {
    private final Calibration selfSet;
    private final Calibration fixed;

    SimulatedEstimatesTest(int version) {
        Parameters parameters = Parameters.DEFAULT.withVersions(new RuleVersions(3, version));
        selfSet = Calibration.of(parameters);
        fixed = Calibration.of(parameters.withCaps(new Caps(120, 4, 0, Repeats.SPACED)));
    }

    @ParameterizedTest
    @CsvSource({"92, false", "150, false", "3240, true"})
    void aSteadyKeyIsEstimatedAllDayAndFlaggedIfItsCountFreezes(int eventsPerListener, boolean frozen) {
        SimulatedDay day = new SimulatedDay(fixed, eventsPerListener, 1e7);
        assertThat(day.total(MINUTES - 1).value()).isCloseTo(day.raw(MINUTES - 1), withinPercentage(3));
        assertThat(day.total(MINUTES - 1).saturated()).isEqualTo(frozen);
        SimulatedDay second = new SimulatedDay(
                Calibration.of(fixed.parameters().withVersions(new RuleVersions(2, 2))), eventsPerListener, 1e7);
        for (SimulatedDay each : frozen ? List.of(second) : List.of(second, day)) {
            for (int since : new int[] {59, 719, 1379}) {
                assertThat(each.change(since, since + 60).value())
                        .isCloseTo(each.raw(since + 60) - each.raw(since), withinPercentage(10));
            }
        }
        assertThat(day.change(1379, 1439).withheld()).isEqualTo(frozen);
        assertThat(day.change(1379, 1439).saturated()).isEqualTo(frozen);
    }

    @ParameterizedTest
    @ValueSource(ints = {2000, 4000, 8000, 15_000, 30_000})
    void heavyListenersEstimateIsBoundedOrFlaggedInAnAudienceTooSmallForTheTallies(int listeners) {
        SimulatedDay day = new SimulatedDay(selfSet, 2016, listeners);
        assertThat(IntStream.of(655, 719, 1000, MINUTES - 1))
                .allMatch(minute ->
                        day.total(minute).saturated() || day.total(minute).high() >= day.raw(minute));
    }

    @ParameterizedTest
    @CsvSource({"300, true", "1000, true", "300, false", "1000, false", "2000, false"})
    void theUpperEndAllowsForHeavyListeningThatASmallAudienceCannotRuleOut(int listeners, boolean paced) {
        SimulatedDay day = new SimulatedDay(paced ? selfSet : fixed, 2016, listeners);
        assertThat(IntStream.range(180, MINUTES))
                .allMatch(minute ->
                        day.total(minute).saturated() || day.total(minute).high() >= day.raw(minute));
    }

    @ParameterizedTest
    @CsvSource({
        "92, 1e7, 2",
        "150, 1e7, 2",
        "200, 1e7, 2",
        "200, 200, 1e7",
        "1500, 200, 1e7",
        "600, 1e7, 2",
        "3240, 1e7, 2"
    })
    void theIntervalHoldsAKeyThatIsPlayedOnlyInSomeHours(int events, double listeners, double epsilon) {
        SimulatedDay day =
                new SimulatedDay(Calibration.of(selfSet.parameters().withEpsilon(epsilon)), events, listeners);
        int[][] hoursAndMinute = {{18, 24, 1200}, {18, 24, 1439}, {22, 24, 1439}, {0, 3, 1439}, {0, 12, 1439}};
        for (int[] when : hoursAndMinute) {
            SimulatedDay.Reading key = day.playedOnly(when[0], when[1], 0.01, when[2]);
            Estimate estimate = key.estimate();
            if (estimate.withheld()) {
                // Only where most events are refused, for a key that may have lost none, or has a handful counted.
                assertThat(events >= 600 && (when[0] == 0 || listeners <= 200)).isTrue();
                continue;
            }
            assertThat(key.raw())
                    .as("from %d to %d", when[0], when[1])
                    .isBetween(estimate.low(Interval.ofRow(0, 0)), estimate.high());
            long noise = when[0] > 0 ? 0 : Math.round(Interval.Z_95 * Math.sqrt(estimate.variance()));
            assertThat(estimate.high()).isLessThan(2 * key.raw() + noise);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {92, 200, 3240})
    void aKeyOfTheLaterHalfIsScaledUpByThatHalfsRatio(int events) {
        SimulatedDay.Reading key = new SimulatedDay(selfSet, events, 1e7).playedOnly(12, 24, 0.01, MINUTES - 1);
        assertThat(key.estimate().value()).isCloseTo(key.raw(), withinPercentage(8));
    }

    @Test
    void pacedCountsAreNotSaturatedHoweverFewAreCounted() {
        // The usual sample of listeners would put an evening hour 7% off by chance.
        SimulatedDay day = new SimulatedDay(selfSet, 3240, 1e7, 20_000);
        Estimate total = day.total(MINUTES - 1);
        assertThat(total.refusedPercent()).isGreaterThan(90);
        assertThat(total.saturated()).isFalse();
        assertThat(total.value()).isCloseTo(day.raw(MINUTES - 1), withinPercentage(3));
        assertThat(day.change(1199, 1259).value()).isCloseTo(day.raw(1259) - day.raw(1199), withinPercentage(10));
    }
}
