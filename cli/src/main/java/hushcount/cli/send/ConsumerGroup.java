package hushcount.cli.send;

import hushcount.wire.Watermark;
import java.util.List;
import java.util.TreeSet;

/** The group under which a connector commits. Its members share the partitions, so they must want the same records. */
record ConsumerGroup(String name) {
    /** One for each cluster and each set of {@code --where} values. */
    static ConsumerGroup byDefault(String cluster, List<String> conditions) {
        String choice = conditions.isEmpty() ? "" : "-where-" + Mark.digest(new TreeSet<>(conditions));
        return new ConsumerGroup("hushcount-" + cluster + choice);
    }

    /** The name by which the cluster knows its place in a topic. Another Kafka cluster may have the same group and topic. */
    String readerOf(TopicIdentity topic) {
        return Mark.digest(List.of(topic.kafkaCluster(), topic.name(), name));
    }

    /** The same for watermarks, with the topic's name for whoever reads a node's log. */
    String sourceOf(TopicIdentity topic) {
        String digest = " " + readerOf(topic);
        int room = Watermark.MOST_NAME_CHARACTERS - digest.length();
        return topic.name().substring(0, Math.min(room, topic.name().length())) + digest;
    }
}
