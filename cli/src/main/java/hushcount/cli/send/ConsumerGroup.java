package hushcount.cli.send;

import hushcount.cli.kafka.Kafka;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The group under which a connector commits. Its members share the partitions, so they must want the same records.
 *
 * @param former the group that 2.0.0 used for the same command line, if that was another
 */
record ConsumerGroup(String name, @Nullable String former) {
    static ConsumerGroup named(String name) {
        return new ConsumerGroup(name, null);
    }

    /** One for each cluster and each set of {@code --where} values. */
    static ConsumerGroup byDefault(String cluster, List<String> conditions) {
        String plain = "hushcount-" + cluster;
        if (conditions.isEmpty()) {
            return named(plain);
        }
        return new ConsumerGroup(plain + "-where-" + Mark.digest(new TreeSet<>(conditions)), plain);
    }

    /** Where a connector of 2.0.0 stopped. A marked offset is that of another connector, which has no conditions. */
    Map<TopicPartition, Long> formerOffsets(Kafka kafka, Set<TopicPartition> partitions) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        if (former != null) {
            try (Consumer<?, ?> consumer = kafka.consumer(former)) {
                consumer.committed(partitions).forEach((partition, committed) -> {
                    if (committed != null && !Mark.isOn(committed)) {
                        offsets.put(partition, committed.offset());
                    }
                });
            }
        }
        return offsets;
    }
}
