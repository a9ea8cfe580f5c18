package hushcount.privacy.estimate.older;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Fixtures;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.Tallies;
import hushcount.privacy.TallyRule;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.Estimator;
import hushcount.privacy.estimate.SimulatedDay;
import hushcount.privacy.estimate.Waypoints;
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

class HalvesEstimatorTest {
    private static final int MINUTE = 655;
    private static final Parameters PARAMETERS =
            Parameters.DEFAULT.withCaps(new Caps(120, 4, 0, Repeats.SPACED)).withVersions(versions(3));
    private static final Calibration CALIBRATION = Calibration.of(PARAMETERS);

    private static final TallyRule RULE = new TallyRule(PARAMETERS, 0);

    private final Estimator ofAll =
            new HalvesEstimator(CALIBRATION, 0, 0, tallies(1e9, 1.02e9, 2.5e8, 2.55e8), (_, _) -> 0);

    private static RuleVersions versions(int estimator) {
        return new RuleVersions(Math.min(3, estimator), estimator);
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
        assertThat(IntStream.of(0, 63, 64, 94, 95, MINUTE, 1439).map(HalvesEstimator::anchor))
                .containsExactly(0, 63, 63, 63, 95, 639, 1439);
        assertThat(IntStream.of(0, 63, 64, 94, 95, MINUTE, 1439).map(HalvesEstimator::earlierAnchor))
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
                Estimator estimator = new HalvesEstimator(CALIBRATION, 0, 0, tallies, (_, _) -> 0).ofGroup(tallies);
                estimator.total(minute, steady(1000), 1000);
                assertThat(HalvesEstimator.tallyMinutes(minute)).containsAll(read);
                estimator.change(since, minute, 1000, steady(1000), 1000);
                assertThat(IntStream.of(since, minute).flatMap(HalvesEstimator::tallyMinutes))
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
        assertThat(refused(new HalvesEstimator(CALIBRATION, 0, 0, tallies(1e9, 1e9, 0, 5e8), (_, _) -> 0)))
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
        Estimator exact = new HalvesEstimator(
                Calibration.of(PARAMETERS.withEpsilon(1e7)), 0, 0, tallies(30, 90, 0, 0), (_, _) -> 0);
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
        Estimate uncapped = new HalvesEstimator(CALIBRATION, 0, 0, tallies(1e9, 1.02e9, 0, 0), (_, _) -> 0)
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
    @CsvSource({
        "2, 2016, 4000, true",
        "2, 2016, 15000, true",
        "2, 92, 4000, false",
        "2, 92, 10000, false",
        "3, 2016, 4000, true",
        "3, 2016, 15000, true",
        "3, 92, 90000, false",
        "4, 2016, 4000, true",
        "4, 92, 90000, false"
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
                .noneMatch(draw -> new HalvesEstimator(calibration, 0, 0, tallies, activity.apply(draw))
                        .total(MINUTE, steady(listeners), listeners)
                        .unbounded());
    }

    @ParameterizedTest
    @CsvSource({"2, 4.5, false", "2, 6, true", "3, 4.5, false", "3, 6, true"})
    void aSmallAudiencesCappedEventsMustBeFarBeyondNoiseToFlagIt(int version, double deviations, boolean flagged) {
        int index = Tallies.indexOf(Tallies.ALL_COUNTED, 0);
        Estimator.Published tallies =
                (tier, minute) -> tier == 1 ? Math.round(deviations * CALIBRATION.stddev(index, minute)) : 0;
        Estimator estimator = new HalvesEstimator(
                Calibration.of(PARAMETERS.withVersions(versions(version))), 0, 0, tallies, (_, _) -> 0);
        assertThat(estimator.total(MINUTE, steady(100), 100).unbounded()).isEqualTo(flagged);
    }

    @ParameterizedTest
    @CsvSource({"2, 8000", "3, 15000", "4, 15000"})
    void theUpperEndDoesNotAllowForHeavyListeningThatIsRuledOut(int version, int listeners) {
        SimulatedDay day =
                new SimulatedDay(Calibration.of(Parameters.DEFAULT.withVersions(versions(version))), 92, listeners);
        assertThat(day.total(MINUTES - 1).high()).isBetween(day.raw(MINUTES - 1), 3 * day.raw(MINUTES - 1));
    }
}
