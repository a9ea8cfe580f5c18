package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** A topic and one group's offsets in it, as a consumer that never picks an offset sees them. */
final class ModelTopic {
    static final String NAME = "plays";

    /** @param generation how often the topic had been made again */
    record Place(int generation, int partition, long offset) {}

    final List<TopicPartition> partitions = new ArrayList<>();
    final Map<TopicPartition, OffsetAndMetadata> groupOffsets = new HashMap<>();
    /** Those whose offset outlived its topic. */
    final Set<TopicPartition> withOldOffset = new HashSet<>();

    int generation;

    private final Map<TopicPartition, List<String>> logs = new HashMap<>();
    private final Map<TopicPartition, Long> earliest = new HashMap<>();
    private final Random random;

    ModelTopic(Random random) {
        this.random = random;
        addPartition();
    }

    void addPartition() {
        TopicPartition added = new TopicPartition(NAME, partitions.size());
        partitions.add(added);
        logs.put(added, new ArrayList<>());
        earliest.put(added, 0L);
    }

    TopicPartition anyPartition() {
        return partitions.get(random.nextInt(partitions.size()));
    }

    void append(TopicPartition partition, String value) {
        logs.get(partition).add(value);
    }

    long end(TopicPartition partition) {
        return logs.get(partition).size();
    }

    long earliest(TopicPartition partition) {
        return earliest.get(partition);
    }

    void deleteSome() {
        TopicPartition partition = anyPartition();
        earliest.put(partition, random.nextLong(earliest.get(partition), end(partition) + 1));
    }

    /** @param keepsOffsets as a group's new coordinator does, which never saw the deletion */
    void makeAgain(boolean keepsOffsets) {
        generation++;
        logs.values().forEach(List::clear);
        earliest.replaceAll((_, _) -> 0L);
        if (!keepsOffsets) {
            groupOffsets.clear();
        }
        withOldOffset.addAll(groupOffsets.keySet());
    }

    Set<TopicPartition> lacking(Map<TopicPartition, Landmarks.Landmark> expected) {
        MockConsumer<byte[], byte[]> reader = new MockConsumer<>("none") {
            @Override
            public synchronized void seek(TopicPartition partition, long offset) {
                super.seek(partition, offset);
                byte[] value = logs.get(partition).get((int) offset).getBytes(UTF_8);
                addRecord(new ConsumerRecord<>(NAME, partition.partition(), offset, null, value));
            }
        };
        reader.updateBeginningOffsets(earliest);
        partitions.forEach(partition -> reader.updateEndOffsets(Map.of(partition, end(partition))));
        return Landmarks.lackingIn(reader, expected);
    }

    /** A member that reads every partition, unless it is given some. One commit in five is lost. */
    final class Member extends MockConsumer<byte[], byte[]> {
        private final Map<TopicPartition, Long> positions = new HashMap<>();
        private final Consumer<ConsumerRecord<byte[], byte[]>> onPolled;
        private final Set<TopicPartition> paused = new HashSet<>();
        List<TopicPartition> own = partitions;

        Member(Consumer<ConsumerRecord<byte[], byte[]>> onPolled) {
            super("none");
            this.onPolled = onPolled;
        }

        void rejoin() {
            positions.clear();
        }

        @Override
        public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
            groupOffsets.forEach((partition, offset) -> positions.putIfAbsent(partition, offset.offset()));
            if (!positions.keySet().containsAll(own)) {
                throw new NoOffsetForPartitionException(own);
            }
            TopicPartition partition = own.get(random.nextInt(own.size()));
            if (paused.contains(partition)) {
                return ConsumerRecords.empty();
            }
            long from = positions.get(partition);
            if (from < earliest.get(partition) || from > end(partition)) {
                throw new OffsetOutOfRangeException(Map.of(partition, from));
            }
            long to = Math.min(end(partition), from + random.nextInt(1, 6));
            List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
            for (long offset = from; offset < to; offset++) {
                byte[] value = logs.get(partition).get((int) offset).getBytes(UTF_8);
                records.add(new ConsumerRecord<>(NAME, partition.partition(), offset, null, value));
            }
            records.forEach(onPolled);
            positions.put(partition, to);
            return records.isEmpty()
                    ? ConsumerRecords.empty()
                    : new ConsumerRecords<>(Map.of(partition, records), Map.of(partition, new OffsetAndMetadata(to)));
        }

        @Override
        public synchronized void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets, Duration timeout) {
            if (random.nextInt(5) == 0) {
                throw new TimeoutException("the commit was lost");
            }
            groupOffsets.putAll(offsets);
            withOldOffset.removeAll(offsets.keySet());
        }

        @Override
        public synchronized void pause(Collection<TopicPartition> some) {
            paused.addAll(some);
        }

        @Override
        public synchronized void resume(Collection<TopicPartition> some) {
            paused.removeAll(some);
        }

        @Override
        public synchronized Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> asked) {
            return only(asked, groupOffsets);
        }

        @Override
        public synchronized Map<TopicPartition, Long> beginningOffsets(Collection<TopicPartition> asked) {
            return only(asked, earliest);
        }

        @Override
        public synchronized void seek(TopicPartition partition, long offset) {
            positions.put(partition, offset);
        }

        @Override
        public synchronized void seek(TopicPartition partition, OffsetAndMetadata offset) {
            seek(partition, offset.offset());
        }

        @Override
        public synchronized Set<TopicPartition> assignment() {
            return Set.copyOf(own);
        }

        @Override
        public synchronized List<PartitionInfo> partitionsFor(String topic) {
            return partitions.stream()
                    .map(each -> new PartitionInfo(topic, each.partition(), null, null, null))
                    .toList();
        }

        @Override
        public OptionalLong currentLag(TopicPartition partition) {
            return OptionalLong.empty();
        }

        private static <T> Map<TopicPartition, T> only(Collection<TopicPartition> asked, Map<TopicPartition, T> all) {
            Map<TopicPartition, T> answer = new HashMap<>();
            asked.forEach(partition -> answer.put(partition, all.get(partition)));
            return answer;
        }
    }
}
