package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadPaceTest {
    @Test
    void aBurstPassesAndAFloodIsSpacedHoweverLongTheQuietWas() {
        ReadPace pace = new ReadPace(2, 0);
        for (long now : List.of(0L, Duration.ofHours(1).toNanos())) {
            List<Duration> waits = Stream.generate(() -> read(pace, now, Duration.ofSeconds(1)))
                    .limit(301)
                    .toList();
            assertThat(waits.subList(0, 201)).containsOnly(Duration.ZERO);
            assertThat(waits.get(201)).isEqualTo(Duration.ofMillis(2));
            assertThat(waits.getLast()).isEqualTo(Duration.ofMillis(200));
        }
    }

    @Test
    void cheapReadsGetHalfOfTheProcessorsButOnlyAFewOutrankIngest() {
        ReadPace pace = new ReadPace(2, 0);
        List<Duration> waits = Stream.generate(() -> read(pace, 0, Duration.ofNanos(170_000)))
                .limit(7001)
                .toList();
        assertThat(waits.getLast()).isEqualTo(Duration.ofSeconds(1));
        assertThat(waits.stream().filter(_ -> pace.admitsUrgent(0))).hasSize(200);
    }

    /** Only their threads' low priority keeps such reads from the time that verdicts need. */
    @Test
    @KnownBug(ids = "H112", shownBy = "the wait after two seconds of large reads")
    void aFloodOfLargeReadsGetsNoMoreThanHalfOfACore() {
        ReadPace pace = new ReadPace(1, 0);
        for (int read = 0; read < 100; read++) {
            read(pace, 0, Duration.ofMillis(20));
        }
        assertThat(pace.reserve(0))
                .as("the wait after two seconds of large reads")
                .isGreaterThan(Duration.ofSeconds(3));
    }

    private static Duration read(ReadPace pace, long now, Duration threadTime) {
        Duration wait = pace.reserve(now);
        pace.charge(threadTime.toNanos());
        return wait;
    }
}
