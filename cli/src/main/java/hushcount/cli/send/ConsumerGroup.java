package hushcount.cli.send;

import hushcount.cli.kafka.Kafka;
import hushcount.formats.Json;
import hushcount.server.identity.Sha256;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The group under which a connector commits. Its members share the partitions, so they must want the same records.
 *
 * @param former the group that 2.0.0 used for the same command line, if that was another
 */
record ConsumerGroup(String name, @Nullable String former) {
    /** On every commit, which tells it from one of 2.0.0. */
    private static final String MARK = "hushcount";

    private static final int DIGEST_CHARACTERS = 16;

    static ConsumerGroup named(String name) {
        return new ConsumerGroup(name, null);
    }

    /** One for each cluster and each set of {@code --where} values. */
    static ConsumerGroup byDefault(String cluster, List<String> conditions) {
        String plain = "hushcount-" + cluster;
        if (conditions.isEmpty()) {
            return named(plain);
        }
        String digest = Sha256.of(ByteBuffer.wrap(Json.write(new TreeSet<>(conditions))));
        return new ConsumerGroup(plain + "-where-" + digest.substring(0, DIGEST_CHARACTERS), plain);
    }

    static OffsetAndMetadata marked(OffsetAndMetadata offset) {
        return new OffsetAndMetadata(offset.offset(), offset.leaderEpoch(), MARK);
    }

    /** Where a connector of 2.0.0 stopped. A marked offset is that of another connector, which has no conditions. */
    Map<TopicPartition, Long> formerOffsets(Kafka kafka, Set<TopicPartition> partitions) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        if (former != null) {
            try (Consumer<?, ?> consumer = kafka.consumer(former)) {
                consumer.committed(partitions).forEach((partition, committed) -> {
                    if (committed != null && !MARK.equals(committed.metadata())) {
                        offsets.put(partition, committed.offset());
                    }
                });
            }
        }
        return offsets;
    }
}
