package hushcount.bench.speed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.bench.speed.CountCheck.Reading;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CountCheckTest {
    private static List<Reading> readings(double stddev, long lostPerKey) {
        Random random = new Random(1);
        return IntStream.range(0, 2000)
                .mapToObj(key -> new Reading(
                        "key " + key, 5000, 5000 - lostPerKey + Math.round(stddev * random.nextGaussian()), stddev))
                .toList();
    }

    @Test
    void honestNoisePasses() {
        assertThat(CountCheck.judge(readings(170, 0))).isBetween(0.004, 0.006);
    }

    @Test
    void aLossThatNoSingleKeyShowsIsFoundInTheSums() {
        assertThatThrownBy(() -> CountCheck.judge(readings(170, 50))).hasMessageContaining("largest keys");
    }

    @Test
    void withoutNoiseOneEventIsEnough() {
        assertThat(CountCheck.judge(List.of(new Reading("a", 7, 7, 0.02)))).isZero();
        assertThatThrownBy(() -> CountCheck.judge(List.of(new Reading("a", 7, 8, 0.02))))
                .hasMessageContaining("a is published as 8");
    }
}
