package hushcount.privacy.noise;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.Fixtures;
import hushcount.privacy.Parameters;
import hushcount.privacy.Tree;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The noise is linear in its Gaussians, so its distribution is worked out here, and never sampled. */
class SaltedNoiseTest {
    private static final Calibration CALIBRATION = Calibration.of(Parameters.DEFAULT);
    private static final List<Double> SHARES = CALIBRATION.levelShares();
    private static final byte[] KEY = Fixtures.key(1);

    private record Gaussian(long salt, int number) {}

    @ParameterizedTest(name = "a new salt in {0} of the minutes")
    @ValueSource(doubles = {0, 0.002, 0.05, 0.5, 1})
    void anySaltsGiveTheTreesCovariance(double share) {
        Map<Gaussian, double[]> weights = weights(salts(share, MINUTES), MINUTES - 1);
        SplittableRandom random = new SplittableRandom(2);
        for (int first = 0; first < MINUTES; first++) {
            for (int second : new int[] {first, Math.max(0, first - 1), random.nextInt(MINUTES)}) {
                assertThat(covariance(weights, first, weights, second))
                        .isCloseTo(Tree.covariance(SHARES, first, second), within(1e-11));
            }
        }
    }

    /** Two histories then share what their common past predicts, and nothing else. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 37, 64, 127})
    void historiesThatPartAreIndependentGivenTheirCommonMinutes(int parting) {
        int last = 200;
        Salts common = salts(0.05, parting);
        Map<Gaussian, double[]> one = weights(common, last);
        Map<Gaussian, double[]> other = weights(common.then(parting, 77), last);
        double[][] lower = cholesky(last + 1);
        for (int first = 0; first <= last; first += 3) {
            for (int second = 0; second <= last; second += 2) {
                double predicted = 0;
                for (int minute = 0; minute < parting; minute++) {
                    predicted += lower[first][minute] * lower[second][minute];
                }
                assertThat(covariance(one, first, other, second)).isCloseTo(predicted, within(1e-9));
            }
        }
    }

    @Test
    void aMinuteHasTheSameBitsInAnyRangeAndUnderAnyLaterSalts() {
        Publisher publisher = Fixtures.publisher(
                new Calibration(CALIBRATION.parameters(), SHARES, 11, 11, List.of(1e12), List.of(1L)));
        long[] whole = Fixtures.noise(publisher.under(salts(0.1, MINUTES)), KEY);
        for (int minute = 0; minute < MINUTES; minute++) {
            publisher.under(salts(0.1, minute + 1));
            assertThat(publisher.publish(KEY, 0, KEY.length, minute, 0)).isEqualTo(whole[minute]);
            long[] part = new long[MINUTES];
            publisher.publishSeries(KEY, 0, KEY.length, minute / 2, minute, part);
            assertThat(Arrays.copyOfRange(part, minute / 2, minute + 1))
                    .isEqualTo(Arrays.copyOfRange(whole, minute / 2, minute + 1));
        }
    }

    @Test
    void historiesThatPartedNeverShareASaltAgain() {
        Salts one = Salts.of(0, new long[] {1, 2, 3, 4});
        Salts other = Salts.of(0, new long[] {1, 9, 3, 4});
        assertThat(IntStream.rangeClosed(1, 4).filter(run -> one.value(run) == other.value(run)))
                .containsExactly(1);
    }

    @Test
    void minutesThatWereSealedWithAnEarlierOneKeepItsSalt() {
        assertThat(Salts.of(0, new long[] {7, 0, 7, 0, 0, 7}).end(1)).isEqualTo(MINUTES);
    }

    @Test
    void aDayThatAnEarlierReleasePlannedIgnoresSalts() {
        Publisher publisher = new Publisher(new DayPlan(Fixtures.DAY, CALIBRATION, Fixtures.SECRET, null, null));
        long[] plain = Fixtures.noise(publisher, KEY);
        assertThat(Fixtures.noise(publisher.under(salts(1, MINUTES)), KEY)).isEqualTo(plain);
    }

    /** The same arguments give the same salts, and an earlier end gives their beginning. */
    private static Salts salts(double share, int end) {
        SplittableRandom random = new SplittableRandom(1);
        Salts salts = Salts.NONE;
        for (int minute = 0; minute < end; minute++) {
            salts = random.nextDouble() < share ? salts.then(minute, random.nextLong()) : salts;
        }
        return salts;
    }

    /** What each Gaussian adds to each minute. */
    private static Map<Gaussian, double[]> weights(Salts salts, int last) {
        SaltedNoise noise = new SaltedNoise(SHARES);
        Map<Gaussian, double[]> weights = new HashMap<>();
        TreeNoise.Source noting = (salt, number) -> {
            weights.put(new Gaussian(salt, number), new double[MINUTES]);
            return 0;
        };
        noise.derive(noting, salts, 0, last, new double[MINUTES]);
        weights.forEach((one, byMinute) -> noise.derive(
                (salt, number) -> salt == one.salt() && number == one.number() ? 1 : 0, salts, 0, last, byMinute));
        return weights;
    }

    private static double covariance(
            Map<Gaussian, double[]> one, int first, Map<Gaussian, double[]> other, int second) {
        return one.keySet().stream()
                .filter(other::containsKey)
                .mapToDouble(shared -> one.get(shared)[first] * other.get(shared)[second])
                .sum();
    }

    private static double[][] cholesky(int minutes) {
        double[][] lower = new double[minutes][minutes];
        for (int row = 0; row < minutes; row++) {
            for (int column = 0; column <= row; column++) {
                double rest = Tree.covariance(SHARES, row, column);
                for (int earlier = 0; earlier < column; earlier++) {
                    rest -= lower[row][earlier] * lower[column][earlier];
                }
                lower[row][column] = row == column ? Math.sqrt(rest) : rest / lower[column][column];
            }
        }
        return lower;
    }
}
