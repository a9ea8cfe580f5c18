package hushcount.privacy.noise;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.privacy.Calibration;
import hushcount.privacy.Fixtures;
import hushcount.privacy.Parameters;
import hushcount.privacy.Rise;
import hushcount.privacy.adaptive.CapChooser;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RisenNoiseTest {
    private static final Calibration FROZEN = Calibration.of(CapChooser.firstDay(Parameters.DEFAULT));
    private static final List<Rise> RISES = List.of(new Rise(100, 2), new Rise(300, 8));
    private static final Calibration RISEN = FROZEN.withRises(RISES);
    private static final Salts SALTS = Salts.NONE.then(50, 1).then(200, 2);

    @Test
    void aRiseChangesNothingAboutEarlierMinutes() {
        long[] without = Fixtures.noise(Fixtures.publisher(FROZEN).under(SALTS), Fixtures.key(1));
        long[] with = Fixtures.noise(Fixtures.publisher(FROZEN).under(SALTS.withRises(RISES)), Fixtures.key(1));
        assertThat(Arrays.mismatch(with, without)).isEqualTo(100);
        assertThat(RISEN.threshold(0, 99)).isEqualTo(FROZEN.threshold(0, 99));
        assertThat(RISEN.stddevOfChange(0, 7, 99)).isEqualTo(FROZEN.stddevOfChange(0, 7, 99));
    }

    @Test
    void aMinuteHasOneValueHoweverItIsRead() {
        Publisher publisher = Fixtures.publisher(FROZEN).under(SALTS.withRises(RISES));
        byte[] key = Fixtures.key(2);
        long[] series = Fixtures.noise(publisher, key);
        for (int[] minutes : new int[][] {{0, 99, 100, 299, 300, 1439}, {31, 1000}, {150, 160}}) {
            long[] expected =
                    IntStream.of(minutes).mapToLong(minute -> series[minute]).toArray();
            assertThat(new ExactCounts(new long[minutes.length]).publish(0, publisher, key, minutes))
                    .isEqualTo(expected);
            assertThat(IntStream.of(minutes)
                            .mapToLong(minute -> publisher.publish(key, 0, key.length, minute, 0))
                            .toArray())
                    .isEqualTo(expected);
        }
    }

    /** Trees that shared their Gaussians would add up to more than this. */
    @Test
    void theNoiseIsAsLargeAsStatedAcrossPeriods() {
        Publisher publisher = Fixtures.publisher(RISEN);
        List<long[]> keys = IntStream.range(0, 2000)
                .mapToObj(key -> Fixtures.noise(publisher, Fixtures.key(key)))
                .toList();
        for (int[] span : new int[][] {{50, 99}, {99, 100}, {50, 120}, {120, 299}, {60, 301}, {400, 1439}}) {
            assertThat(rootMeanSquare(keys, noise -> noise[span[1]]))
                    .isCloseTo(RISEN.stddev(0, span[1]), withinPercentage(6));
            assertThat(rootMeanSquare(keys, noise -> noise[span[1]] - noise[span[0]]))
                    .isCloseTo(RISEN.stddevOfChange(0, span[0], span[1]), withinPercentage(6));
        }
        assertThat(RISEN.stddevOfChange(0, 299, 700))
                .isCloseTo(Math.sqrt(8) * FROZEN.stddev(0, 700), withinPercentage(1e-6));
    }

    private static double rootMeanSquare(List<long[]> keys, ToLongFunction<long[]> value) {
        return Math.sqrt(keys.stream()
                .mapToLong(value)
                .map(each -> each * each)
                .average()
                .orElseThrow());
    }
}
