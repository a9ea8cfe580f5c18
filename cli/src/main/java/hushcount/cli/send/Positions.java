package hushcount.cli.send;

import hushcount.cli.api.Failure;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/** Says where to read a partition in which the group has no valid offset. Kafka's client would skip a gap in silence. */
final class Positions {
    private final Consumer<?, ?> consumer;
    private final Function<Set<TopicPartition>, Map<TopicPartition, Long>> formerOffsets;
    private final boolean mayPassGaps;

    Positions(
            Consumer<?, ?> consumer,
            Function<Set<TopicPartition>, Map<TopicPartition, Long>> formerOffsets,
            boolean mayPassGaps) {
        this.formerOffsets = formerOffsets;
        this.consumer = consumer;
        this.mayPassGaps = mayPassGaps;
    }

    /** Moves the consumer, and returns its new offsets. */
    Map<TopicPartition, OffsetAndMetadata> mend(InvalidOffsetException problem, Destination destination)
            throws IOException {
        Map<TopicPartition, OffsetAndMetadata> next = new HashMap<>();
        Map<TopicPartition, Long> offsets = problem instanceof OffsetOutOfRangeException outside
                ? resume(outside, destination)
                : begin(problem.partitions());
        offsets.forEach((partition, offset) -> next.put(partition, new OffsetAndMetadata(offset)));
        next.forEach(consumer::seek);
        return next;
    }

    private Map<TopicPartition, Long> begin(Set<TopicPartition> partitions) {
        Map<TopicPartition, Long> offsets = new HashMap<>(consumer.beginningOffsets(partitions));
        offsets.putAll(formerOffsets.apply(partitions));
        return offsets;
    }

    private Map<TopicPartition, Long> resume(OffsetOutOfRangeException problem, Destination destination)
            throws IOException {
        Map<TopicPartition, Long> offsets = new HashMap<>(consumer.beginningOffsets(problem.partitions()));
        for (var wanted : problem.offsetOutOfRangePartitions().entrySet()) {
            TopicPartition partition = wanted.getKey();
            long first = offsets.getOrDefault(partition, 0L);
            if (wanted.getValue() < first) {
                passGap(TopicRecords.sourceOf(partition), wanted.getValue(), first, destination);
                continue;
            }
            // The log was cut back or made anew, so records that were not read may now have old offsets.
            OffsetAndMetadata cut = problem instanceof LogTruncationException truncation
                    ? truncation.divergentOffsets().get(partition)
                    : null;
            offsets.put(partition, cut == null ? first : Math.max(first, cut.offset()));
            Progress.note("%s no longer has the offset %d, and is read again from %d."
                    .formatted(TopicRecords.sourceOf(partition), wanted.getValue(), offsets.get(partition)));
        }
        return offsets;
    }

    private void passGap(String source, long from, long to, Destination destination) throws IOException {
        String reason = "Kafka deleted the offsets %d to %d before they were read".formatted(from, to - 1);
        if (!mayPassGaps) {
            throw new Failure(source + ": " + reason + ". Give --refused or --refused-topic to record that and go on.");
        }
        destination.lose(Refusals.Refused.of(source, from, Totals.DELETED, reason, new byte[0]), to - from);
    }
}
