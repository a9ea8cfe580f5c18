package hushcount.cli.send;

import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** A copy of a group's committed offsets that outlasts Kafka's own. If it is behind, a gap is reported too large, and never too small. */
interface Bookmark {
    /**
     * By partition, the first offset that the group has not read of the present topic. The map is empty if the group has read
     * only an earlier topic of that name, and there is none if the group is new.
     */
    Optional<Map<Integer, Long>> read();

    void note(Map<TopicPartition, OffsetAndMetadata> committed);

    void saveIfDue();
}
