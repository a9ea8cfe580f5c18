package hushcount.cli.send;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Tells a partition from an earlier one of its name on brokers that give topics no ids. Each commit names a record that was read, and
 * the partition is another if something else is in that place.
 */
final class Landmarks {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    record Landmark(long offset, long checksum) {
        static Landmark of(ConsumerRecord<byte[], byte[]> record) {
            CRC32C sum = new CRC32C();
            sum.update(
                    ByteBuffer.allocate(Long.BYTES).putLong(record.timestamp()).array());
            sum.update(Objects.requireNonNullElse(record.value(), new byte[0]));
            return new Landmark(record.offset(), sum.getValue());
        }
    }

    /** Asks Kafka. */
    interface Probe {
        /** The partitions that end before their landmark, or have another record there. One that has deleted it cannot tell. */
        Set<TopicPartition> lacking(Map<TopicPartition, Landmark> expected);
    }

    private final Probe probe;
    /** Of the log that the offsets so far belong to. */
    private final Map<TopicPartition, Landmark> trusted = new HashMap<>();

    private final Map<TopicPartition, Landmark> newest = new HashMap<>();

    Landmarks(Probe probe) {
        this.probe = probe;
    }

    void trust(TopicPartition partition, Landmark committed) {
        trusted.put(partition, committed);
    }

    void notePolled(ConsumerRecords<byte[], byte[]> polled) {
        for (TopicPartition partition : polled.partitions()) {
            Landmark last = Landmark.of(polled.records(partition).getLast());
            newest.put(partition, last);
            trusted.putIfAbsent(partition, last);
        }
    }

    /** The partitions that have been replaced. The others' landmarks move on, before Kafka deletes them. */
    Set<TopicPartition> findReplaced() {
        Set<TopicPartition> replaced = trusted.isEmpty() ? Set.of() : probe.lacking(Map.copyOf(trusted));
        forget(replaced);
        trusted.putAll(newest);
        return replaced;
    }

    Optional<Landmark> of(TopicPartition partition) {
        return Optional.ofNullable(trusted.get(partition));
    }

    void forget(Collection<TopicPartition> partitions) {
        trusted.keySet().removeAll(partitions);
        newest.keySet().removeAll(partitions);
    }

    /** A {@link Probe} over a consumer that is in no group. */
    static Set<TopicPartition> lackingIn(Consumer<byte[], byte[]> reader, Map<TopicPartition, Landmark> expected) {
        Map<TopicPartition, Long> firsts = reader.beginningOffsets(expected.keySet(), PATIENCE);
        Map<TopicPartition, Long> ends = reader.endOffsets(expected.keySet(), PATIENCE);
        Set<TopicPartition> lacking = new HashSet<>();
        expected.forEach((partition, landmark) -> {
            if (landmark.offset >= ends.getOrDefault(partition, 0L)
                    || (landmark.offset >= firsts.getOrDefault(partition, 0L)
                            && hasAnotherAt(landmark, partition, reader))) {
                lacking.add(partition);
            }
        });
        return lacking;
    }

    private static boolean hasAnotherAt(Landmark landmark, TopicPartition partition, Consumer<byte[], byte[]> reader) {
        reader.assign(List.of(partition));
        reader.seek(partition, landmark.offset);
        ConsumerRecords<byte[], byte[]> polled;
        try {
            polled = reader.poll(PATIENCE);
        } catch (OffsetOutOfRangeException deletedJustNow) {
            return false;
        }
        if (polled.isEmpty() && reader.position(partition, PATIENCE) == landmark.offset) {
            throw new TimeoutException("no answer about the offset " + landmark.offset + " of " + partition);
        }
        // Compaction leaves a hole.
        return polled.records(partition).stream()
                .findFirst()
                .map(Landmark::of)
                .filter(found -> found.offset == landmark.offset && !found.equals(landmark))
                .isPresent();
    }
}
