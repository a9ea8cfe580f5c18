package hushcount.cli.send;

import hushcount.cli.kafka.Kafka;
import java.time.Duration;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Uuid;

/** Notices that a topic was deleted and made again. A consumer would go on at the old one's offsets. */
final class TopicIdentity {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Admin admin;
    private final String topic;
    private final String kafkaCluster;
    private Uuid id;

    TopicIdentity(Admin admin, String topic) {
        this.topic = topic;
        this.admin = admin;
        id = Kafka.describe(admin, topic, Kafka.FIRST_CONTACT).topicId();
        kafkaCluster = Kafka.clusterId(admin);
    }

    String name() {
        return topic;
    }

    /** Two regions' Kafka clusters may each have a topic and a group of the same name. */
    String kafkaCluster() {
        return kafkaCluster;
    }

    /** As of the last {@link #hasChanged}. */
    String id() {
        return id.toString();
    }

    /** Whether the topic is another than at the last call. */
    boolean hasChanged() {
        Uuid before = id;
        id = Kafka.describe(admin, topic, PATIENCE).topicId();
        return !id.equals(before);
    }
}
