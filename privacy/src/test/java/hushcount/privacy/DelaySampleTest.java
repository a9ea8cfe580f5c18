package hushcount.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.admission.Admission;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DelaySampleTest {
    /** There are no more starts than this. */
    private static final int STARTS = 512;

    private final SplittableRandom random = new SplittableRandom(1);

    /** How many events are sampled of a listener who offers so many, and repeats a key with this chance. */
    private int sampled(Admission admission, long listenerHash, int events, double repeats) {
        Additions additions = new Additions();
        Arrays.fill(admission.capStates, 0);
        for (int event = 0; event < events; event++) {
            admission.keyStates[0] = event > 0 && random.nextDouble() < repeats ? admission.keyStates[0] : 0;
            additions.offer(admission, 0, random.nextLong(), listenerHash);
        }
        return additions.sampledForDelays;
    }

    private static Admission withPoints(int points) {
        return new Admission(Calibration.of(Parameters.DEFAULT.withCaps(new Caps(points, 4, 0))));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "4, 2", "120, 4", "255, 4", "256, 5", "8700, 7"})
    void noListenerPassesTheBoundAndSomeReachIt(int points, int most) {
        Admission admission = withPoints(points);
        IntSummaryStatistics sampled = IntStream.range(0, 2 * STARTS)
                .map(hash -> sampled(admission, hash, points + 50, hash < STARTS ? 0 : 0.3))
                .summaryStatistics();
        assertThat(DelaySample.most(points)).isEqualTo(most);
        assertThat(sampled.getMax()).isEqualTo(most);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 120, Caps.MAX_POINTS})
    void halfOfAllFirstEventsAreSampledWhateverTheCaps(int points) {
        Admission admission = withPoints(points);
        assertThat(IntStream.range(0, STARTS)
                        .map(hash -> sampled(admission, hash, 1, 0))
                        .sum())
                .isEqualTo(STARTS / 2);
    }

    @Test
    void daysOfEarlierVersionsSampleNothing() {
        Admission admission = new Admission(Calibration.of(Parameters.DEFAULT, new RuleVersions(3, 3)));
        assertThat(sampled(admission, 0, 200, 0)).isZero();
    }
}
