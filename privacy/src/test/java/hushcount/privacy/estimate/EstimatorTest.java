package hushcount.privacy.estimate;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Fixtures;
import hushcount.privacy.Interval;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.Tallies;
import hushcount.privacy.TallyRule;
import hushcount.privacy.noise.Publisher;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EstimatorTest {
    private static final int MINUTE = 655;
    private static final Parameters PARAMETERS = Parameters.DEFAULT.withCaps(new Caps(120, 4, 0, Repeats.SPACED));
    private static final Calibration CALIBRATION = Calibration.of(PARAMETERS);
    /** The second estimator shows an estimate until there is evidence against it, and a guess even then. */
    private static final RuleVersions SECOND = new RuleVersions(2, 2);

    private static final TallyRule RULE = new TallyRule(PARAMETERS, 0);

    private final Estimator ofAll = new Estimator(CALIBRATION, 0, tallies(1e9, 1.02e9, 2.5e8, 2.55e8), (_, _) -> 0);

    private static RuleVersions versions(int estimator) {
        return new RuleVersions(estimator, estimator);
    }

    /** Tallies of so many counted and capped events, before the present minute and at it. */
    private static Estimator.Published tallies(double counted, double countedNow, double capped, double cappedNow) {
        double[][] events = {{counted, countedNow}, {capped, cappedNow}};
        return (tier, minute) ->
                tier > 1 ? 0 : Math.round(events[tier][minute < MINUTE ? 0 : 1] / (double) RULE.stride(tier));
    }

    /** These tallies stand still until the present minute, and so does such a key. */
    private static Waypoints steady(long atAnchor) {
        return new Waypoints(atAnchor, atAnchor, atAnchor);
    }

    private static double refused(Estimator estimator) {
        return estimator.total(MINUTE, steady(1000L), 1000).refusedShare();
    }

    @Test
    void anchorsEndSpansOfThirtyTwoMinutes() {
        assertThat(IntStream.of(0, 63, 64, 94, 95, MINUTE, 1439).map(Estimator::anchor))
                .containsExactly(0, 63, 63, 63, 95, 639, 1439);
        assertThat(IntStream.of(0, 63, 64, 94, 95, MINUTE, 1439).map(Estimator::earlierAnchor))
                .containsExactly(0, 63, 63, 63, 63, 607, 1407);
    }

    @Test
    void talliesAreReadOnlyAtTheMinutesThatAreAskedFor() {
        Set<Integer> read = new HashSet<>();
        Estimator.Published tallies = (tier, minute) -> {
            read.add(minute);
            return tier > 1 ? 0 : 100_000L * (minute + 1);
        };
        for (int minute = 1; minute < MINUTES; minute++) {
            for (int since : new int[] {minute / 10, minute * 2 / 3, minute - 1}) {
                read.clear();
                Estimator estimator = new Estimator(CALIBRATION, 0, tallies, (_, _) -> 0).ofGroup(tallies);
                estimator.total(minute, steady(1000), 1000);
                assertThat(Estimator.tallyMinutes(minute)).containsAll(read);
                estimator.change(since, minute, 1000, steady(1000), 1000);
                assertThat(IntStream.of(since, minute).flatMap(Estimator::tallyMinutes))
                        .containsAll(read);
            }
        }
    }

    @Test
    void aSteadyKeyIsCarriedFromItsAnchorAndScaledUp() {
        assertThat(ofAll.total(MINUTE, steady(1000L), 1150).value()).isCloseTo((long) (1000 * 1.02 * 1.25), within(1L));
    }

    @Test
    void aSpikeIsFollowed() {
        assertThat(ofAll.total(MINUTE, steady(1000L), 20_000).value()).isCloseTo(25_000L, within(20L));
    }

    @Test
    void aSuddenFloodOfCappedEventsIsFollowed() {
        assertThat(refused(new Estimator(CALIBRATION, 0, tallies(1e9, 1e9, 0, 5e8), (_, _) -> 0)))
                .isCloseTo(1 / 3.0, within(0.001));
    }

    @Test
    void aLargeGroupHasItsOwnTrendAndASmallOneEveryones() {
        assertThat(refused(ofAll.ofGroup(tallies(0.99e8, 1e8, 4.95e7, 5e7)))).isCloseTo(1 / 3.0, within(0.001));
        assertThat(refused(ofAll.ofGroup(tallies(-8000, 3000, 9000, 40_000)))).isCloseTo(0.2, within(0.004));
        assertThat(refused(ofAll.ofGroup(tallies(0, -3000, 0, 40_000)))).isEqualTo(refused(ofAll));
    }

    @Test
    void withoutNoiseOrCappedEventsTheEstimateIsTheCount() {
        Estimator exact =
                new Estimator(Calibration.of(PARAMETERS.withEpsilon(1e7)), 0, tallies(30, 90, 0, 0), (_, _) -> 0);
        assertThat(LongStream.of(0, 7, 8, 1L << 40)
                        .map(count ->
                                exact.total(MINUTE, steady(count / 2), count).value()))
                .containsExactly(0L, 7L, 8L, 1L << 40);
        assertThat(exact.change(MINUTE - 1, MINUTE, 100, steady(100), 700).value())
                .isEqualTo(600);
    }

    @Test
    void aLargeKeysIntervalAllowsForBiasWhereEventsAreRefused() {
        Estimate estimate = ofAll.total(MINUTE, steady(1_000_000L), 1_020_000);
        assertThat((double) estimate.high() / estimate.value()).isBetween(1.04, 1.2);
        Estimate uncapped = new Estimator(CALIBRATION, 0, tallies(1e9, 1.02e9, 0, 0), (_, _) -> 0)
                .total(MINUTE, steady(1_000_000L), 1_020_000);
        assertThat((double) uncapped.high() / uncapped.value()).isBetween(1.0, 1.003);
    }

    @Test
    void inASumBiasAddsUpAndNoiseAveragesOut() {
        Estimate large = ofAll.total(MINUTE, steady(1_000_000L), 1_020_000);
        assertThat(large.plus(large).high()).isCloseTo(2 * large.high(), withinPercentage(0.1));
        Estimate up = ofAll.total(MINUTE, steady(100L), 100);
        Estimate nothing = IntStream.range(0, 5000)
                .mapToObj(_ -> up.plus(ofAll.total(MINUTE, steady(-100L), -100)))
                .reduce(Estimate.ZERO, Estimate::plus);
        assertThat(nothing.high()).isCloseTo(100 * (up.high() - up.value()), withinPercentage(5));
    }

    @ParameterizedTest
    @CsvSource({"92, false", "150, false", "3240, true"})
    void aSteadyKeyIsEstimatedAllDayAndFlaggedIfItsCountFreezes(int eventsPerListener, boolean frozen) {
        SimulatedDay day = new SimulatedDay(CALIBRATION, eventsPerListener, 1e7);
        assertThat(day.total(MINUTES - 1).value()).isCloseTo(day.raw(MINUTES - 1), withinPercentage(3));
        assertThat(day.total(MINUTES - 1).saturated()).isEqualTo(frozen);
        SimulatedDay second = new SimulatedDay(Calibration.of(PARAMETERS.withVersions(SECOND)), eventsPerListener, 1e7);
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
    @CsvSource({
        "2, 2016, 4000, true",
        "2, 2016, 15000, true",
        "2, 92, 4000, false",
        "2, 92, 10000, false",
        "3, 2016, 4000, true",
        "3, 2016, 15000, true",
        "3, 92, 90000, false"
    })
    void aSmallAudiencesEstimateIsFlaggedIfItsTalliesShowItFarTooLow(
            int version, int events, int listeners, boolean flagged) {
        SimulatedDay day =
                new SimulatedDay(Calibration.of(Parameters.DEFAULT.withVersions(versions(version))), events, listeners);
        Estimate total = day.total(MINUTES - 1);
        assertThat((flagged ? 2 * total.value() : total.high()) < day.raw(MINUTES - 1))
                .isEqualTo(flagged);
        assertThat(total.saturated()).isEqualTo(flagged);
        assertThat(day.change(1379, 1439).saturated()).isEqualTo(flagged);
    }

    @ParameterizedTest
    @ValueSource(ints = {2000, 4000, 8000, 15_000, 30_000})
    void heavyListenersEstimateIsBoundedOrFlaggedInAnAudienceTooSmallForTheTallies(int listeners) {
        SimulatedDay day = new SimulatedDay(Calibration.of(Parameters.DEFAULT), 2016, listeners);
        assertThat(IntStream.of(655, 719, 1000, MINUTES - 1))
                .allMatch(minute ->
                        day.total(minute).saturated() || day.total(minute).high() >= day.raw(minute));
    }

    @ParameterizedTest
    @CsvSource({"300, true", "1000, true", "300, false", "1000, false", "2000, false"})
    void theUpperEndAllowsForHeavyListeningThatASmallAudienceCannotRuleOut(int listeners, boolean selfSet) {
        SimulatedDay day =
                new SimulatedDay(selfSet ? Calibration.of(Parameters.DEFAULT) : CALIBRATION, 2016, listeners);
        assertThat(IntStream.range(180, MINUTES))
                .allMatch(minute ->
                        day.total(minute).saturated() || day.total(minute).high() >= day.raw(minute));
    }

    @ParameterizedTest
    @CsvSource({"2, 300", "2, 3000", "2, 25000", "3, 300", "3, 3000", "3, 25000"})
    void noiseInTheActivityDoesNotFlagASmallAudienceOfLightListeners(int version, int listeners) {
        Calibration calibration = Calibration.of(Parameters.DEFAULT.withVersions(versions(version)));
        Publisher publisher = Fixtures.publisher(calibration);
        // Each draw has keys of its own, and so noise of its own.
        IntFunction<Estimator.Published> activity = draw -> (position, minute) -> {
            byte[] key = KeyCodec.encode(Activity.KEY_INDEX, List.of(draw + "/" + position));
            return publisher.publish(key, 0, key.length, minute, position == 0 ? listeners : 0);
        };
        Estimator.Published tallies = tallies(listeners, listeners, 0, 0);
        assertThat(IntStream.range(0, 4000))
                .noneMatch(draw -> new Estimator(calibration, 0, tallies, activity.apply(draw))
                        .total(MINUTE, steady(listeners), listeners)
                        .unbounded());
    }

    @ParameterizedTest
    @CsvSource({"2, 4.5, false", "2, 6, true", "3, 4.5, false", "3, 6, true"})
    void aSmallAudiencesCappedEventsMustBeFarBeyondNoiseToFlagIt(int version, double deviations, boolean flagged) {
        int index = Tallies.indexOf(Tallies.ALL_COUNTED, 0);
        Estimator.Published tallies =
                (tier, minute) -> tier == 1 ? Math.round(deviations * CALIBRATION.stddev(index, minute)) : 0;
        Estimator estimator =
                new Estimator(Calibration.of(PARAMETERS.withVersions(versions(version))), 0, tallies, (_, _) -> 0);
        assertThat(estimator.total(MINUTE, steady(100), 100).unbounded()).isEqualTo(flagged);
    }

    @ParameterizedTest
    @CsvSource({"2, 8000", "3, 15000"})
    void theUpperEndDoesNotAllowForHeavyListeningThatIsRuledOut(int version, int listeners) {
        SimulatedDay day =
                new SimulatedDay(Calibration.of(Parameters.DEFAULT.withVersions(versions(version))), 92, listeners);
        assertThat(day.total(MINUTES - 1).high()).isBetween(day.raw(MINUTES - 1), 3 * day.raw(MINUTES - 1));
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
        SimulatedDay day = new SimulatedDay(Calibration.of(Parameters.DEFAULT.withEpsilon(epsilon)), events, listeners);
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
        SimulatedDay.Reading key =
                new SimulatedDay(Calibration.of(Parameters.DEFAULT), events, 1e7).playedOnly(12, 24, 0.01, MINUTES - 1);
        assertThat(key.estimate().value()).isCloseTo(key.raw(), withinPercentage(8));
    }

    @Test
    void pacedCountsAreNotSaturatedHoweverFewAreCounted() {
        // The usual sample of listeners would put an evening hour 7% off by chance.
        SimulatedDay day = new SimulatedDay(Calibration.of(Parameters.DEFAULT), 3240, 1e7, 20_000);
        Estimate total = day.total(MINUTES - 1);
        assertThat(total.refusedPercent()).isGreaterThan(90);
        assertThat(total.saturated()).isFalse();
        assertThat(total.value()).isCloseTo(day.raw(MINUTES - 1), withinPercentage(3));
        assertThat(day.change(1199, 1259).value()).isCloseTo(day.raw(1259) - day.raw(1199), withinPercentage(10));
    }
}
