package hushcount.privacy.noise;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.privacy.DaySecret;
import hushcount.privacy.Fixtures;
import hushcount.privacy.Normal;
import hushcount.privacy.Publishing;
import hushcount.privacy.SamplerError;
import hushcount.privacy.Timetable;
import hushcount.privacy.Tree;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SamplerTest {
    /** Of a quantile, as the proof assumes. */
    private static final double RELATIVE_ERROR = 1.1e-15;

    private static final double ABSOLUTE_ERROR = 2e-16;

    /** From mpmath at 60 digits, on both sides of each of AS241's branches. */
    @ParameterizedTest
    @CsvSource({
        "0.4999, 0.000250662830088007492",
        "0.3, 0.524400512708040816",
        "0.076, 1.43250272082581162",
        "0.074, 1.44663206715897851",
        "0.001, 3.09023230616781354",
        "1e-09, 5.99780701500768686",
        "1.5e-11, 6.64657088747711286",
        "1.3e-11, 6.66761145651074083",
        "1e-20, 9.26234008979840758",
        "1e-44, 13.9822719291476278",
        "1e-58, 16.1150506615465761"
    })
    void quantilesAreAsPreciseAsTheProofAssumes(double tail, double expected) {
        assertThat(Quantile.ofTail(tail)).isCloseTo(expected, within(RELATIVE_ERROR * expected + ABSOLUTE_ERROR));
        assertThat(Normal.tail(expected)).isCloseTo(tail, withinPercentage(1e-11));
    }

    /** The threshold relies on tails that no number of draws would reach, so the bits are set by hand. */
    @Test
    void theTailIsNormalDownToTheLastBit() {
        for (int zeros = 0; zeros < 80; zeros++) {
            long high = zeros < 63 ? 1L << (62 - zeros) : 0;
            long low = zeros < 63 ? 0 : 1L << (126 - zeros);
            double value = Gaussians.gaussian(high, low, 0);
            assertThat(Normal.tail(value)).isCloseTo(Math.scalb(1.0, -2 - zeros), withinPercentage(1e-10));
            assertThat(Gaussians.gaussian(high | Long.MIN_VALUE, low, 0)).isEqualTo(-value);
        }
        assertThat(Normal.tail(Gaussians.gaussian(0, 0, 1L << 48))).isCloseTo(0x1p-144, withinPercentage(1e-10));
        assertThat(Gaussians.gaussian(0, 0, 0)).isBetween(16.0, Gaussians.LIMIT);
        assertThat(Gaussians.gaussian(Long.MAX_VALUE, -1, 0)).isBetween(0.0, 1e-15);
    }

    @Test
    void gaussiansThatAreDrawnTogetherHaveTheBitsOfThoseDrawnAlone() {
        Gaussians gaussians = new Gaussians(new DaySecret("5a".repeat(32)), 1);
        gaussians.select(new byte[1], 0, 1);
        int[] numbers = IntStream.range(-8, TreeNoise.MOST_AT_ONCE - 8).toArray();
        // Often enough that the loops are compiled, with whatever vector instructions the machine has.
        for (int round = 0; round < 20_000; round++) {
            long salt = round;
            double[] together = new double[round % TreeNoise.MOST_AT_ONCE + 1];
            gaussians.ofAll(salt, numbers, together.length, together);
            double[] alone = new double[together.length];
            Arrays.setAll(alone, i -> gaussians.of(salt, numbers[i]));
            assertThat(Arrays.mismatch(together, alone)).isEqualTo(-1);
        }
    }

    @Test
    void drawnValuesHaveNormalTailsOnBothSides() {
        Gaussians gaussians = new Gaussians(Fixtures.SECRET, Fixtures.DAY);
        long[][] beyond = new long[2][5];
        int keys = 5000;
        for (int number = 0; number < keys; number++) {
            byte[] key = Fixtures.key(number);
            gaussians.select(key, 0, key.length);
            for (int node = 0; node < Tree.LEAVES; node++) {
                double value = gaussians.of(0, node);
                for (int sigmas = 0; sigmas < 5 && Math.abs(value) > sigmas; sigmas++) {
                    beyond[value < 0 ? 0 : 1][sigmas]++;
                }
            }
        }
        for (long[] side : beyond) {
            for (int sigmas = 0; sigmas < 5; sigmas++) {
                double expected = Normal.tail(sigmas) * keys * Tree.LEAVES;
                assertThat((double) side[sigmas]).isCloseTo(expected, within(4 * Math.sqrt(expected)));
            }
        }
    }

    /** From Python's HMAC, OpenSSL's AES and mpmath, following the recipe in docs/internals/privacy-proof.md. */
    @Test
    void gaussiansAgreeWithAnIndependentImplementation() {
        int[] nodes = {0, 1, 2, 1024, 1743};
        byte[] key = Fixtures.key(77);
        Gaussians gaussians = new Gaussians(Fixtures.SECRET, Fixtures.DAY);
        gaussians.select(key, 0, key.length);
        assertThat(Arrays.stream(nodes)
                        .mapToDouble(node -> gaussians.of(0, node))
                        .toArray())
                .containsExactly(
                        new double[] {
                            -0.9191651146430838,
                            0.5279459011685985,
                            -0.854542620517644,
                            -2.098700940782061,
                            -1.9156966975840177
                        },
                        within(4e-15));
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 0.2})
    void theBoundOnUnsaltedNoisesErrorHoldsInEveryMinute(double fineWeight) {
        List<Double> shares = Tree.bestShares(fineWeight);
        for (int minute = 0; minute < MINUTES; minute++) {
            double stddev = Math.sqrt(Tree.covariance(shares, minute, minute));
            double ofQuantiles = RELATIVE_ERROR * 17 * stddev + ABSOLUTE_ERROR * Math.sqrt(Tree.LEVELS) * stddev;
            double ofArithmetic = 16 * 0x1p-53 * 17 * stddev;
            assertThat(ofQuantiles + ofArithmetic).isLessThan(SamplerError.NOISE_ERROR);
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 0.325, 0.2})
    void theBoundOnSaltedNoisesErrorHoldsOnAverageOverTheMinutes(double fineWeight) {
        List<Double> shares = Tree.bestShares(fineWeight);
        double sum = IntStream.range(0, MINUTES)
                .mapToDouble(minute -> errorOfSaltedNoise(shares, minute))
                .sum();
        assertThat(sum / MINUTES).isLessThan(SamplerError.NOISE_ERROR);
    }

    @ParameterizedTest
    @EnumSource(names = {"HOURLY", "DAILY", "WATCHED"})
    void inASmallerTreeItHoldsForEveryLeaf(Publishing publishing) {
        Timetable timetable = Timetable.of(publishing);

        assertThat(IntStream.range(0, timetable.leaves()))
                .allMatch(leaf -> errorOfSaltedNoise(timetable.shares(), leaf) < SamplerError.NOISE_ERROR);
    }

    private static double errorOfSaltedNoise(List<Double> shares, int minute) {
        double gaussians = Math.sqrt(2 * minute + Tree.LEVELS);
        double ofQuantiles = (RELATIVE_ERROR + 3 * 0x1p-53) * (gaussians + 14.3) + ABSOLUTE_ERROR * gaussians;
        double ofFixedPoint = 0x1p-55 * Math.sqrt((18 * 18 + 1) * (minute + 1.0) + Tree.LEVELS);
        double ofScaling = 2 * 0x1p-53 * 17;
        return (ofQuantiles + ofFixedPoint + ofScaling) * Math.sqrt(Tree.covariance(shares, minute, minute));
    }
}
