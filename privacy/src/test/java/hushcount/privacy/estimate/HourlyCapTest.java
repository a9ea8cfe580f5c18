package hushcount.privacy.estimate;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.estimate.JudgedDay.Figure;
import hushcount.privacy.estimate.JudgedDay.Play;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Five hours' backlog arrives at 12:10, so {@code caps.per_hour} takes its last events and spares its first. The days are seeded. */
class HourlyCapTest {
    private static final int ARRIVAL = 730;
    private static final int BACKLOG = 300;
    private static final int KEYS_OF_A_KIND = 10;

    @ParameterizedTest
    @CsvSource({"1e7, 3", "1e7, 25", "20, 3", "20, 10", "20, 25", "20, 50"})
    void keysOfItsFirstAndLastHourStayInTheirIntervals(double epsilon, int perHour) {
        assertThat(figures(epsilon, perHour, RuleVersions.NEWEST).filter(Figure::misses))
                .as("the misses of 40")
                .hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void daysOfTheSixthEstimatorKeepTheirs() {
        assertThat(figures(1e7, 25, new RuleVersions(3, 6)).filter(Figure::misses))
                .hasSize(30);
    }

    private static Stream<Figure> figures(double epsilon, int perHour, RuleVersions versions) {
        Parameters parameters = Parameters.DEFAULT.withEpsilon(epsilon).withCaps(new Caps(240, 4, perHour));
        JudgedDay day = new JudgedDay(Calibration.of(parameters, versions), 2 * KEYS_OF_A_KIND, 1)
                .with(10_000, (random, plays) -> {
                    int events = (int) (100 * Math.exp(0.6 * random.nextGaussian()));
                    for (int minute : random.ints(events, 0, MINUTES).sorted().toArray()) {
                        int wait = ARRIVAL - minute;
                        boolean isLate = wait > 0 && wait <= BACKLOG;
                        boolean isRead = isLate && (wait <= 60 || wait > BACKLOG - 60) && random.nextDouble() < 0.2;
                        int key = isRead
                                ? random.nextInt(KEYS_OF_A_KIND) + (wait <= 60 ? KEYS_OF_A_KIND : 0)
                                : JudgedDay.OTHER;
                        plays.add(new Play(isLate ? ARRIVAL : minute, key));
                    }
                });
        return Stream.of(day.figures(-1, MINUTES - 1), day.figures(719, 779)).flatMap(List::stream);
    }
}
