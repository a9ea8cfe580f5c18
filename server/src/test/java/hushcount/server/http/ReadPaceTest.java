package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadPaceTest {
    @Test
    void aBurstPassesAndAFloodIsSpacedHoweverLongTheQuietWas() {
        ReadPace pace = new ReadPace(2, 0, () -> false);
        for (long now : List.of(0L, Duration.ofHours(1).toNanos())) {
            List<Duration> waits = Stream.generate(() -> read(pace, now, Duration.ofSeconds(1)))
                    .limit(121)
                    .toList();
            assertThat(waits.subList(0, 21)).containsOnly(Duration.ZERO);
            assertThat(waits.get(21)).isEqualTo(Duration.ofMillis(2));
            assertThat(waits.getLast()).isEqualTo(Duration.ofMillis(200));
        }
    }

    @Test
    void cheapReadsGetHalfOfTheProcessorsButOnlyAFewOutrankIngest() {
        ReadPace pace = new ReadPace(2, 0, () -> false);
        List<Duration> waits = Stream.generate(() -> read(pace, 0, Duration.ofNanos(170_000)))
                .limit(5201)
                .toList();
        assertThat(waits.getLast()).isEqualTo(Duration.ofSeconds(1));
        assertThat(waits.stream().filter(_ -> pace.admitsUrgent(0))).hasSize(200);
    }

    @Test
    void whileVerdictsWaitTheyGetAnEighth() {
        ReadPace pace = new ReadPace(2, 0, () -> true);
        assertThat(Stream.generate(() -> read(pace, 0, Duration.ofNanos(170_000)))
                        .limit(1301))
                .endsWith(Duration.ofSeconds(1));
    }

    @Test
    void readsOfAFloodStartTogetherButALoneOneAtOnce() {
        ReadPace pace = new ReadPace(2, 0, () -> false);
        assertThat(pace.reserveInFlood(1_000_000)).isZero();
        assertThat(pace.reserveInFlood(2_000_000)).hasMillis(6);
        assertThat(pace.reserveInFlood(7_000_000)).hasMillis(1);

        for (int read = 0; read < 3; read++) {
            pace.charge(0);
        }
        assertThat(pace.reserveInFlood(9_000_000)).isZero();
    }

    private static Duration read(ReadPace pace, long now, Duration threadTime) {
        Duration wait = pace.reserve(now);
        pace.charge(threadTime.toNanos());
        return wait;
    }
}
