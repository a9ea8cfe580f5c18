package hushcount.cli.send;

import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** A copy of a group's committed offsets that outlasts Kafka's own. If it is behind, a gap is reported too large, and never too small. */
interface Bookmark {
    /** The first offset that the group had not read of the topic with that id. */
    record Spot(String topicId, long offset) {}

    /** By partition. There are none if the group is new. */
    Map<Integer, Spot> read();

    void note(Map<TopicPartition, OffsetAndMetadata> committed);

    void saveIfDue();

    /** The run of the cluster that keeps it; see {@link Provenance}. */
    String run();

    /** Moves on to another run if the cluster has become one, and tells whether it did. What was noted for the former is dropped. */
    default boolean followRun() {
        return false;
    }
}
