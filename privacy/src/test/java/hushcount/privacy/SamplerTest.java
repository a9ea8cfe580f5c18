package hushcount.privacy;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SamplerTest {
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
        assertThat(Quantile.ofTail(tail)).isCloseTo(expected, within(2e-15 * expected + 3e-16));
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
    void drawnValuesHaveNormalTailsOnBothSides() {
        Gaussians gaussians = new Gaussians(Fixtures.SECRET, Fixtures.DAY);
        int[] nodes = IntStream.range(0, Tree.LEAVES).toArray();
        double[] values = new double[Tree.LEAVES];
        long[][] beyond = new long[2][5];
        int keys = 5000;
        for (int number = 0; number < keys; number++) {
            byte[] key = Fixtures.key(number);
            gaussians.derive(key, 0, key.length, nodes, nodes.length, values);
            for (double value : values) {
                for (int sigmas = 0; sigmas < 5 && Math.abs(value) > sigmas; sigmas++) {
                    beyond[value < 0 ? 0 : 1][sigmas]++;
                }
            }
        }
        for (long[] side : beyond) {
            for (int sigmas = 0; sigmas < 5; sigmas++) {
                double expected = Normal.tail(sigmas) * keys * nodes.length;
                assertThat((double) side[sigmas]).isCloseTo(expected, within(4 * Math.sqrt(expected)));
            }
        }
    }

    /** From Python's HMAC, OpenSSL's AES and mpmath, following the recipe in docs/privacy.md. */
    @Test
    void gaussiansAgreeWithAnIndependentImplementation() {
        int[] nodes = {0, 1, 2, 1024, 1743};
        double[] values = new double[Tree.LEAVES];
        byte[] key = Fixtures.key(77);
        new Gaussians(Fixtures.SECRET, Fixtures.DAY).derive(key, 0, key.length, nodes, nodes.length, values);
        assertThat(Arrays.stream(nodes).mapToDouble(node -> values[node]).toArray())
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
    void theBoundOnTheNoisesErrorHolds(double fineWeight) {
        List<Double> shares = Tree.bestShares(fineWeight);
        for (int minute = 0; minute < MINUTES; minute++) {
            double stddev = Math.sqrt(Tree.covariance(shares, minute, minute));
            double ofQuantiles = 2e-15 * 17 * stddev + 3e-16 * Math.sqrt(Tree.LEVELS) * stddev;
            double ofArithmetic = 16 * 0x1p-53 * 17 * stddev;
            assertThat(ofQuantiles + ofArithmetic).isLessThan(SamplerError.NOISE_ERROR);
        }
    }
}
