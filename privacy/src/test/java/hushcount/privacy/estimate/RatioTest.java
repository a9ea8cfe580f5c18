package hushcount.privacy.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.estimate.Ratio.Term;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RatioTest {
    @Test
    void itHoldsWheneverBothFiguresIntervalsDo() {
        SplittableRandom random = new SplittableRandom(1);
        for (int draw = 0; draw < 10_000; draw++) {
            long skips = random.nextLong(1000);
            long plays = random.nextLong(1, 1000);
            Ratio rate = Ratio.of(around(skips, -100, random), around(plays, 1, random))
                    .orElseThrow();

            assertThat((double) skips / (double) plays).isBetween(rate.low(), rate.high());
            assertThat(rate.value()).isBetween(rate.low(), rate.high());
            assertThat(rate.low()).isNotNegative();
        }
    }

    private static Term around(long truth, long least, SplittableRandom random) {
        long low = random.nextLong(least, truth + 1);
        long high = truth + random.nextLong(100);
        return new Term(random.nextLong(low, high + 1), low, high);
    }

    @Test
    void itReachesNoFurtherThanThatNeeds() {
        assertThat(Ratio.of(new Term(30, 20, 40), new Term(100, 80, 200))).contains(new Ratio(0.3, 0.1, 0.5));
    }

    @Test
    void thereIsNoneOverWhatMayBeZero() {
        assertThat(Ratio.of(new Term(5, 5, 5), new Term(100, 0, 200))).isEmpty();
    }
}
