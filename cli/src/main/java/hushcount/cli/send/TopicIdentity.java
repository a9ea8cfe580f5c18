package hushcount.cli.send;

import hushcount.cli.kafka.Kafka;
import java.time.Duration;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Uuid;

/** Notices that a topic was deleted and made again. A consumer would go on at the old one's offsets. Kafka before 2.8 gives
 * every topic the zero id, which stands for any other: brokers that are upgraded give their old topics ids. */
final class TopicIdentity {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final String topic;
    private final String kafkaCluster;
    private final Function<Duration, Uuid> presentId;
    private Uuid id;

    /** @param presentId asks the brokers, with that much patience */
    TopicIdentity(String topic, String kafkaCluster, Function<Duration, Uuid> presentId) {
        this.topic = topic;
        this.kafkaCluster = kafkaCluster;
        this.presentId = presentId;
        id = presentId.apply(Kafka.FIRST_CONTACT);
    }

    static TopicIdentity of(Admin admin, String topic) {
        return new TopicIdentity(
                topic,
                Kafka.clusterId(admin),
                patience -> Kafka.describe(admin, topic, patience).topicId());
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

    boolean isKnown() {
        return !id.equals(Uuid.ZERO_UUID);
    }

    boolean surelyIs(String earlierId) {
        return isKnown() && earlierId.equals(id());
    }

    /** Whether the topic may be the one that had this {@link #id}. */
    boolean mayHaveBeen(String earlierId) {
        return !isKnown() || earlierId.equals(id()) || earlierId.equals(Uuid.ZERO_UUID.toString());
    }

    /** Whether the topic is another than at the last call. */
    boolean hasChanged() {
        String before = id();
        Uuid present = presentId.apply(PATIENCE);
        id = present.equals(Uuid.ZERO_UUID) ? id : present;
        return !mayHaveBeen(before);
    }
}
