package hushcount.privacy.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Additions;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.Fixtures;
import hushcount.privacy.Interval;
import hushcount.privacy.KeptShare;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Publishing;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Repeats;
import hushcount.privacy.RollupCaps;
import hushcount.privacy.RollupRule;
import hushcount.privacy.Tree;
import hushcount.privacy.admission.Admission;
import hushcount.privacy.noise.Publisher;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DailyEstimatorTest {
    private static final int LAST = Tree.MINUTES - 1;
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

    /** The table is of a day on which the same listeners spread their events over many artists. */
    @Test
    void anIntervalHoldsOrEndsOnceListenersStayWithOneArtist() {
        assertThat(artistOf(2000, 250).withheld()).isTrue();
        assertThat(artistOf(2000, 150).high()).isGreaterThanOrEqualTo(2000 * 150);
        assertThat(artistOf(2000, 150).withheld()).isFalse();
    }

    /** Through the real caps and noise. */
    private static Estimate artistOf(int listeners, int eventsEach) {
        var rule = new RollupRule(List.of(), Map.of(), Publishing.DAILY, new KeptShare.Table(1, TABLE));
        var artists = new KeySpec(List.of("artist"), 0.3, new RollupCaps(100_000, 128, Repeats.SQUARED), rule);
        Calibration day =
                Calibration.of(Parameters.DEFAULT.tryRollups(List.of(artists)).orElseThrow());
        Admission admission = new Admission(day);
        Additions additions = new Additions(1);
        SplittableRandom random = new SplittableRandom(1);
        long counted = 0;
        long noted = 0;
        for (int listener = 0; listener < listeners; listener++) {
            Arrays.fill(admission.capStates, 0);
            Arrays.fill(admission.keyStates, 0);
            for (int event = 0; event < eventsEach; event++) {
                long id = random.nextLong();
                int countedKeys = admission.countOn(admission.standingAlone, 0, id);
                counted += countedKeys >>> 1;
                noted += additions.notes(admission, countedKeys | 1, id) ? 1 : 0;
            }
        }
        Publisher publisher = new Publisher(new DayPlan(Fixtures.DAY, day, Fixtures.SECRET));
        byte[] key = KeyCodec.encode(1, List.of("Ada"));
        long count = publisher.publish(key, 0, key.length, LAST, counted);
        long notes = publisher.publish(RefusedListeners.keyOf(key), 0, key.length, LAST, noted);
        Estimate estimate = DailyEstimator.of(TABLE, Interval.ofRow(count, day.stddev(1, LAST)), 0, 1);
        return new RefusedCrowd(day, 1)
                .total(estimate, count, LAST, new RefusedCrowd.Notes(_ -> notes, _ -> Double.POSITIVE_INFINITY));
    }

    @Test
    void heavierListeningWidensOnlyTheUpperEnd() {
        Calibration day = Calibration.of(Parameters.DEFAULT);
        SimulatedDay measured = new SimulatedDay(day, 92, 2e7);
        var table = new KeptShare.Table(1000 * measured.raw(LAST), TABLE);
        double growth = DailyEstimator.growth(table, new SimulatedDay(day, 112, 2e7).estimator(), LAST)
                .orElseThrow();
        Interval count = Interval.ofRow(800_000, NOISE);
        Estimate usual = estimate(count.count());
        Estimate heavier = DailyEstimator.of(TABLE, count, 0, growth);

        assertThat(DailyEstimator.growth(table, measured.estimator(), LAST)).hasValue(1);
        // The caps have refused all that was played more.
        assertThat(heavier.high()).isGreaterThan(usual.value() * 112 / 92);
        assertThat(usual.high()).isLessThan(usual.value() * 112 / 92);
        assertThat(heavier.value()).isEqualTo(usual.value());
        assertThat(heavier.low(count)).isEqualTo(usual.low(count));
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
