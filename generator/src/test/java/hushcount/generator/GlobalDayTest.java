package hushcount.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GlobalDayTest {
    private static final Model MODEL = new Model(Shape.GLOBAL, 1);
    private static final Pace DAY = Pace.natural(MODEL, 0, Duration.ofDays(1));

    @Test
    void aSpikeOfTenMinutesComesOnTopOfFiftyEventsAListener() {
        long[] perSecond = LongStream.range(0, 1440)
                .map(minute -> (dueBefore(minute + 1) - dueBefore(minute)) / 60)
                .sorted()
                .toArray();
        assertThat(perSecond[1430])
                .isCloseTo(4_500_000, withinPercentage(1))
                .isCloseTo(perSecond[1439], withinPercentage(1));
        long extra = 600 * (perSecond[1430] - perSecond[1429]);
        assertThat(DAY.events() - extra).isCloseTo(250_000_000L * 50, withinPercentage(1));
    }

    @Test
    void theTracksBelongToTwentyThousandLabels() {
        Discography discography = MODEL.discography().orElseThrow();
        long labels = IntStream.range(0, discography.oldTracks() / 20)
                .map(step -> discography.labelOf(20 * step))
                .distinct()
                .count();
        assertThat(discography.oldTracks()).isCloseTo(150_000_000, withinPercentage(1));
        assertThat(labels).isCloseTo(20_000, withinPercentage(2));
    }

    @Test
    void noNumberOverflowsAtThisSize() {
        Traffic traffic = new Traffic(MODEL, DAY, Quirks.USUAL, 0);
        Event event = new Event();
        for (long index = 0; index < DAY.events(); index += 1_000_003) {
            traffic.read(index, event);
            assertThat(event.listener).isBetween(0, 249_999_999);
            assertThat(event.track).isBetween(0, 151_000_000);
        }
    }

    private static long dueBefore(long minute) {
        return DAY.dueBefore(Duration.ofMinutes(minute).toNanos());
    }
}
