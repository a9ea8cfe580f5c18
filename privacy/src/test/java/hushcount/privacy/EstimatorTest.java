package hushcount.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.privacy.Estimator.Reading;
import hushcount.privacy.Estimator.Trend;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EstimatorTest {
    private static final int MINUTE = 655;

    private final Estimator estimator = new Estimator(Calibration.of(Parameters.DEFAULT), MINUTE);
    private final Trend ofAll = estimator.ofAll(
            new Reading(100_000_000, 100_000_000, 102_000_000), new Reading(25_000_000, 25_000_000, 25_500_000));

    @Test
    void anchorsEndSpansOfThirtyTwoMinutes() {
        assertThat(IntStream.of(0, 63, 64, 94, 95, MINUTE, 1439).map(Estimator::anchor))
                .containsExactly(0, 63, 63, 63, 95, 639, 1439);
        assertThat(IntStream.of(0, 63, 64, 94, 95, MINUTE, 1439).map(Estimator::earlierAnchor))
                .containsExactly(0, 63, 63, 63, 63, 607, 1407);
    }

    @Test
    void aSteadyKeyIsCarriedFromItsAnchorAndScaledUp() {
        assertThat(estimator.estimate(0, 1000, 1150, ofAll)).isCloseTo((long) (1000 * 1.02 * 1.25), within(1L));
    }

    @Test
    void aSpikeIsFollowed() {
        assertThat(estimator.estimate(0, 1000, 20_000, ofAll)).isCloseTo(25_000L, within(30L));
    }

    @Test
    void aSuddenFloodOfCappedEventsIsFollowed() {
        Reading counted = new Reading(100_000_000, 100_000_000, 100_000_000);
        assertThat(estimator.ofAll(counted, new Reading(0, 0, 50_000_000)).capped())
                .isCloseTo(0.5, within(0.001));
    }

    @Test
    void aLargeGroupHasItsOwnTrendAndASmallOneEveryones() {
        assertThat(estimator
                        .ofGroup(
                                new Reading(9_900_000, 9_900_000, 10_000_000),
                                new Reading(4_950_000, 4_950_000, 5_000_000),
                                ofAll)
                        .capped())
                .isCloseTo(0.5, within(0.001));
        assertThat(estimator
                        .ofGroup(new Reading(-800, -800, 300), new Reading(900, 900, 4000), ofAll)
                        .capped())
                .isCloseTo(0.25, within(0.005));
        assertThat(estimator
                        .ofGroup(new Reading(0, 0, -300), new Reading(0, 0, 4000), ofAll)
                        .capped())
                .isEqualTo(ofAll.capped());
    }

    @Test
    void withoutNoiseOrCappedEventsTheEstimateIsTheCount() {
        Estimator exact = new Estimator(Calibration.of(Parameters.DEFAULT.withEpsilon(1e7)), MINUTE);
        Trend trend = exact.ofAll(new Reading(3, 3, 9), new Reading(0, 0, 0));
        assertThat(LongStream.of(0, 7, 8, 1L << 40).map(count -> exact.estimate(0, count / 2, count, trend)))
                .containsExactly(0L, 7L, 8L, 1L << 40);
    }
}
