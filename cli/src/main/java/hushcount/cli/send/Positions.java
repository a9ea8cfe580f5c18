package hushcount.cli.send;

import hushcount.cli.api.Failure;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/** Says where to read a partition in which the group has no valid offset. Kafka's client would skip a gap in silence. */
final class Positions {
    private final Consumer<?, ?> consumer;
    private final Function<Set<TopicPartition>, Map<TopicPartition, Long>> formerOffsets;
    private final Mark mark;
    private final boolean mayPassGaps;

    Positions(
            Consumer<?, ?> consumer,
            Function<Set<TopicPartition>, Map<TopicPartition, Long>> formerOffsets,
            Mark mark,
            boolean mayPassGaps) {
        this.mark = mark;
        this.formerOffsets = formerOffsets;
        this.consumer = consumer;
        this.mayPassGaps = mayPassGaps;
    }

    /** Moves the consumer in partitions that have no offset, and returns their first ones. */
    Map<TopicPartition, OffsetAndMetadata> begin(Set<TopicPartition> partitions) {
        Map<TopicPartition, Long> offsets = new HashMap<>(consumer.beginningOffsets(partitions));
        offsets.putAll(formerOffsets.apply(partitions));
        return seek(offsets);
    }

    /** Moves the consumer in partitions that no longer have its offset, and returns the new ones. */
    Map<TopicPartition, OffsetAndMetadata> resume(OffsetOutOfRangeException problem, Destination destination)
            throws IOException {
        Map<TopicPartition, OffsetAndMetadata> committed = consumer.committed(problem.partitions());
        Map<TopicPartition, Long> offsets = new HashMap<>(consumer.beginningOffsets(problem.partitions()));
        for (var wanted : problem.offsetOutOfRangePartitions().entrySet()) {
            TopicPartition partition = wanted.getKey();
            long first = offsets.getOrDefault(partition, 0L);
            if (wanted.getValue() < first) {
                long firstUnread = Math.max(wanted.getValue(), mark.firstUnread(committed.get(partition)));
                if (firstUnread < first) {
                    passGap(TopicRecords.sourceOf(partition), firstUnread, first, destination);
                }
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
        return seek(offsets);
    }

    private Map<TopicPartition, OffsetAndMetadata> seek(Map<TopicPartition, Long> offsets) {
        Map<TopicPartition, OffsetAndMetadata> next = new HashMap<>();
        offsets.forEach((partition, offset) -> next.put(partition, new OffsetAndMetadata(offset)));
        next.forEach(consumer::seek);
        return next;
    }

    private void passGap(String source, long from, long to, Destination destination) throws IOException {
        String reason = "Kafka deleted the offsets %d to %d before they were read".formatted(from, to - 1);
        if (!mayPassGaps) {
            throw new Failure(source + ": " + reason + ". Give --refused or --refused-topic to record that and go on.");
        }
        destination.lose(Refusals.Refused.of(source, from, Totals.DELETED, reason, new byte[0]), to - from);
    }
}
