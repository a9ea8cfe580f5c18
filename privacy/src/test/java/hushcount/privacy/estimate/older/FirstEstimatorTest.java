package hushcount.privacy.estimate.older;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.Fixtures;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.estimate.Estimator;
import hushcount.privacy.estimate.SimulatedDay;
import hushcount.privacy.estimate.Waypoints;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A day that was planned with version 1 of the estimator keeps the estimates that release 1.0.0 published. */
class FirstEstimatorTest {
    private static final Calibration FIRST = Calibration.of(Parameters.DEFAULT, RuleVersions.FIRST);

    /** What 1.0.0 gives for the inputs below. */
    private static final long RELEASED_HASH = -3731788326292013004L;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void everyEstimateIsTheReleasedOne() {
        long hash = 0;
        for (double pace = 1; pace < 1e6; pace *= 4) {
            long[][] everyones = {
                Fixtures.roughSeries(random, pace, 20_000), Fixtures.roughSeries(random, pace / 3, 20_000)
            };
            long[][] groups = {
                Fixtures.roughSeries(random, pace / 5, 7000), Fixtures.roughSeries(random, pace / 10, 7000)
            };
            long[] key = Fixtures.roughSeries(random, pace / 50, 200);
            Estimator ofAll = new HalvesEstimator(FIRST, 0, 0, (tier, minute) -> everyones[tier][minute], (_, _) -> 0);
            Estimator ofGroup = ofAll.ofGroup((tier, minute) -> groups[tier][minute]);
            for (int minute = 0; minute < MINUTES; minute++) {
                Waypoints before = Waypoints.of(HalvesEstimator.waypointMinutes(minute), at -> key[at]);
                hash = 31 * hash + ofAll.total(minute, before, key[minute]).value();
                hash = 31 * hash + ofGroup.total(minute, before, key[minute]).value();
                hash = 31 * hash
                        + ofGroup.total(minute, Waypoints.NONE, key[minute]).value();
            }
        }
        assertThat(hash).isEqualTo(RELEASED_HASH);
    }

    @Test
    void anEstimateIsSaturatedOnceTheTalliesHaveStoppedFollowingListeners() {
        SimulatedDay heavy = new SimulatedDay(FIRST, 3240, 1e6);
        assertThat(heavy.total(MINUTES - 1).value()).isLessThan(heavy.raw(MINUTES - 1) / 3);
        assertThat(heavy.total(MINUTES - 1).saturated()).isTrue();
        assertThat(heavy.change(1199, 1259).saturated()).isTrue();
        assertThat(new SimulatedDay(FIRST, 92, 1e6).total(MINUTES - 1).saturated())
                .isFalse();
    }
}
