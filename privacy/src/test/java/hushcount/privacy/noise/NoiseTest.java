package hushcount.privacy.noise;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Fixtures;
import hushcount.privacy.Interval;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NoiseTest {
    private static final int KEYS = 20_000;

    private final Calibration calibration = Calibration.of(Parameters.DEFAULT);
    private final Publisher publisher = Fixtures.publisher(calibration);

    private static double[] noise(Publisher publisher, int firstKey, int minute) {
        return IntStream.range(firstKey, firstKey + KEYS)
                .mapToObj(Fixtures::key)
                .mapToDouble(key -> publisher.publish(key, 0, key.length, minute, 0))
                .toArray();
    }

    private static double meanProduct(double[] first, double[] second) {
        return IntStream.range(0, KEYS)
                        .mapToDouble(key -> first[key] * second[key])
                        .sum()
                / KEYS;
    }

    private static double coverage(Stream<Interval> intervals) {
        return intervals
                .mapToInt(each -> each.low() <= 0 && 0 <= each.high() ? 1 : 0)
                .average()
                .orElseThrow();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 341, 1023, 1439})
    void isUnbiasedAndAsLargeAsStated(int minute) {
        double[] noise = noise(publisher, 0, minute);
        double stddev = calibration.stddev(0, minute);
        assertThat(Arrays.stream(noise).sum() / KEYS).isCloseTo(0, within(0.03 * stddev));
        assertThat(Math.sqrt(meanProduct(noise, noise))).isCloseTo(stddev, withinPercentage(2));
    }

    @Test
    void isIndependentAcrossKeysDaysAndClusters() {
        double[] noise = noise(publisher, 0, 700);
        for (double[] other : List.of(
                noise(publisher, 1, 700),
                noise(new Publisher(new DayPlan(Fixtures.DAY + 1, calibration, Fixtures.SECRET)), 0, 700),
                noise(new Publisher(new DayPlan(Fixtures.DAY, calibration, new DaySecret("0".repeat(64)))), 0, 700))) {
            assertThat(meanProduct(noise, other) / meanProduct(noise, noise)).isCloseTo(0, within(0.03));
        }
    }

    @Test
    void aLookUpAndASeriesGiveTheSameValueForHugeCountsToo() {
        byte[] key = Fixtures.key(1);
        byte[] padded = new byte[key.length + 5];
        System.arraycopy(key, 0, padded, 3, key.length);
        long[] whole = Fixtures.noise(publisher, key);
        long[] part = new long[MINUTES];
        publisher.publishSeries(key, 0, key.length, 500, 900, part);
        for (int minute = 0; minute < MINUTES; minute++) {
            assertThat(publisher.publish(padded, 3, key.length, minute, 1L << 60))
                    .isEqualTo((1L << 60) + whole[minute]);
            assertThat(part[minute]).isEqualTo(minute >= 500 && minute <= 900 ? whole[minute] : 0);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, 0.943, 0.957", "20, 0.943, 0.965", "3000, 0.943, 1"})
    void intervalsCoverRowsSumsAndChanges(double epsilon, double least, double most) {
        Calibration used = Calibration.of(Parameters.DEFAULT.withEpsilon(epsilon));
        double[] now = noise(Fixtures.publisher(used), 0, 700);
        double stddev = used.stddev(0, 700);
        assertThat(coverage(Arrays.stream(now).mapToObj(value -> Interval.ofRow((long) value, stddev))))
                .isBetween(least, most);
        assertThat(coverage(IntStream.range(0, KEYS - 10)
                        .mapToObj(key -> Interval.ofSum(
                                (long) Arrays.stream(now, key, key + 10).sum(), 10 * stddev * stddev, 10))))
                .isBetween(least - 0.01, most + 0.01);
        for (int from : new int[] {699, 640, 3}) {
            double[] before = noise(Fixtures.publisher(used), 0, from);
            double ofChange = used.stddevOfChange(0, from, 700);
            assertThat(coverage(IntStream.range(0, KEYS)
                            .mapToObj(key -> Interval.ofChange((long) (now[key] - before[key]), ofChange))))
                    .isBetween(least, most);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 256, Caps.MAX_POINTS})
    void roundsToZeroInAnExactTest(int points) {
        Calibration exact = Calibration.of(Parameters.of(
                1e7,
                1e-9,
                Lookups.ANY,
                new Caps(points, 30, 0),
                List.of("track"),
                List.of(new KeySpec(List.of("region"), 0.001))));
        Publisher silent = Fixtures.publisher(exact);
        for (int keyIndex = 0; keyIndex < 2; keyIndex++) {
            for (int number = 0; number < 50; number++) {
                assertThat(Fixtures.noise(silent, KeyCodec.encode(keyIndex, List.of("k" + number))))
                        .containsOnly(0);
            }
            assertThat(exact.threshold(keyIndex, 700)).isLessThanOrEqualTo(32);
        }
        Interval sum = Interval.ofSum(5, 100 * Math.pow(exact.stddev(0, 700), 2), 100);
        assertThat(List.of(sum.low(), sum.high())).containsOnly(5L);
    }
}
