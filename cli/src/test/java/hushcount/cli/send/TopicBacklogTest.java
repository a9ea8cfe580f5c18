package hushcount.cli.send;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.wire.Watermark.Reach;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Each partition grows by one record a second. */
class TopicBacklogTest {
    private static final TopicPartition FIRST = new TopicPartition("plays", 0);
    private static final TopicPartition SECOND = new TopicPartition("plays", 1);

    private long second;
    private boolean isKafkaDown;
    private final TopicBacklog backlog =
            new TopicBacklog(() -> Duration.ofSeconds(second).toNanos());

    private void note(Map<TopicPartition, Long> positions) {
        backlog.note(
                positions,
                2,
                asked -> isKafkaDown
                        ? CompletableFuture.failedFuture(new IllegalStateException("down"))
                        : CompletableFuture.completedFuture(
                                asked.stream().collect(Collectors.toMap(own -> own, _ -> second))));
    }

    private void readFirstPartition(long toSecond, long lagSeconds) {
        while (second < toSecond) {
            second++;
            note(Map.of(FIRST, Math.max(0, second - lagSeconds)));
        }
    }

    @Test
    void itIsNeverSaidToBeLessBehindThanItIsNorMinutesMore() {
        for (long lag : new long[] {0, 100, 7000, 0}) {
            readFirstPartition(second + 10_000, lag);

            assertThat(backlog.reach().parts()).isOne();
            assertThat(backlog.reach().behindMillis() / 1000).isBetween(lag, lag + 61);
        }
    }

    @Test
    void itPassesNoTimeWhileKafkaIsDown() {
        readFirstPartition(100, 0);
        isKafkaDown = true;

        readFirstPartition(1000, 0);

        assertThat(backlog.reach().behindMillis()).isGreaterThanOrEqualTo(900_000);
    }

    @Test
    void aMemberThatGetsAnotherPartitionVouchesForNoneUntilItHasCaughtUp() {
        readFirstPartition(100, 0);

        note(Map.of(FIRST, 100L, SECOND, 10L));
        note(Map.of(FIRST, 100L, SECOND, 99L));
        assertThat(backlog.reach().parts()).isZero();

        note(Map.of(FIRST, 100L, SECOND, 100L));
        assertThat(backlog.reach()).isEqualTo(new Reach(0, 2, 2));
    }

    @Test
    void onlyAnEndlessRunThatHasWorkedIsMissedWhenItFails() {
        backlog.noteFailure(false);
        assertThat(backlog.isStranded()).isFalse();

        readFirstPartition(100, 0);
        backlog.noteFailure(true);
        assertThat(backlog.isStranded()).isFalse();
        backlog.noteFailure(false);
        assertThat(backlog.isStranded()).isTrue();
    }
}
