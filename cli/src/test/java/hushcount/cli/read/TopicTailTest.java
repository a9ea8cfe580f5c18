package hushcount.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The export notes the ends of two partitions, and then reads them in turn. */
class TopicTailTest {
    private static final List<TopicPartition> PARTITIONS =
            List.of(new TopicPartition("t", 0), new TopicPartition("t", 1));

    private static final Entry ROW =
            new Entry("{\"track\":\"a\"}", "{\"minute\":\"2026-03-06T05:01:00Z\",\"track\":\"a\",\"count\":9}");

    private record Entry(@Nullable String key, @Nullable String value) {}

    private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none");
    private final Map<TopicPartition, Long> written = new HashMap<>();

    @Test
    void aReleaseThatASecondExportCommitsMeanwhileIsNotCalledALoss() {
        consumer.schedulePollTask(() -> deliver("05:00"));
        consumer.schedulePollTask(() -> {
            written.replaceAll((_, end) -> end + 1);
            deliver("05:00", "05:01");
        });

        assertThat(refusal().orElseThrow())
                .startsWith("another producer wrote to t")
                .doesNotContain("lost", "new topic");
    }

    @Test
    void partitionsThatEndDifferentlyWhileNobodyWritesAreALoss() {
        consumer.schedulePollTask(() -> deliver("05:00"));
        consumer.schedulePollTask(() -> deliver("04:59"));

        assertThat(refusal().orElseThrow()).startsWith("Kafka has lost the end of t");
    }

    @Test
    void aWriteThatLeavesTheMarkersAloneStopsNothing() {
        consumer.schedulePollTask(() -> deliver("05:00"));
        consumer.schedulePollTask(() -> {
            written.replaceAll((_, end) -> end + 1);
            deliver("05:00");
        });

        assertThat(refusal()).isEmpty();
    }

    @Test
    void committedRowsAfterTheLastMarkerAreALoss() {
        assertThat(refusalIfBothHold(0, List.of(marker("05:00"), ROW)).orElseThrow())
                .startsWith(
                        "Kafka has lost the end of t: partition 0 ends at 2026-03-06T05:00:00Z and has committed rows");
    }

    @Test
    void soAreThoseOfATopicsFirstRelease() {
        assertThat(refusalIfBothHold(0, List.of(ROW)).orElseThrow())
                .startsWith("Kafka has lost the end of t: partition 0 has no release and has committed rows");
    }

    @Test
    void rowsBeforeTheirMarkerAndOtherPeoplesRecordsAfterItStopNothing() {
        List<Entry> log =
                List.of(ROW, marker("05:01"), new Entry(null, "hello"), new Entry("{}", "{}"), new Entry("{}", null));

        assertThat(refusalIfBothHold(0, log)).isEmpty();
    }

    @Test
    void anEmptyTopicIsNoLoss() {
        assertThat(refusalIfBothHold(0, List.of())).isEmpty();
    }

    @Test
    void norIsOneWhoseRecordsHaveExpired() {
        assertThat(refusalIfBothHold(7, List.of())).isEmpty();
    }

    private Optional<String> refusalIfBothHold(long first, List<Entry> log) {
        PARTITIONS.forEach(_ -> consumer.schedulePollTask(() -> deliver(first, log)));
        return refusal(first, first + log.size());
    }

    /** Each partition has one record when its end is noted. */
    private Optional<String> refusal() {
        return refusal(0, 1);
    }

    private Optional<String> refusal(long first, long end) {
        for (TopicPartition partition : PARTITIONS) {
            written.put(partition, end);
            consumer.updateBeginningOffsets(Map.of(partition, first));
        }
        consumer.updateEndOffsets(written);
        return new TopicTail(consumer, PARTITIONS, () -> Map.copyOf(written)).refusal("t");
    }

    /** Gives the partition that is being read these markers. */
    private void deliver(String... minutes) {
        deliver(0, Arrays.stream(minutes).map(TopicTailTest::marker).toList());
    }

    private void deliver(long first, List<Entry> log) {
        int partition = consumer.assignment().iterator().next().partition();
        long offset = first;
        for (Entry entry : log) {
            consumer.addRecord(new ConsumerRecord<>("t", partition, offset++, bytes(entry.key), bytes(entry.value)));
        }
    }

    private static byte @Nullable [] bytes(@Nullable String text) {
        return text == null ? null : text.getBytes(UTF_8);
    }

    private static Entry marker(String minute) {
        return new Entry("release", "{\"release\":\"2026-03-06T%s:00Z\"}".formatted(minute));
    }
}
