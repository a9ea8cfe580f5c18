package hushcount.bench.accuracy;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BaselineNoiseTest {
    /** The expected figures were computed from the mechanisms' matrices. */
    @ParameterizedTest
    @CsvSource({"FRESH, 37.95, 37.95", "PLAIN_TREE, 7.46, 10.49", "HONAKER, 5.68, 7.99"})
    void isAsLargeAsTheMechanismNeedsAndNoLarger(BaselineNoise kind, double rms, double worst) {
        double[] stddevs = IntStream.range(0, MINUTES).mapToDouble(kind::stddev).toArray();
        assertThat(Math.sqrt(Arrays.stream(stddevs).map(each -> each * each).sum() / MINUTES))
                .isCloseTo(rms, within(0.005));
        assertThat(Arrays.stream(stddevs).max().orElseThrow()).isCloseTo(worst, within(0.005));

        SplittableRandom random = new SplittableRandom(1);
        double[] noise = new double[MINUTES];
        double[] squares = new double[MINUTES];
        int days = 4000;
        for (int day = 0; day < days; day++) {
            kind.draw(random, noise);
            Arrays.setAll(squares, minute -> squares[minute] + noise[minute] * noise[minute]);
        }
        for (int minute = 0; minute < MINUTES; minute++) {
            assertThat(Math.sqrt(squares[minute] / days)).isCloseTo(stddevs[minute], withinPercentage(5));
        }
    }
}
