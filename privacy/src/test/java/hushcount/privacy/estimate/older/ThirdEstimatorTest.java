package hushcount.privacy.estimate.older;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.Fixtures;
import hushcount.privacy.Interval;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.Estimator;
import hushcount.privacy.estimate.Waypoints;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A day that was planned with version 3 of the estimator keeps the estimates, intervals and flags of release 3.0.0. */
class ThirdEstimatorTest {
    private static final Calibration THIRD = Calibration.of(Parameters.DEFAULT, new RuleVersions(3, 3));

    /** What 3.0.0 gives for the inputs below. */
    private static final long RELEASED_HASH = 1961319207885679510L;

    private static final int LAST_PLAYED = 300;

    private final SplittableRandom random = new SplittableRandom(1);
    private long hash;

    @Test
    void everyEstimateIsTheReleasedOne() {
        for (double pace = 1; pace < 1e6; pace *= 4) {
            long[][] everyones = series(20_000, pace, pace, pace / 5, pace / 100, 0);
            long[][] groups = series(7000, pace / 5, pace / 10, pace / 50, 0, 0);
            long[][] levels = series(900, pace / 10, pace / 40, pace / 200);
            long[] key = Fixtures.roughSeries(random, pace / 50, 200);
            Estimator ofAll = new HalvesEstimator(
                    THIRD,
                    0,
                    0,
                    (tier, minute) -> everyones[tier][minute],
                    (level, minute) -> levels[Math.min(2, level / 3)][minute]);
            for (Estimator estimator : List.of(ofAll, ofAll.ofGroup((tier, minute) -> groups[tier][minute]))) {
                for (int minute = 1; minute < MINUTES; minute++) {
                    read(estimator, key, minute);
                }
            }
        }
        assertThat(hash).isEqualTo(RELEASED_HASH);
    }

    private void read(Estimator estimator, long[] key, int minute) {
        Waypoints waypoints = Waypoints.of(HalvesEstimator.waypointMinutes(minute), at -> key[at]);
        add(estimator.total(minute, waypoints, key[minute]));
        add(estimator.total(
                minute,
                Waypoints.of(HalvesEstimator.waypointMinutes(minute), at -> key[Math.min(at, LAST_PLAYED)]),
                key[Math.min(minute, LAST_PLAYED)]));
        add(estimator.total(minute, Waypoints.NONE, key[minute]));
        for (int since : new int[] {minute / 4, Math.max(0, minute - 60)}) {
            add(estimator.change(since, minute, key[since], waypoints, key[minute]));
        }
    }

    private void add(Estimate estimate) {
        long low = estimate.low(Interval.ofRow(0, 100));
        long flag = (estimate.saturated() ? 1L : 0) + (estimate.withheld() ? 2 : 0);
        hash = 31 * hash
                + Arrays.hashCode(new long[] {estimate.value(), low, estimate.high(), estimate.refusedPercent(), flag});
    }

    private long[][] series(double noise, double... paces) {
        return Arrays.stream(paces)
                .mapToObj(pace -> Fixtures.roughSeries(random, pace, noise))
                .toArray(long[][]::new);
    }
}
