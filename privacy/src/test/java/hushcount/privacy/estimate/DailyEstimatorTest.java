package hushcount.privacy.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.privacy.Interval;
import hushcount.privacy.KeptShare;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DailyEstimatorTest {
    private static final double NOISE = 1000;
    private static final List<KeptShare> TABLE =
            List.of(new KeptShare(1_000_000, 0.8, 0.04), new KeptShare(100_000_000, 0.4, 0.04));

    private static Estimate estimate(long count) {
        return DailyEstimator.of(TABLE, Interval.ofRow(count, NOISE), 0, 1);
    }

    @ParameterizedTest
    @CsvSource({"8000, 10000, 20", "10000000, 16666667, 40", "160000000, 400000000, 60"})
    void aCountIsDividedByTheShareOfItsSize(long count, long raw, long refusedPercent) {
        assertThat(estimate(count).value()).isEqualTo(raw);
        assertThat(estimate(count).refusedPercent()).isEqualTo(refusedPercent);
        assertThat(estimate(count).saturated()).isFalse();
    }

    @Test
    void theUpperEndAllowsForFansWhoLoseMoreThanTheTableSays() {
        Interval count = Interval.ofRow(6000, 1);
        Estimate estimate = DailyEstimator.of(List.of(new KeptShare(6000, 0.8, 0.02)), count, 2, 1);

        assertThat(estimate.value()).isEqualTo(7500);
        assertThat(estimate.high()).isEqualTo(18_000);
    }

    /** Its listeners were all at the cap on the measured day, so the count stays while their events change. */
    @ParameterizedTest
    @ValueSource(doubles = {0.8, 0.9, 1, 1.1, 1.25})
    void anIntervalHoldsWhereTheCapsTookAllOfADaysChange(double changeOfEvents) {
        Interval count = Interval.ofRow(6000, 1);
        Estimate estimate = DailyEstimator.of(List.of(new KeptShare(6000, 0.6, 0.01)), count, 0, changeOfEvents);

        assertThat(estimate.value()).isEqualTo(10_000);
        assertThat(Math.round(10_000 * changeOfEvents)).isBetween(estimate.low(count), estimate.high());
        assertThat(estimate.high() - estimate.low(count))
                .isLessThan(800 + Math.round(10_000 * Math.abs(changeOfEvents - 1)));
    }

    /** The table is of a day on which the same listeners spread their events over many artists. */
    @Test
    @KnownBug(ids = "A84", shownBy = "the upper end after a change of habits")
    void anIntervalHoldsOnceListenersStayWithOneArtist() {
        long listeners = 1000;
        int perKey = 128;
        int eventsEach = 250;

        assertThat(estimate(listeners * perKey).high())
                .as("the upper end after a change of habits")
                .isGreaterThanOrEqualTo(listeners * eventsEach);
    }

    @Test
    void aKeyFarLargerThanAnyThatWasMeasuredHasOnlyItsCount() {
        Interval count = Interval.ofRow(300_000_000, NOISE);

        assertThat(DailyEstimator.of(TABLE, count, 0, 1).withheld()).isTrue();
        assertThat(DailyEstimator.of(TABLE, count, 0, 1).low(count)).isEqualTo(count.low());
    }

    @Test
    void aShareThatMayBeNearNothingGivesNoEstimate() {
        assertThat(DailyEstimator.of(List.of(new KeptShare(1000, 0.2, 0.1)), Interval.ofRow(1000, 1), 0, 1)
                        .withheld())
                .isTrue();
    }

    @Test
    void theNoiseOfUnplayedKeysCancelsInASum() {
        Estimate sum = estimate(2500).plus(estimate(-2500));

        assertThat(sum.value()).isZero();
        assertThat(sum.biasDown()).isZero();
        assertThat(sum.biasUp()).isZero();
    }

    /** A key keeps its own share on all seven days, so that error does not average away. */
    @ParameterizedTest
    @ValueSource(longs = {0, 2000, 20_000, 500_000})
    void aWeeksIntervalHoldsItsRawTotal(long daily) {
        SplittableRandom random = new SplittableRandom(1);
        long held = IntStream.range(0, 10_000)
                .filter(_ -> {
                    double share = random.nextGaussian(0.8, 0.04);
                    Estimate week = IntStream.range(0, 7)
                            .mapToObj(_ -> estimate(Math.round(random.nextGaussian(share * (double) daily, NOISE))))
                            .reduce(Estimate.ZERO, Estimate::plus);
                    return !week.saturated()
                            && week.low(Interval.ofRow(0, NOISE)) <= 7 * daily
                            && 7 * daily <= week.high();
                })
                .count();

        assertThat(held).isBetween(9400L, 9900L);
    }
}
