package hushcount.cli.send;

import hushcount.cli.api.Failure;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/** Says where to read a partition in which the group has no valid offset. Kafka's client would skip a gap in silence. */
final class Positions {
    private final Consumer<?, ?> consumer;
    private final Function<Set<TopicPartition>, Map<TopicPartition, Long>> formerOffsets;
    private final GroupBookmark bookmark;
    private final Mark mark;
    private final boolean mayPassGaps;
    private boolean isTopicNew;

    Positions(
            Consumer<?, ?> consumer,
            Function<Set<TopicPartition>, Map<TopicPartition, Long>> formerOffsets,
            GroupBookmark bookmark,
            Mark mark,
            boolean mayPassGaps) {
        this.bookmark = bookmark;
        this.mark = mark;
        this.formerOffsets = formerOffsets;
        this.consumer = consumer;
        this.mayPassGaps = mayPassGaps;
    }

    /** The topic was made again after the group began, though Kafka has deleted the offsets that would tell. */
    void noteNewTopic() {
        isTopicNew = true;
    }

    /**
     * Where each of a topic's partitions that has no offset begins. A group's first member commits them for all, so one that
     * lacks an offset later was added since, and the group is owed all its records. A group that lacks them all is new
     * only if the cluster has no bookmark of it. An offset before the partition's first makes the next poll find the gap.
     */
    Map<TopicPartition, OffsetAndMetadata> firstOffsets(String topic) {
        Set<TopicPartition> partitions = consumer.partitionsFor(topic).stream()
                .map(info -> new TopicPartition(topic, info.partition()))
                .collect(Collectors.toCollection(HashSet::new));
        Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>(consumer.committed(partitions));
        committed.values().removeIf(Objects::isNull);
        partitions.removeAll(committed.keySet());
        Map<TopicPartition, Long> offsets = new HashMap<>(consumer.beginningOffsets(partitions));
        Optional<Map<Integer, Long>> unread = bookmark.read();
        if (unread.isPresent()) {
            // What is still there is read again, since deleting a group's offsets is how operators ask for that.
            offsets.replaceAll(
                    (partition, first) -> Math.min(first, unread.get().getOrDefault(partition.partition(), 0L)));
            return toCommit(offsets);
        }
        if (isTopicNew || committed.values().stream().anyMatch(Mark::isOn)) {
            offsets.replaceAll((_, _) -> 0L);
        }
        offsets.putAll(formerOffsets.apply(partitions));
        return toCommit(offsets);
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
            // The log was cut back, so records that were not read may now have old offsets.
            OffsetAndMetadata cut = problem instanceof LogTruncationException truncation
                    ? truncation.divergentOffsets().get(partition)
                    : null;
            offsets.put(partition, cut == null ? first : cut.offset());
            Progress.note("%s no longer has the offset %d, and is read again from %d."
                    .formatted(TopicRecords.sourceOf(partition), wanted.getValue(), offsets.get(partition)));
        }
        offsets.forEach(consumer::seek);
        return toCommit(offsets);
    }

    private static Map<TopicPartition, OffsetAndMetadata> toCommit(Map<TopicPartition, Long> offsets) {
        Map<TopicPartition, OffsetAndMetadata> next = new HashMap<>();
        offsets.forEach((partition, offset) -> next.put(partition, new OffsetAndMetadata(offset)));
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
