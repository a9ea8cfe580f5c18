package hushcount.privacy;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected numbers come from a model that inverts the tree's dense matrix with NumPy and SciPy. */
class CalibrationTest {
    /** The model gives the whole budget to the keys, so it has no {@link Delays}. */
    private static final RuleVersions WITHOUT_DELAYS = new RuleVersions(3, 3);

    private final Calibration calibration = Calibration.of(Fixtures.plain(), WITHOUT_DELAYS);

    @Test
    void levelSharesAndTailAgreeWithTheModel() {
        assertThat(calibration.levelShares().stream()
                        .mapToDouble(share -> share)
                        .toArray())
                .containsExactly(
                        new double[] {
                            0.10969, 0.08799, 0.07406, 0.08017, 0.07911, 0.07732, 0.07802, 0.07804, 0.07826, 0.07917,
                            0.08269, 0.09548
                        },
                        within(6e-6));
        assertThat(calibration.z()).isCloseTo(10.986442, within(1e-6));
        assertThat(calibration.anchorZ()).isCloseTo(10.986442, within(1e-6));
        Parameters listed = Parameters.of(2, 1e-9, Lookups.LISTED, new Caps(256, 4, 0), List.of("track"), List.of());
        assertThat(Calibration.of(listed).z()).isCloseTo(8.114378, within(1e-6));
    }

    /** The model leaves out the sampler's reserve, which may only add a little. */
    @ParameterizedTest
    @CsvSource({
        "0, 87.0700, 960.5898",
        "1, 92.1975, 1016.9224",
        "59, 128.9364, 1420.5523",
        "719, 158.4480, 1744.7801",
        "1023, 103.2971, 1138.8677",
        "1439, 170.5944, 1878.2251"
    })
    void noiseAndThresholdAgreeWithTheModel(int minute, double stddev, double aboveFloor) {
        assertThat(calibration.stddev(0, minute)).isBetween(stddev, stddev * 1.0003);
        assertThat((double) calibration.threshold(0, minute) - calibration.floor(0))
                .isBetween(aboveFloor, aboveFloor * 1.0003 + 1);

        // The newest rules leave the keys 99.6% of the budget.
        Calibration newest = Calibration.of(Fixtures.plain());
        double growth = 1 / Math.sqrt(0.996);
        assertThat(newest.stddev(0, minute)).isBetween(growth * stddev, growth * stddev * 1.0003);
        assertThat((double) newest.threshold(0, minute) - newest.floor(0))
                .isBetween(growth * aboveFloor, growth * aboveFloor * 1.0003 + 1);
    }

    @Test
    void aRollupsNoiseGrowsAsItsShareShrinks() {
        Calibration split =
                Calibration.of(Fixtures.plain(new Caps(256, 4, 0), new KeySpec(List.of("track"), 0.2)), WITHOUT_DELAYS);
        assertThat(split.stddev(0, 700)).isCloseTo(calibration.stddev(0, 700) / Math.sqrt(0.8), withinPercentage(0.05));
        assertThat(split.stddev(1, 700)).isCloseTo(calibration.stddev(0, 700) / Math.sqrt(0.2), withinPercentage(0.05));
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 0.2})
    void oneEventHasNormOneInEveryMinute(double fineWeight) {
        List<Double> shares = Tree.bestShares(fineWeight);
        for (int minute = 0; minute < MINUTES; minute++) {
            int[] counts = new int[MINUTES];
            counts[minute] = 1;
            assertThat(Fixtures.squaredNorm(shares, counts)).isCloseTo(1, within(1e-14));
        }
    }

    /** So adding the weighted Gaussians to the exact total is the same as decoding the noisy measurements. */
    @Test
    void theNodesAboveAMinuteRebuildItsRunningTotal() {
        int[] counts = new SplittableRandom(1).ints(MINUTES, 0, 100).toArray();
        double[] measured = new double[Tree.LEAVES];
        for (int minute = 0; minute < MINUTES; minute++) {
            for (int level = 0; level < Tree.LEVELS; level++) {
                boolean right = level > 0 && (minute >> (Tree.LEVELS - 1 - level) & 1) == 1;
                measured[Tree.node(level, minute)] += right ? -counts[minute] : counts[minute];
            }
        }
        for (int minute = 0, total = 0; minute < MINUTES; minute++) {
            total += counts[minute];
            double rebuilt = 0;
            for (int level = 0; level < Tree.LEVELS; level++) {
                rebuilt += Tree.coefficient(level, minute) * measured[Tree.node(level, minute)];
            }
            assertThat(rebuilt).isEqualTo(total);
        }
    }

    @Test
    void aCountsNoiseAtTheDefaultsIsUnderThatOfFourPointThreeSingleReleases() {
        Calibration calibration = Calibration.of(Parameters.DEFAULT);
        double meanSquare = IntStream.range(0, Tree.MINUTES)
                .mapToDouble(minute -> Math.pow(calibration.stddev(0, minute) / calibration.scale(0), 2))
                .average()
                .orElseThrow();
        assertThat(Math.sqrt(meanSquare)).isBetween(4.2, 4.3);
    }
}
